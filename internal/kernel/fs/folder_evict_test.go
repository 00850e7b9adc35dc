package fs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func TestALargeDirectoryDoesNotEvictItself(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random)
		v := c.mount(c.serve("."), "/a", false)
		c.dump(2, "/a")
		for i := range 2 * mostCached {
			c.host.write(fmt.Sprint(i), "old")
			c.rest()
			c.write(2, fmt.Sprint("/a/", i), abi.O_TRUNC, "new")
			c.rest()
			if part.Of(c.Nodes[v.Anchor]).dormant > 0 {
				t.Fatalf("the only directory is evicted, with %d files", i+1)
			}
		}
		c.end()
	})
}

func TestAnAttributeThatOnlyTheChipHasOutlastsEviction(t *testing.T) {
	eachSeed(t, 5, func(t *testing.T, random *rand.Rand) {
		dirs := []string{"0", "1", "2", "3", "4", "5", "6", "7"}
		c := newLiveChip(t, random, dirs...)
		for i := range 4 * len(dirs) {
			c.host.write(fmt.Sprint(dirs[i/4], "/", i%4), "text")
		}
		c.mount(c.serve("."), "/a", false)
		path := c.path("/a/0/0")
		c.must(2, path.editing(SetXattr{Xattr: Xattr{"trusted.x", []byte("set")}, By: path.caller.Credentials}))
		for _, dir := range dirs {
			c.rest()
			c.dump(2, "/a/"+dir)
		}
		c.rest()
		path = c.path("/a/0/0")
		list, err := c.try(2, step(func(t *node.Task) ([]Xattr, error) { return path.Xattrs(t, "trusted.x") }))
		if err != nil || len(list.([]Xattr)) != 1 {
			t.Errorf("the file has %v (%v)", list, err)
		}
		c.end()
	})
}

// shed has the gateway give up all that it can, and returns how many records it has left.
func (c *liveChip) shed() int {
	c.sync(Durable)
	c.rest()
	c.sweep()
	c.rest()
	return gatewayPart.Of(c.Nodes[testGateway]).files.Len()
}

func TestOnlyWhatIsInUseOutlastsASweep(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "old", "old/deep", "new")
		c.host.write("old/deep/f", "the host's")
		c.host.put("old/link", c.host.find("old/deep/f"))
		s := c.serve(".")
		first := c.mount(s, "/a", false)
		c.write(2, "/a/new/made", 0, "the job's")
		open := c.must(0, c.path("/a/new/open").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
		c.dump(0, "/a/old")
		if left := c.shed(); left != 5 {
			t.Errorf("%d files are left, want the open one and the 4 directories that the job may know", left)
		}
		c.must(0, using(open, &caps.Write{Bytes: []byte("later")}))
		open.Drop(c.Nodes[0])
		c.sync(Final)

		c.mounts = nil
		c.mount(s, "/b", false)
		UnmountFolder(c.Nodes[0], first)
		if left := c.shed(); left != 1 {
			t.Errorf("%d files are left, though the only job has looked up none", left)
		}
		c.host.write("old/link", "again")
		c.check()
		if got, want := c.dump(2, "/b"), c.host.root.dump(); !slices.Equal(got, want) {
			t.Errorf("the next job has\n%q, and the host\n%q", got, want)
		}
		c.wantOnHost("new/open", "later")
		c.end()
	})
}

func TestASweepOfAFolderThatIsAwayLeavesWhatJobsWrote(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.wantText(2, "/a/f", "old")
		c.write(2, "/a/sub/made", 0, "the job's")
		c.sync(Durable)
		c.rest()
		c.kill(s)
		c.sweep()
		c.rest()
		if left := gatewayPart.Of(c.Nodes[testGateway]).files.Len(); left != 3 {
			t.Errorf("%d files are left, want the job's and two directories", left)
		}
		c.host.write("f", "changed")
		c.attach(s)
		c.check()
		c.wantText(2, "/a/f", "changed")
	})
}

// The server tells of those by the directory's own listings, and not by its parent's.
func TestADirectoryWhoseNamesAreForgottenKeepsItsTimes(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.host.write("sub/g", "")
		c.dump(2, "/a")
		c.shed()
		sub := c.host.find("sub")
		c.host.put("sub/g", nil)
		sub.mtime = 1234
		s.told[c.host.root]["sub"] = sub.stat()
		c.check()
		if stat := c.must(2, step(c.path("/a/sub").Stat)).(abi.Stat); stat.Mtime != sub.mtime {
			t.Errorf("its time is %d, and the host's %d", stat.Mtime, sub.mtime)
		}
	})
}

func TestADirectoryThatALostServerMadeIsWatchedByTheNext(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.fault = func() {
			if c.host.find("made") != nil {
				c.fault = nil
				c.kill(s)
				c.attach(s)
			}
		}
		c.must(2, c.path("/a/made").mkdir())
		c.dump(2, "/a/made")
		c.host.write("made/f", "the host's")
		c.check()
		c.wantText(2, "/a/made/f", "the host's")
	})
}

// No server tells of what the chip itself has done.
func TestADormantLinkShowsWhatWasWrittenByAnother(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		c.host.put("sub/link", c.host.find("f"))
		dir := c.must(2, c.path("/a/sub").opening(abi.O_RDONLY)).(caps.Ticket) // so its names are not forgotten
		c.wantText(2, "/a/sub/link", "old")
		c.shed()
		c.write(0, "/a/f", abi.O_TRUNC, "written")
		c.shed()
		c.wantText(2, "/a/sub/link", "written")
		dir.Drop(c.Nodes[2])
	})
}

func TestAListingOutlastsSweeps(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		c.limitSmallDirectories(4)
		want := numbered("%d", 20)
		for _, name := range want {
			c.host.write("sub/"+name, name)
		}
		dir := c.must(2, c.path("/a/sub").opening(abi.O_RDONLY)).(caps.Ticket)
		var got []string
		for names := []string{""}; len(names) > 0; got = append(got, names...) {
			if names = namesIn(c.must(2, using(dir, &List{Size: 100})).([]byte)); len(got) > 2 && len(names) > 0 {
				c.must(0, c.path("/a/sub/"+names[0]).removing(false))
			}
			c.shed()
		}
		if slices.Sort(got); !slices.Equal(got[2:], slices.Sorted(slices.Values(want))) {
			t.Errorf("the listing has %q", got)
		}
		dir.Drop(c.Nodes[2])
	})
}
