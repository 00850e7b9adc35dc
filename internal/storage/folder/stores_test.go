package folder

import (
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile/disktest"
)

// sharing serves a folder whose file a has three bytes, which the host has mapped. Its page is dirty, so further stores move no time.
func sharing(t *testing.T) (*gateway, []byte) {
	g := serving(t, "printf ... >a")
	if on := g.share.server.systems[g.share.Folder.Top.Device]; !on.local || on.layered {
		t.Skip("this file system does not tell of mappings")
	}
	mapped := g.mapFile("a")
	mapped[0] = '.'
	g.list(".")
	return g, mapped
}

// after is the Target of a file whose last change has been answered.
func (g *gateway) after(c *foldermsg.Change) foldermsg.Target {
	t := c.File
	t.Seen, t.Content, t.Follows = g.change(c).File, [32]byte{}, false
	return t
}

func touching(t foldermsg.Target) *foldermsg.Change {
	return &foldermsg.Change{Op: foldermsg.SetAttributes, File: t, Sets: foldermsg.SetsMtime, Mtime: 9e9}
}

// The job stores just what it had written earlier, over a later version of the host's that it has read.
func TestAStoreIsMergedAgainstWhatTheChipHasNow(t *testing.T) {
	for name, between := range map[string]func(foldermsg.Target) *foldermsg.Change{
		"touch": touching,
		"chmod": func(t foldermsg.Target) *foldermsg.Change {
			return &foldermsg.Change{Op: foldermsg.SetAttributes, File: t, Sets: foldermsg.SetsMode, Mode: 0o600}
		},
		"link": func(t foldermsg.Target) *foldermsg.Change {
			return &foldermsg.Change{Op: foldermsg.Link, File: t, To: foldermsg.Target{Path: "b"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, mapped := sharing(t)
			g.succeed(writing(foldermsg.Write, g.fetched("a"), 0, "jj"))
			g.host("printf hh 1<>a")
			c := between(g.fetched("a"))
			g.succeed(c)
			mapped[2] = 'm'
			g.succeed(storing(following(c), "jj."))
			expect(t, "the bytes", string(mapped), "jjm")
		})
	}
}

// The chip has a version of neither server's, so only its word shows that it has written through another folder.
func TestAViewEndsWithAChangeThroughAnotherFolder(t *testing.T) {
	g, mapped := sharing(t)
	first := writing(foldermsg.Write, g.fetched("a"), 0, "1")
	g.host("printf h | dd of=a bs=1 seek=2 conv=notrunc")
	target := g.after(first)
	g.host("printf 2 1<>a")
	target.Elsewhere = true
	g.change(storing(target, "1.."))
	expect(t, "the job's byte", mapped[0], '1')
}

func TestNoChangeOfAJobHidesTheHostsStores(t *testing.T) {
	changes := map[string]func(foldermsg.Target) *foldermsg.Change{
		"append": func(t foldermsg.Target) *foldermsg.Change { return writing(foldermsg.Append, t, 4, "j") },
		"write":  func(t foldermsg.Target) *foldermsg.Change { return writing(foldermsg.Write, t, 2, "j") },
		"grow": func(t foldermsg.Target) *foldermsg.Change {
			return &foldermsg.Change{Op: foldermsg.Truncate, File: t, Size: 9}
		},
		"touch": touching,
	}
	for name, change := range changes {
		t.Run(name+", and then a store", func(t *testing.T) {
			g, mapped := sharing(t)
			g.succeed(change(g.after(writing(foldermsg.Append, g.fetched("a"), 3, "j"))))
			g.news()
			mapped[0] = 'h'
			expect(t, "the news", g.news(), "a")
		})
		t.Run("a store that the chip has not taken, and then "+name, func(t *testing.T) {
			g := serving(t, "printf ... >a")
			fd, err := unix.Open(g.dir+"/a", unix.O_RDWR|unix.O_CLOEXEC, 0)
			g.check(err)
			mapped, err := unix.Mmap(fd, 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
			g.check(err)
			mapped[0] = '.'
			g.list(".")
			target := g.after(writing(foldermsg.Write, g.fetched("a"), 3, "j"))
			mapped[0] = 'h'
			g.check(unix.Munmap(mapped))
			g.check(unix.Close(fd))
			g.news()
			left := g.after(change(target)).Seen.Version
			expect(t, "the chip is left with the host's version", g.told("a") == left, false)
		})
	}
}

// told is the version that the server gives for a name in the top.
func (g *gateway) told(name string) foldermsg.Version {
	return ask[foldermsg.Listing](g, foldermsg.List{Question: 1, Path: ".", Names: []string{name}}).Entries[0].Stat.Version
}

func TestACutKeepsAStoreThatTheChipHasNotSeen(t *testing.T) {
	g, mapped := sharing(t)
	first := writing(foldermsg.Write, g.fetched("a"), 0, "j")
	g.succeed(first)
	mapped[2] = 'h'
	problem := g.change(&foldermsg.Change{Op: foldermsg.Truncate, File: following(first), Size: 1}).Problem
	expect(t, "a conflict is named", strings.Contains(problem, KeptSuffix), true)
	g.wantFiles("a:j a.rookery-host:j.h")
}

func TestASharedFileKeepsItsViewAmongManyOthers(t *testing.T) {
	g, mapped := sharing(t)
	first := writing(foldermsg.Write, g.fetched("a"), 0, "j")
	g.succeed(first)
	for n := range mostViews + 1 {
		create := g.creating(strconv.Itoa(n), unix.S_IFREG|0o644)
		g.succeed(create, writing(foldermsg.Write, following(create), 0, "x"))
	}
	mapped[2] = 'h'
	g.succeed(storing(following(first), "J.."))
	expect(t, "the bytes", string(mapped), "J.h")
}

// On tmpfs, a store to a page that was first read moves no time, even through a new mapping.
func TestAStoreToAFileThatAJobHasWrittenOnTmpfsIsSeen(t *testing.T) {
	dir := disktest.Small(t, "8m")
	if dir == "" {
		return
	}
	g := newGateway(t, ":")
	g.dir = dir
	g.serve().list(".")
	var left []foldermsg.Version
	for n := range mostViews + 1 { // so the first loses its view
		create := g.creating(strconv.Itoa(n), unix.S_IFREG|0o644)
		g.succeed(create)
		left = append(left, g.after(writing(foldermsg.Append, following(create), 0, "job")).Seen.Version)
	}
	for _, n := range []int{0, mostViews} {
		name := strconv.Itoa(n)
		expect(t, "the version, with no store", g.told(name), left[n])
		mapped := g.mapFile(name)
		mapped[0] = mapped[1]
		expect(t, "the version is the same after a store", g.told(name) == left[n], false)
	}
}

func TestAStoreToALargeFileOnTmpfsIsSeenByARunningJob(t *testing.T) {
	dir := disktest.Small(t, "8m")
	if dir == "" {
		return
	}
	g := newGateway(t, ":")
	g.dir = dir
	g.host("seq 300000 >a")
	mapped := g.mapFile("a")
	mapped[0] = mapped[1]
	g.serve().list(".")
	g.fetched("a")
	g.news()
	mapped[0] = 'h'
	expect(t, "the news", g.news(), "a")
}

// The next server knows nothing of the last one's doubts, and the store has moved no time.
func TestAStoreIsSeenThroughALostServer(t *testing.T) {
	for _, how := range []string{"fetched", "written"} {
		t.Run(how, func(t *testing.T) {
			g, mapped := sharing(t)
			target := g.fetched("a")
			if how == "written" {
				target = g.after(writing(foldermsg.Write, target, 2, "j"))
				target.Written = true
			}
			g.share.Close()
			mapped[0] = 'h'
			g.serve().list(".")
			ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Open: []foldermsg.Target{target}})
			expect(t, "the version is the same", g.told("a") == target.Seen.Version, false)
		})
	}
}
