package folder

import (
	"bytes"
	"errors"
	"math"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

const (
	beforeStory = "echo one >log; echo a >a; echo b >b; echo old >old; echo 0123456789 >holes; mkdir gone"
	afterStory  = "a -rw-r--r-- 1 2|b -rw------- 2 2|d drwxrwxrwx|d/b -rw------- 2 2|d/link lrwxrwxrwx 1 6|holes -rw-r--r-- 1 6|log -rw-r--r-- 1 12|old -r--r--r-- 1 4|" +
		"b|a|01\x00\x0045one|two|two|new|"
	describeStory = `find * -type d -printf '%p %M\n' -o -printf '%p %M %n %s\n' | sort; cat a b holes log old`
)

// story has every kind of change, as a chip makes them that hears no Result.
func (g *gateway) story() []*foldermsg.Change {
	create, first := g.creating("tmp", unix.S_IFREG|0o444), writing(foldermsg.Append, g.target("log"), 4, "two\n")
	exchange := g.naming(foldermsg.Exchange, "a", "b")
	swapped := following(exchange)
	swapped.Path = "b"
	punch := &foldermsg.Change{Op: foldermsg.Punch, File: g.target("holes"), Offset: 2, Size: 2}
	dir, link := g.creating("d", unix.S_IFDIR|0o777), g.creating("d/link", unix.S_IFLNK|0o777)
	dir.File.Handle, link.File.Handle = 2000, 2001
	return []*foldermsg.Change{
		create, writing(foldermsg.Write, following(create), 0, "NEW\n"), writing(foldermsg.Write, following(create), 0, "new"),
		{Op: foldermsg.Rename, File: following(create), To: g.target("old")},
		first, writing(foldermsg.Append, following(first), 8, "two\n"),
		exchange, dir, link, {Op: foldermsg.Link, File: swapped, To: g.target("d/b")},
		{Op: foldermsg.SetAttributes, File: swapped, Sets: foldermsg.SetsMode, Mode: 0o600},
		punch, {Op: foldermsg.Truncate, File: following(punch), Size: 6}, g.removing("gone"),
	}
}

func (g *gateway) wantStory() {
	g.Helper()
	expect(g, "the folder", strings.ReplaceAll(g.host(describeStory), "\n", "|"), afterStory)
}

// A server is lost after each change in turn, with and without having recorded its Result.
func TestEachChangeIsMadeOnceThroughALostServer(t *testing.T) {
	for made := range len(newGateway(t, beforeStory).story()) + 1 {
		for _, lost := range []string{"the link", "the result"} {
			t.Run(lost, func(t *testing.T) {
				g := serving(t, beforeStory)
				story := g.story()
				g.succeed(story[:made]...)
				if lost == "the result" && made > 0 {
					g.host("sed -i '$d' " + g.ledgers + "/*.log")
				}
				g.serve().succeed(story...)
				expect(t, "synced", ask[foldermsg.Synced](g, foldermsg.Sync{Through: g.number}).Through <= g.number, true)
				g.wantStory()
			})
		}
	}
}

func TestAnAppendThatWasCutShortIsFinished(t *testing.T) {
	g := serving(t, "echo one >log")
	c := writing(foldermsg.Append, g.target("log"), 4, "second\n")
	g.succeed(c)
	g.host("truncate -s 7 log")
	g.dieInCall(calling)
	g.serve().succeed(c)
	g.wantFiles("log:one log:second")
}

func TestChangesAreNotRepeatedAfterALostLedger(t *testing.T) {
	g := serving(t, "echo one >log; echo old >old")
	tmp, plain := g.creating("tmp", unix.S_IFREG|0o644), g.creating("plain", unix.S_IFREG|0o644)
	plain.File.Handle++
	story := []*foldermsg.Change{
		writing(foldermsg.Append, g.target("log"), 4, "two\n"), plain, writing(foldermsg.Write, following(plain), 0, "plain"),
		tmp, writing(foldermsg.Write, following(tmp), 0, "new"), {Op: foldermsg.Rename, File: following(tmp), To: g.target("old")},
	}
	g.succeed(story...)
	g.host("echo host >>log")
	expect(t, "the problems", g.replay(story), "")
	g.wantFiles("log:one log:two log:host old:new plain:plain")
}

func TestAReplacedServerChangesNothing(t *testing.T) {
	g := serving(t, "echo one >log")
	old, reports := g.pipe, g.reports
	c := writing(foldermsg.Append, g.target("log"), 4, "two\n")
	g.serve().succeed(c)
	old.toServer <- *c
	expect(t, "its end", (<-reports).Failure, errReplaced.Error())
	g.wantFiles("log:one log:two")
}

func TestAnAwaitedChangeFailsIfTheHostIsNotAsItPresumes(t *testing.T) {
	g := serving(t, "echo old >a; echo b >b; mkdir d full")
	changes := []*foldermsg.Change{g.creating("new", unix.S_IFREG), g.removing("a"), g.naming(foldermsg.Rename, "b", "new"), g.creating("d/x", unix.S_IFREG)}
	rmdir := g.removing("full")
	g.host("echo host | tee new tmp full/f; mv tmp a; mv d was; mkdir d")
	for _, c := range changes {
		g.refuse(c, unix.ESTALE)
	}
	g.refuse(rmdir, unix.ENOTEMPTY)
	g.wantFiles("a:host b:b full/f:host new:host")
}

func TestAConflictKeepsBothVersions(t *testing.T) {
	rewrite := func(g *gateway) []*foldermsg.Change {
		cut := writing(foldermsg.Truncate, g.target("a"), 0, "")
		cut.File.Content = image.Sum([]byte("olds\n"))
		return []*foldermsg.Change{cut, writing(foldermsg.Write, following(cut), 0, "job")}
	}
	one := func(change func(*gateway) *foldermsg.Change) func(*gateway) []*foldermsg.Change {
		return func(g *gateway) []*foldermsg.Change { return []*foldermsg.Change{change(g)} }
	}
	remove := one(func(g *gateway) *foldermsg.Change { return g.removing("a") })
	replace := one(func(g *gateway) *foldermsg.Change { return g.naming(foldermsg.Rename, "z", "a") })
	for name, c := range map[string]struct {
		job        func(*gateway) []*foldermsg.Change
		host, want string
	}{
		"both write":           {rewrite, "echo host >a", "a:job a.rookery-host:host z:job"},
		"size and time stay":   {rewrite, "echo host >a; touch -d @1000 a", "a:job a.rookery-host:host z:job"},
		"the host replaces":    {rewrite, "rm a; mkdir a; echo host >a/f", "a:job a.rookery-host/f:host z:job"},
		"the name is taken":    {rewrite, "echo host >a; echo kept >a.rookery-host", "a:job a.rookery-host:kept a.rookery-host-2:host z:job"},
		"the job removes":      {remove, "echo host >a", "a.rookery-host:host z:job"},
		"unread, and removed":  {remove, "echo host >a; touch -d @1000 a", "a.rookery-host:host z:job"},
		"the job replaces":     {replace, "echo host >a", "a:job a.rookery-host:host"},
		"a filled directory":   {one(func(g *gateway) *foldermsg.Change { return g.removing("d") }), "echo host >d/f", "a:olds d.rookery-host/f:host z:job"},
		"a replaced directory": {one(func(g *gateway) *foldermsg.Change { return g.naming(foldermsg.Rename, "z", "d/z") }), "rmdir d; echo host >d", "a:olds d.rookery-host:host d/z:job"},
		"none: only a touch":   {rewrite, "touch a; chmod 600 a", "a:job z:job"},
		"none: equal bytes":    {replace, "echo job >a", "a:job"},
		"none: both remove":    {remove, "rm a", "z:job"},
		"none: it was removed": {rewrite, "rm a", "a:job z:job"},
		"none: both append":    {one(func(g *gateway) *foldermsg.Change { return writing(foldermsg.Append, g.target("a"), 5, "job") }), "echo host >>a", "a:olds a:host a:job z:job"},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo olds >a; touch -d @1000 a; echo job >z; mkdir d")
			changes, problems := c.job(g), ""
			awaitFileClock(changes[0].File.Seen.Version.Ctime)
			g.host(c.host)
			for _, change := range changes {
				problems += g.change(change).Problem
			}
			g.wantFiles(c.want)
			expect(t, "the kept file is named", strings.Contains(problems, KeptSuffix), !strings.HasPrefix(name, "none"))
		})
	}
}

