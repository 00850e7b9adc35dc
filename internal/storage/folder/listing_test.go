package folder

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

func TestAListingHasTheHostsAttributes(t *testing.T) {
	g := serving(t, "echo text >b; chmod 640 b; touch -d @1000.5 b; ln b c; ln -s 'no where' a; mkdir d")
	l := g.list(".")
	expect(t, "the names", namesIn(l), "a b c d")
	expect(t, "whole", l.Whole, true)
	b := l.Entries[1].Stat
	expect(t, "the file", [4]int64{int64(b.Mode), int64(b.Links), b.Size, b.Mtime}, [4]int64{unix.S_IFREG | 0o640, 2, 5, 1000.5e9})
	expect(t, "its other name", l.Entries[2].Stat.ID, b.ID)
	expect(t, "the link", l.Entries[0].Stat.Target, "no where")
	expect(t, "a second listing", namesIn(g.list(".")), "")
}

func TestALongListingComesInParts(t *testing.T) {
	g := serving(t, "seq 5000 | xargs touch")
	first := g.list(".")
	last := g.receive().(foldermsg.Listing)
	expect(t, "the parts", [2]bool{first.More, last.More}, [2]bool{true, false})
	expect(t, "the names", len(first.Entries)+len(last.Entries), 5000)
}

func TestTheHostsChangesAreReported(t *testing.T) {
	for script, want := range map[string]string{
		"echo more >>d/a":                    "a",
		": >unlisted/new":                    "unlisted",
		"rm d/a":                             "-a",
		"mv d/a b":                           "b -a",
		"mv d e; : >e/new":                   "e -d new",
		"echo through its other name >../to": "linked",
	} {
		t.Run(script, func(t *testing.T) {
			g := serving(t, "mkdir d unlisted; touch -d @1 unlisted; echo >d/a; echo >linked; ln linked ../to")
			g.list(".")
			g.list("d")
			g.host(script)
			// With no watch, the top is read again, and shows that d has a new time.
			expect(t, "the news", strings.TrimSuffix(g.news(), " d"), want)
		})
	}
}

func TestAVersionThatWasJustReportedOutlastsItsName(t *testing.T) {
	g := serving(t, "echo old >a")
	g.list(".")
	g.host("echo newer >a")
	g.news()
	opened := g.target("a")
	g.host("echo another >b; mv b a")
	fetched := ask[foldermsg.Fetched](g, foldermsg.Fetch{Question: 1, File: opened})
	expect(t, "the error", fetched.Errno, 0)
	expect(t, "the bytes", fetched.Stat.Content, image.Sum([]byte("newer\n")))
}

func TestAChangeIsReportedUnasked(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	g.host("mkdir new")
	expect(t, "the notice", namesIn(g.receive().(foldermsg.Listing)), "new")
}

func TestTheChipsOwnChangesAreNotEchoed(t *testing.T) {
	g := serving(t, "echo old >old")
	g.list(".")
	create := g.creating("a", unix.S_IFREG|0o666)
	g.succeed(create, writing(foldermsg.Write, following(create), 0, "text"))
	g.succeed(g.naming(foldermsg.Rename, "a", "b"), g.removing("old"))
	expect(t, "the news", g.news(), "")
}

func TestLostEventsAreMadeUpFor(t *testing.T) {
	g := serving(t, "mkdir d")
	g.list("d")
	w := g.share.server.watcher
	w.mu.Lock()
	clear(w.dirs)
	g.host(": >d/new")
	w.noteLocked(-1, unix.IN_Q_OVERFLOW, "")
	w.mu.Unlock()
	expect(t, "the news", g.news(), "new")
}

// Only the first store to a page moves the file's times, and none causes an event.
func TestAStoreThroughAMappingIsFound(t *testing.T) {
	g := serving(t, "printf old >a")
	mapped := g.mapFile("a")
	copy(mapped, "one")
	g.list(".")
	before := g.fetch("a").Stat
	copy(mapped, "two")
	expect(t, "the news", g.news(), "a")
	after := g.fetch("a").Stat
	expect(t, "the bytes", after.Content, image.Sum([]byte("two")))
	expect(t, "the same version", after.Version == before.Version, false)
}

