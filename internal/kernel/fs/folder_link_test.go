package fs

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
)

// The news that the host has taken the file's name reaches the chip before the link or during it.
func TestALinkOfAnOpenFileGoesByTheNamesThatItHasOnTheHost(t *testing.T) {
	eachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "folder")
		c.host.write("folder/f", "text")
		s := c.serve("folder")
		c.mount(s, "/a", false)
		file := c.must(2, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket)
		open := c.must(2, using(file, identify{})).(opened)
		var want error
		if random.IntN(4) > 0 {
			c.host.move("folder/f", "outside")
		} else {
			c.host.put("folder/f", nil)
			want = abi.ENOENT
		}
		switch random.IntN(3) {
		case 0:
			c.check()
		case 1:
			s.notify()
			for range random.IntN(12) {
				c.stepAny()
			}
		}
		descriptor := c.path("")
		descriptor.stage, descriptor.found, descriptor.via, descriptor.dir, descriptor.name = atEnd, open.Node, open.Cap, open.Dir, open.Name
		if _, err := c.try(2, descriptor.linking(c.path("/a/g"))); err != want {
			t.Fatalf("the link gave %v, and not %v", err, want)
		} else if err == nil {
			c.wantOnHost("folder/g", "text")
			c.check()
			if links := c.must(2, step(c.path("/a/g").Stat)).(abi.Stat).Nlink; links != 2 {
				t.Errorf("the file has %d links", links)
			}
		}
		file.Drop(c.Nodes[2])
		c.rest()
		c.end()
	})
}

// The last name that the chip knows of the file is in another folder, which it then forgets.
func TestAnOpenFileOutlastsAnotherFolderThatHadANameOfIt(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "mine", "other")
		c.host.write("mine/f", "old")
		c.host.put("other/f", c.host.find("mine/f"))
		other := c.serve("other")
		ended := c.mount(other, "/b", false)
		c.wantText(2, "/b/f", "old")
		c.mounts = nil
		c.mount(c.serve("mine"), "/a", false)
		file := c.must(2, c.path("/a/f").opening(abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		c.host.move("mine/f", "outside")
		c.check()
		UnmountFolder(c.Nodes[0], ended)
		c.Nodes[0].Drain()
		c.rest()
		c.kill(other)
		c.servers = c.servers[1:]
		c.rest()
		c.must(2, using(file, &caps.Write{Bytes: []byte("+")}))
		file.Drop(c.Nodes[2])
		c.wantProblem("")
		c.wantOnHost("outside", "old+")
		c.end()
	})
}