func TestWritesFollowAFileThatTheHostMoves(t *testing.T) {
	g := serving(t, ":")
	create := g.creating("log", unix.S_IFREG|0o644)
	g.succeed(create, writing(foldermsg.Append, following(create), 0, "one\n"))
	g.host("mv log log.1; echo host >log")
	g.succeed(writing(foldermsg.Append, following(create), 4, "two\n"), writing(foldermsg.Write, following(create), 0, "ONE"))
	g.wantFiles("log:host log.1:ONE log.1:two")
}

func TestWhatTheHostRefusesIsKeptElsewhere(t *testing.T) {
	g := serving(t, "echo good >product")
	create := g.creating(strings.Repeat("x", unix.NAME_MAX+1), unix.S_IFREG|0o644)
	problem := g.change(create).Problem
	kept := regexp.MustCompile(`\S*rookery-results\S*`).FindString(problem)
	expect(t, "the next change's problem", g.change(writing(foldermsg.Write, following(create), 0, "job")).Problem, problem)
	g.refuse(&foldermsg.Change{Op: foldermsg.Rename, File: following(create), To: g.target("product")}, unix.ENAMETOOLONG)
	expect(t, "the job's version", g.host("cat "+kept), "job")
	g.wantFiles("product:good")
}

func TestNoSetIDBitIsSet(t *testing.T) {
	g := serving(t, "echo >plain; echo >had; chmod 4755 had; mkdir -m 2755 team")
	for _, c := range []*foldermsg.Change{
		g.creating("new", unix.S_IFREG|0o6755), {Op: foldermsg.SetAttributes, File: g.target("plain"), Sets: foldermsg.SetsMode, Mode: 0o4755},
	} {
		expect(t, "the note names "+c.File.Path, strings.Contains(g.change(c).Note, c.File.Path), true)
	}
	g.change(writing(foldermsg.Write, g.target("had"), 0, "job"))
	g.succeed(g.creating("team/d", unix.S_IFDIR|0o2775))
	expect(t, "the modes", g.host("stat -c %a new plain had team/d | xargs"), "755 755 755 2775\n")
}