func TestFetchedBytesAreInTheStore(t *testing.T) {
	g := serving(t, "seq 3000000 >a; mkfifo pipe")
	data, err := g.store.Disk().Read(g.fetch("a").Stat.Content)
	g.check(err)
	expect(t, "the bytes are the file's", string(data) == g.host("cat a"), true)
	expect(t, "a FIFO", g.fetch("pipe").Errno, abi.Errno(unix.ESTALE))
}

func TestAWrongClockGivesOneOffset(t *testing.T) {
	g := newGateway(t, "touch -d @10000 a")
	g.skew = time.Hour
	shown := g.serve().list(".").Entries[0].Stat.Mtime
	expect(t, "the time on the chip", time.Duration(shown).Round(100*time.Second), 13600*time.Second)
	copied := g.creating("b", unix.S_IFREG|0o644)
	copied.Mtime = shown
	g.succeed(copied)
	expect(t, "a copy's time on the host", g.host("stat -c %.9Y b"), "10000.000000000\n")
}

func TestNothingOutsideTheFolderIsReached(t *testing.T) {
	const describe = "cd ../out; stat -c '%n %a %.9Y' . *; cat *"
	g := serving(t, "mkdir ../out; echo secret >../out/file; ln -s ../out dir; ln -s ../out/file link")
	before := g.host(describe)
	for _, name := range []string{"dir/file", "../out/file", "link", g.dir + "/../out/file"} {
		expect(t, "the bytes of "+name, g.fetch(name).Stat.Content, image.Hash{})
		g.change(&foldermsg.Change{Op: foldermsg.SetAttributes, File: g.target(name), Sets: foldermsg.SetsMode | foldermsg.SetsMtime})
		g.change(writing(foldermsg.Append, g.target(name), 7, "job"))
		g.change(g.removing(name))
	}
	for _, name := range []string{"dir", "..", "dir/."} {
		expect(t, "the names in "+name, namesIn(g.list(name)), "")
		g.change(g.creating(name+"/new", unix.S_IFDIR|0o755))
	}
	expect(t, "what is outside", g.host(describe), before)
}

func TestRookerysOwnFilesAreKeptFromJobs(t *testing.T) {
	g := newGateway(t, "mkdir -p way/state other; : >other/.own; echo key >key; echo report >report; printf forged >draft")
	g.limits.Hide(g.dir + "/way/state")
	g.limits.Hide(g.dir + "/key")
	g.limits.Fix(g.dir + "/report")
	g.serve()
	expect(t, "the names", namesIn(g.list("."), g.list("way"), g.list("other")), "draft report way")
	expect(t, "the key", g.fetch("key").Stat.Content, image.Hash{})
	for _, c := range []*foldermsg.Change{
		g.removing("key"), g.removing("report"), g.removing("way/state"), g.naming(foldermsg.Rename, "way", "moved"),
		g.naming(foldermsg.Link, "report", "alias"), g.naming(foldermsg.Rename, "draft", "report"),
		g.naming(foldermsg.Rename, "draft", "trusted"), g.creating(".own", unix.S_IFREG), g.creating("trusted", unix.S_IFLNK),
	} {
		g.refuse(c, unix.EPERM)
	}
	g.succeed(g.creating("trusted", unix.S_IFREG|0o644))
	for _, c := range []*foldermsg.Change{
		writing(foldermsg.Write, g.target("report"), 0, "job"), writing(foldermsg.Write, g.target("trusted"), 0, "forged"),
		{Op: foldermsg.SetAttributes, File: g.target("way"), Sets: foldermsg.SetsMode, Mode: 0o777},
	} {
		r := g.change(c)
		expect(t, "the user is told of "+c.File.Path, strings.Contains(r.Problem+r.Note, c.File.Path), true)
	}
	g.wantFiles("draft:forged key:key report:report")
	expect(t, "the mode", g.host("stat -c %a way"), "755\n")
}

