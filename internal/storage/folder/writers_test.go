package folder

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile/disktest"
)

// mapUncounted has Linux merge a writer's open with a reader's, whose close then makes the count zero.
func (g *gateway) mapUncounted(name string) []byte {
	w := g.share.server.watcher
	w.mu.Lock() // so that nothing is taken from the queue in between
	defer w.mu.Unlock()
	reader, err := os.Open(g.dir + "/" + name)
	g.check(err)
	defer reader.Close()
	return g.mapFile(name)
}

// The file is not among those that were last used.
func TestAStoreIsSeenHoweverTheOpensWereCounted(t *testing.T) {
	for _, how := range []string{"fetched", "written"} {
		t.Run(how, func(t *testing.T) {
			g := serving(t, "printf ... >a")
			g.list(".")
			if target := g.fetched("a"); how == "written" {
				g.succeed(writing(foldermsg.Write, target, 0, "j"))
				ask[foldermsg.Synced](g, foldermsg.Sync{Through: g.number})
			}
			for n := range recentFiles {
				create := g.creating("new"+strconv.Itoa(n), unix.S_IFREG|0o644)
				g.succeed(create, writing(foldermsg.Write, following(create), 0, "x"))
			}
			mapped := g.mapUncounted("a")
			g.news()
			mapped[0] = 'h'
			expect(t, "the news", g.news(), "a")
		})
	}
}

// The host's edit leaves the size and both times as they were, unless a second happens to end before it.
func TestAnEditInTheSecondOfAJobsChangeIsSeen(t *testing.T) {
	written := func(g *gateway, size int) foldermsg.Target {
		create := g.creating("a", unix.S_IFREG|0o644)
		g.succeed(create)
		return g.after(writing(foldermsg.Write, following(create), 0, strings.Repeat("j", size)))
	}
	for name, change := range map[string]func(*gateway) foldermsg.Target{
		"write":       func(g *gateway) foldermsg.Target { return written(g, 3) },
		"large write": func(g *gateway) foldermsg.Target { return written(g, rereadMaxSize+1) },
		"touch": func(g *gateway) foldermsg.Target {
			g.host("printf ... >a")
			for !hasRested(g.target("a").Seen.Version) {
				g.news()
			}
			return g.after(touching(g.fetched("a")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGateway(t, ":")
			g.dir = disktest.Coarse(t)
			g.serve().list(".")
			left := change(g)
			g.news()
			g.editKeepingTime("a", left.Seen.Version.Mtime)
			expect(t, "the news", g.news(), "a")
			expect(t, "the version is the same", g.told("a") == left.Seen.Version, false)
			expect(t, "an overwrite is a conflict", g.change(writing(foldermsg.Write, left, 0, "J")).Problem != "", true)
		})
	}
}

func (g *gateway) editKeepingTime(name string, mtime int64) {
	f, err := os.OpenFile(g.dir+"/"+name, os.O_WRONLY, 0)
	g.check(err)
	_, err = f.WriteString("h")
	g.check(err)
	g.check(f.Close())
	g.check(unix.UtimesNano(g.dir+"/"+name, []unix.Timespec{{}, unix.NsecToTimespec(mtime)}))
}

func TestAnEditOfALargeFileIsSeenUnderItsNewName(t *testing.T) {
	g := newGateway(t, ":")
	g.dir = disktest.Coarse(t)
	g.serve().list(".")
	for { // until all has happened within one second
		create := g.creating("a", unix.S_IFREG|0o644)
		g.succeed(create)
		left := g.after(writing(foldermsg.Write, following(create), 0, strings.Repeat("j", rereadMaxSize+1))).Seen.Version
		g.editKeepingTime("a", left.Mtime)
		g.check(os.Rename(g.dir+"/a", g.dir+"/b"))
		ask[foldermsg.Checked](g, foldermsg.Check{Question: 1}) // a List would read the file in any case
		told := left
		for _, l := range g.notices {
			for _, e := range l.Entries {
				told = e.Stat.Version
			}
		}
		if g.target("b").Seen.Version == left {
			expect(t, "the version is the same", told == left, false)
			return
		}
		g.host("rm b")
		g.news()
	}
}

func TestAnEditInTheSecondOfAJobsRemovalIsSeen(t *testing.T) {
	g := newGateway(t, ":")
	g.dir = disktest.Coarse(t)
	g.serve().list(".")
	create := g.creating("a", unix.S_IFREG|0o644)
	g.succeed(create)
	left := g.after(writing(foldermsg.Write, following(create), 0, "jjj"))
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Open: []foldermsg.Target{left}})
	f, err := os.OpenFile(g.dir+"/a", os.O_WRONLY, 0)
	g.check(err)
	defer f.Close()
	g.succeed(&foldermsg.Change{Op: foldermsg.Remove, File: left})
	_, err = f.WriteString("h")
	g.check(err)
	g.check(unix.UtimesNano("/proc/self/fd/"+strconv.Itoa(int(f.Fd())), []unix.Timespec{{}, unix.NsecToTimespec(left.Seen.Version.Mtime)}))
	g.toServer <- foldermsg.Check{Question: 2}
	for told := false; !told; {
		switch m := g.receive().(type) {
		case foldermsg.Written:
			told = m.Silent || m.Stat.Version != left.Seen.Version // as when a second has ended
		case foldermsg.Checked:
			t.Fatal("the edit is not reported")
		}
	}
}
