package fs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

// Servers with either of two ledgers come, stand by and go.
func TestAServerIsToldOnlyOfTermsThatHadItsLedgers(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "top")
		first := c.serve("top")
		c.mount(first, "/a", false)
		ledgers, terms, longest := map[*fakeServer]uint64{first: 0}, []uint64{0}, uint64(0)
		for range 200 {
			if len(c.servers) > 0 && random.IntN(5) < 3 {
				i := random.IntN(len(c.servers))
				c.kill(c.servers[i])
				c.servers = slices.Delete(c.servers, i, i+1)
			} else {
				c.lastPeer++
				s := &fakeServer{peer: c.lastPeer}
				c.servers, ledgers[s] = append(c.servers, s), 1+random.Uint64N(8)/7
				c.fromServer(s.peer, foldermsg.Serve{Folder: first.folder, Ledgers: foldermsg.FileID{Inode: ledgers[s]}})
			}
			for _, s := range c.servers {
				for _, m := range s.inbox {
					if m, is := m.(foldermsg.Serving); is {
						if slices.ContainsFunc(terms[m.Term-1-m.SameLedgers:], func(l uint64) bool { return l != ledgers[s] }) {
							t.Fatalf("a server with ledgers %d is told %+v after %v", ledgers[s], m, terms)
						}
						terms, longest = append(terms, ledgers[s]), max(longest, m.SameLedgers)
					}
				}
				s.inbox = nil
			}
		}
		if longest < 2 {
			t.Errorf("no server was told of more than %d, of %v", longest, terms)
		}
	})
}
