package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
)

func TestANewFileNeverHasTheNumberOfOneThatIsOpen(t *testing.T) {
	for name, lose := range map[string]func(*liveChip, *fakeServer){
		"removed": func(c *liveChip, s *fakeServer) {
			c.must(2, c.path("/a/log").removing(false))
			c.kill(s)
		},
		"made again": func(c *liveChip, s *fakeServer) {
			c.kill(s)
			c.host.put("log", nil)
			clear(s.results)
			clear(s.files)
			clear(s.left)
		},
	} {
		t.Run(name, func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
				create := func(path string) (caps.Ticket, uint64) {
					file := c.must(2, c.path(path).opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
					return file, c.must(2, using(file, new(caps.Stat))).(abi.Stat).Ino
				}
				first, number := create("/a/log")
				if want := c.host.find("log").inode; number != want {
					t.Fatalf("its number is %d, and the host's %d", number, want)
				}
				lose(c, s)
				c.attach(s)
				c.sync(Visible)

				c.host.clock = int64(number) - 1
				second, other := create("/a/new")
				if onHost := c.host.find("new").inode; onHost != number || other == number {
					t.Errorf("the first has %d, and the second %d, which is %d on the host", number, other, onHost)
				}
				first.Drop(c.Nodes[2])
				second.Drop(c.Nodes[2])
				c.sync(Visible)
			})
		})
	}
}

func TestAFoldersTopIsFoundAgainAfterAFileHasHadItsID(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.wantText(2, "/a/f", "old")
		c.host.write("other", "of another disk")
		c.host.find("other").inode = c.host.find(".").inode
		c.check()
		c.wantText(2, "/a/other", "of another disk")

		c.host.put("other", nil)
		c.host.write("third", "new")
		c.mount(s, "/b", false)
		c.wantText(2, "/b/third", "new")
	})
}
