package fs

import (
	"math/rand/v2"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
)

// The host appends to a and then to b, and reports neither until it is asked. Now and then the job appends too, or the server is replaced.
func TestReadsOfRestlessFilesNeverGoBack(t *testing.T) {
	eachSeed(t, 30, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random)
		c.host.write("a", "h")
		c.host.write("b", "h")
		s := c.serve(".")
		c.mount(s, "/a", false)
		c.restartsOthers = random.IntN(4) == 0
		var files [3][2]caps.Ticket
		for on, n := range c.Nodes {
			for i, name := range []string{"/a/a", "/a/b"} {
				files[on][i] = c.must(n.ID, c.path(name).opening(abi.O_RDONLY)).(caps.Ticket)
			}
		}
		c.fault = func() {
			if random.IntN(400) == 0 {
				c.kill(s)
				c.attach(s)
			}
		}
		read := func(which int) string {
			on := c.anyKernel()
			return c.must(on, using(files[on][which], &caps.Read{At: caps.Position{Explicit: true}, Size: 1000})).(string)
		}
		shown, appended := 0, 0
		for range 60 {
			a, b := c.host.find("a"), c.host.find("b")
			s.outbox = append(s.outbox, foldermsg.Restless{Dirs: []foldermsg.FileID{a.state().ID, b.state().ID}})
			c.host.write("a", string(a.data)+"h")
			c.host.write("b", string(b.data)+"h")
			if random.IntN(4) == 0 {
				read(0)
				c.write(c.anyKernel(), "/a/a", abi.O_APPEND, "j")
				appended++
			}
			inB := strings.Count(read(1), "h")
			if on := c.anyKernel(); random.IntN(2) == 0 {
				if end := c.must(on, using(files[on][0], &caps.Seek{Whence: abi.SEEK_HOLE})).(int64); end < int64(inB+appended) {
					t.Fatalf("b has %d bytes, and a ends at %d", inB, end)
				}
			}
			text := read(0)
			if inB < shown || strings.Count(text, "h") < inB || strings.Count(text, "j") != appended {
				t.Fatalf("after %d bytes of b, and %d appends by the job, b has %d and a has %q", shown, appended, inB, text)
			}
			shown = inB
		}
		if shown < 2 {
			t.Error("no write of the host's was shown")
		}
		for on, n := range c.Nodes {
			files[on][0].Drop(n)
			files[on][1].Drop(n)
		}
		c.end()
	})
}