// The limits are of a directory that has gone, and whose inode another has taken.
func TestANewDirectoryHasNoLimitsOfAnOldOne(t *testing.T) {
	g := newGateway(t, "mkdir way; : >way/state")
	g.limits.Hide(g.dir + "/way/state")
	for _, names := range [][]Name{g.limits.Hidden, g.limits.Fixed} {
		for i := range names {
			names[i].Dir.Birth--
		}
	}
	g.serve()
	g.list(".")
	expect(t, "the names", namesIn(g.list("way")), "state")
	g.succeed(g.removing("way/state"))
}

func TestAJobThatReadsManyFilesIsGivenTheirNeighbours(t *testing.T) {
	g := serving(t, "for name in .env a b c d e f g; do printf $name >$name; done; seq 100000 >large")
	g.list(".")
	for _, name := range []string{"a", "b", "c", "d"} {
		g.fetch(name)
	}
	expect(t, "the news after a few", g.news(), "")
	g.fetch("f")
	expect(t, "the bytes of the next", g.notices[0].Entries[2].Stat.Content, image.Sum([]byte("g")))
	expect(t, "the news after more", g.news(), "e f g")
}

func TestAChangeWithNoEventKeepsItsOrder(t *testing.T) {
	g := serving(t, "echo >file; ln file ../link")
	g.list(".")
	g.host("echo new >../link; : >signal")
	expect(t, "the first news", g.receive().(foldermsg.Listing).Entries[0].Name, "file")
}

// The file system passes for a network's, and its clock is an hour behind this machine's and the chip's.
func TestAFileServerWithAWrongClockDatesTheJobsFiles(t *testing.T) {
	g := newGateway(t, ":")
	g.skew, g.ownSkew = time.Hour, time.Hour
	g.serve().list(".")
	g.toServer <- foldermsg.Idle{} // so that the server is at rest
	again, err := g.share.server.pool.Share(t.Context(), nil, Offer{Folder: g.share.Folder}, g.reports.Add)
	g.check(err)
	defer again.Close()
	g.share.server.systems[g.share.Folder.Top.Device] = system{number: g.share.Folder.Top.Device}
	create := g.creating("product", unix.S_IFREG|0o644)
	write := writing(foldermsg.Append, following(create), 0, "text")
	write.Mtime = time.Now().Add(time.Hour).UnixNano()
	g.succeed(create, write)
	g.host("sleep 0.02; touch edit; test edit -nt product")
	expect(t, "the chip is told", strings.Contains(g.news(), "product"), true)
}

func TestAWholeListingHasTheNamesThatWereToldSingly(t *testing.T) {
	g := serving(t, "touch a b")
	ask[foldermsg.Listing](g, foldermsg.List{Question: 1, Path: ".", Names: []string{"b"}})
	expect(t, "the names", namesIn(g.list(".")), "a b")
}

// Linux has no event for a file's first name when it gets a second, or is written through that.
func TestAWriteThroughANameThatHasGoneIsFound(t *testing.T) {
	sizeOfA := func(g *gateway) (size int64) {
		ask[foldermsg.Checked](g, foldermsg.Check{Question: 1})
		for _, l := range g.notices {
			for _, e := range l.Entries {
				if e.Name == "a" {
					size = e.Stat.Size
				}
			}
		}
		return size
	}
	t.Run("the link was seen", func(t *testing.T) {
		g := serving(t, "echo old >a")
		g.list(".")
		g.host("ln a b")
		g.news()
		g.host("mv b ..; echo more >>../b")
		expect(t, "the size", sizeOfA(g), 9)
	})
	t.Run("the file was fetched", func(t *testing.T) {
		g := serving(t, "echo old >a")
		g.list(".")
		g.fetch("a")
		g.host("ln a ../b; echo more >>../b; rm ../b")
		expect(t, "the size", sizeOfA(g), 9)
	})
}