func TestOnlyUsersExtendedAttributesAreSet(t *testing.T) {
	g := serving(t, "echo >a")
	if err := unix.Setxattr(g.dir+"/a", "user.old", nil, 0); err != nil {
		t.Skip("this file system has no extended attributes: ", err)
	}
	wanted := image.MakeXattrs(map[string]string{"user.new": "value", "trusted.new": "value"})
	g.succeed(&foldermsg.Change{Op: foldermsg.SetAttributes, File: g.target("a"), Sets: foldermsg.SetsXattrs, Xattrs: wanted})
	expect(t, "the listing", g.list(".").Entries[0].Stat.Xattrs, image.MakeXattrs(map[string]string{"user.new": "value"}))
	names := make([]byte, 1024)
	_, err := unix.Listxattr(g.dir+"/a", names)
	g.check(err)
	expect(t, "a privileged one", bytes.Contains(names, []byte("trusted")), false)
}

func TestLocksExcludeTheHostsPrograms(t *testing.T) {
	g := serving(t, "echo >a")
	host, err := os.OpenFile(g.dir+"/a", os.O_RDWR, 0)
	g.check(err)
	defer host.Close()
	g.host("chmod 0 a") // as both sides have it open already
	hostLocks := func(kind int16, at int64) bool {
		return unix.FcntlFlock(host.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1}) == nil
	}
	lock := func(flock int16, ranges ...foldermsg.Range) abi.Errno {
		return ask[foldermsg.Locked](g, foldermsg.Lock{Question: 1, File: g.target("a"), Flock: flock, Ranges: slices.Clone(ranges)}).Errno
	}
	first, rest := foldermsg.Range{Type: abi.F_WRLCK, Last: 9}, foldermsg.Range{Type: abi.F_RDLCK, First: 20, Last: math.MaxInt64}
	expect(t, "free locks", lock(abi.F_WRLCK, first), 0)
	expect(t, "the host's flock", unix.Flock(int(host.Fd()), unix.LOCK_SH|unix.LOCK_NB), error(unix.EAGAIN))
	expect(t, "the host's ranges", [2]bool{hostLocks(unix.F_RDLCK, 9), hostLocks(unix.F_WRLCK, 30)}, [2]bool{false, true})
	expect(t, "a lock that the host has", lock(abi.F_WRLCK, first, rest), abi.EAGAIN)
	expect(t, "what was held stays", hostLocks(unix.F_RDLCK, 0), false)
	test := ask[foldermsg.Locked](g, foldermsg.Lock{Question: 1, File: g.target("a"), Test: true, Ranges: []foldermsg.Range{rest}})
	expect(t, "the obstacle", test.Obstacle, foldermsg.Range{Type: abi.F_WRLCK, First: 30, Last: 30})
	expect(t, "the release", lock(abi.F_UNLCK), 0)
	expect(t, "the host's turn", hostLocks(unix.F_WRLCK, 0) && unix.Flock(int(host.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil, true)
	expect(t, "a flock that the host has", lock(abi.F_RDLCK), abi.EAGAIN)
}

func TestAReplacedFileKeepsItsACL(t *testing.T) {
	// The owner and user 1234 may read and write, and the group may not.
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x06\x00\xd2\x04\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x06\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	g := serving(t, "echo old >a")
	if err := unix.Setxattr(g.dir+"/a", accessACL, []byte(acl), 0); err != nil {
		t.Skip("this file system has no ACLs: ", err)
	}
	create := g.creating("tmp", unix.S_IFREG|0o660)
	g.succeed(create, &foldermsg.Change{Op: foldermsg.Rename, File: following(create), To: g.target("a")})
	got := make([]byte, len(acl))
	_, err := unix.Getxattr(g.dir+"/a", accessACL, got)
	g.check(err)
	expect(t, "the ACL", string(got), acl)
}

func TestAProgramThatTheHostRunsIsReplaced(t *testing.T) {
	g := serving(t, "cp /bin/sh sh")
	lock := foldermsg.Lock{Question: 1, File: g.target("sh"), Flock: abi.F_UNLCK, Ranges: []foldermsg.Range{{Type: abi.F_RDLCK}}}
	expect(t, "a read lock", ask[foldermsg.Locked](g, lock).Errno, 0)
	running := exec.CommandContext(t.Context(), g.dir+"/sh")
	input, err := running.StdinPipe()
	g.check(errors.Join(err, running.Start()))
	cut := writing(foldermsg.Truncate, g.target("sh"), 0, "")
	g.succeed(cut, writing(foldermsg.Append, following(cut), 0, "new"))
	g.check(errors.Join(input.Close(), running.Wait()))
	expect(t, "the file", g.host("test -x sh; ls; cat sh"), "sh\nnew")
}

func TestChangesOfACutFileDestroyNoRescuedBytes(t *testing.T) {
	g := serving(t, ":")
	create := g.creating("d/"+strings.Repeat("x", unix.NAME_MAX+1), unix.S_IFREG|0o644)
	g.change(create)
	same, cut := following(create), following(create)
	cut.Overtaken = true
	for _, step := range []struct {
		change *foldermsg.Change
		want   string // in the files that are named
	}{
		{writing(foldermsg.Write, same, 0, "whole"), "whole"},
		{writing(foldermsg.Write, same, 0, "W"), "Whole"},
		{writing(foldermsg.Write, cut, 5, "!"), "Whole!"},
		{writing(foldermsg.Write, cut, 2, "1"), "Whole! Wh1le!"},
		{writing(foldermsg.Write, cut, 2, "2"), "Whole! Wh2le! 1"},
		{&foldermsg.Change{Op: foldermsg.Truncate, File: cut, Size: 3}, "Whole! Wh2 1le!"},
		{&foldermsg.Change{Op: foldermsg.Truncate, File: cut}, "Wh2 "},
		{writing(foldermsg.Append, same, 0, "new"), "Wh2 new"},
		{writing(foldermsg.Write, same, 0, "N"), "Wh2 New"},
		{&foldermsg.Change{Op: foldermsg.Link, File: cut, To: foldermsg.Target{Path: "other"}}, "Wh2 New"},
		{&foldermsg.Change{Op: foldermsg.Punch, File: same, Offset: 1, Size: 1}, "New N\x00w"},
	} {
		problem := g.change(step.change).Problem
		var contents []string
		for _, name := range regexp.MustCompile(`\S*rookery-results[^\s,]*`).FindAllString(problem, -1) {
			contents = append(contents, g.host("cat "+name))
		}
		expect(t, "the rescued files", strings.Join(contents, " "), step.want)
		expect(t, "one is called the job's version", strings.Contains(problem, "the job's version is"), len(contents) == 1)
	}
}
