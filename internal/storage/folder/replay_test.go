package folder

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// The machine loses power after each change in turn, and the chip has sent them all.
func TestEachChangeIsMadeOnceThroughAReboot(t *testing.T) {
	for made := range len(newGateway(t, beforeStory).story()) + 1 {
		t.Run(strconv.Itoa(made), func(t *testing.T) {
			g := serving(t, beforeStory)
			story := g.story()
			g.succeed(story[:made]...)
			for _, c := range story[made:] {
				g.number++
				c.Number = g.number
			}
			expect(t, "the problems", g.replay(story), "")
			g.wantStory()
		})
	}
}

// A log is appended to and rotated twice. All its names are on the disk, and a script spoils its bytes as a loss of power may.
func TestBytesThatARebootHasLostAreWrittenAgain(t *testing.T) {
	for name, damage := range map[string]string{
		"none":             ":",
		"zeros at the end": "for f in log.1 log.2; do truncate -s 2 $f; truncate -s 4 $f; done",
		"short files":      "truncate -s 2 log.1; : >log.2; : >log",
		"a hole":           "dd if=/dev/zero of=log.2 bs=2 count=1 conv=notrunc",
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo 1 >log")
			var story []*foldermsg.Change
			do := func(c *foldermsg.Change) {
				g.succeed(c)
				story = append(story, c)
			}
			log := g.target("log")
			rotate := func(to string) {
				do(&foldermsg.Change{Op: foldermsg.Rename, File: following(story[len(story)-1]), To: g.target(to)})
				create := g.creating("log", unix.S_IFREG|0o644)
				log = following(create)
				do(create)
			}
			do(writing(foldermsg.Append, log, 2, "2\n"))
			rotate("log.1")
			do(writing(foldermsg.Append, log, 0, "3\n"))
			do(writing(foldermsg.Append, log, 2, "4\n"))
			rotate("log.2")
			do(writing(foldermsg.Append, log, 0, "x\n"))
			do(writing(foldermsg.Truncate, log, 0, ""))
			do(writing(foldermsg.Append, log, 0, "5\n"))
			g.host(damage)
			expect(t, "the problems", g.replay(story), "")
			expect(t, "the files", g.host("ls | xargs; cat log.1; echo; cat log.2; echo; cat log"), "log log.1 log.2\n1\n2\n\n3\n4\n\n5\n")
		})
	}
}

// A modelFile is what a chip knows of a file that it has made.
type modelFile struct {
	create *foldermsg.Change
	size   int64
}

// A model draws changes that a job could make, each with the shell's command for it.
type model struct {
	*rand.Rand
	files map[string]*modelFile
	drawn int
}

func (m *model) target(name string) foldermsg.Target {
	t := foldermsg.Target{Path: name}
	if f := m.files[name]; f != nil {
		t.Handle, t.Seen.ID, t.Follows = f.create.File.Handle, f.create.File.Seen.ID, true
	}
	return t
}

// draw returns nil if what it has drawn would fail.
func (m *model) draw() (*foldermsg.Change, string) {
	m.drawn++
	pick := func(names ...string) string { return names[m.IntN(len(names))] }
	name, other, mode := pick("", "d/", "e/")+pick("a", "b"), pick("", "d/", "e/")+pick("a", "b"), uint32(unix.S_IFREG|0o644)
	isDir := m.IntN(3) == 0
	if isDir {
		name, other, mode = pick("d", "e"), pick("d", "e"), unix.S_IFDIR|0o755
	}
	hasParent := func(name string) bool { return path.Dir(name) == "." || m.files[path.Dir(name)] != nil }
	f, c := m.files[name], &foldermsg.Change{File: m.target(name), Mode: mode, Mtime: int64(m.drawn) * 1e9}
	switch choice := m.IntN(9); {
	case f == nil && hasParent(name):
		// The id is that of a file which the disk has lost, unless the change is made.
		c.Op, c.File.Handle, c.File.Seen.ID.Birth, m.files[name] = foldermsg.Create, foldermsg.Handle(m.drawn), int64(m.drawn), &modelFile{create: c}
		return c, map[bool]string{true: "mkdir ", false: ": >"}[isDir] + name
	case f == nil:
	case choice == 0 && m.files[name+"/a"] == nil && m.files[name+"/b"] == nil:
		c.Op = foldermsg.Remove
		delete(m.files, name)
		return c, "rm -d " + name
	case choice <= 2 && m.files[other] != f && hasParent(other) && (!isDir || m.files[other] == nil):
		c.Op, c.To = foldermsg.Rename, m.target(other)
		for _, below := range []string{"", "/a", "/b"} {
			m.files[other+below] = m.files[name+below]
			delete(m.files, name+below)
		}
		return c, "mv -T " + name + " " + other
	case !isDir && choice == 3:
		c.Op, f.size = foldermsg.Truncate, 0
		return c, ": >" + name
	case !isDir && choice == 4 && hasParent(other) && m.files[other] == nil:
		c.Op, c.To, m.files[other] = foldermsg.Link, m.target(other), f
		return c, "ln " + name + " " + other
	case !isDir && choice == 5:
		c.Op, c.Size = foldermsg.Truncate, m.Int64N(10)
		f.size = c.Size
		return c, fmt.Sprint("truncate -s ", c.Size, " ", name)
	case !isDir && choice == 6:
		c.Op, c.Data = foldermsg.Write, fmt.Appendln(nil, m.drawn)
		f.size = max(f.size, int64(len(c.Data)))
		return c, fmt.Sprint("echo ", m.drawn, " 1<>", name)
	case !isDir:
		c.Op, c.Offset, c.Data = foldermsg.Append, f.size, fmt.Appendln(nil, m.drawn%3)
		f.size += int64(len(c.Data))
		return c, fmt.Sprint("echo ", m.drawn%3, " >>", name)
	}
	return nil, ""
}

// Any number of the changes have reached the disk, any number of those were synced, and the rest may have lost their bytes.
func TestRandomChangesAreMadeOnceThroughAReboot(t *testing.T) { rebootAmidRandomChanges(t, false) }

// The same, but the chip has not heard of the last sync, and the ledger has its record.
func TestRandomChangesAreMadeOnceThoughTheChipMissedASync(t *testing.T) {
	rebootAmidRandomChanges(t, true)
}

func rebootAmidRandomChanges(t *testing.T, missesSync bool) {
	const length, describe = 40, "find . | sort; grep -ra '' . | sort"
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g, m := serving(t, ":"), &model{Rand: rand.New(rand.NewPCG(seed, 0)), files: map[string]*modelFile{}}
			made := m.IntN(length + 1)
			synced := m.IntN(made + 1)
			sent := made + m.IntN(length-made+1) // the others are made while the folder is out of reach
			var story []*foldermsg.Change
			versions := map[foldermsg.Handle]foldermsg.Version{}
			script := "mkdir ../linux; cd ../linux\n"
			for len(story) < length {
				c, command := m.draw()
				if c == nil {
					continue
				}
				c.File.Seen.Version, c.To.Seen.Version = versions[c.File.Handle], versions[c.To.Handle]
				story, script = append(story, c), script+command+"\n"
				c.Number = uint64(len(story))
				if len(story) <= made {
					r := g.change(c)
					versions[c.File.Handle], versions[c.To.Handle] = r.File.Version, r.To.Version
				}
				if len(story) == synced && missesSync {
					g.syncThrough(t, c.Number)
				}
				if len(story) <= sent {
					c.MadeAt, g.number = time.Now().UnixNano(), c.Number
				}
				if len(story) == made && seed%2 == 0 {
					for name, f := range m.files {
						if f != nil && f.size > 0 && f.create.Number > uint64(synced) {
							g.check(os.WriteFile(g.dir+"/"+name, make([]byte, f.size), 0))
						}
					}
					heardJustNow(story...)
				}
			}
			if missesSync {
				expect(t, "the problems", g.replayWithLedger(uint64(synced), story[m.IntN(synced+1):]), "")
			} else {
				expect(t, "the problems", g.replay(story[synced:]), "")
			}
			expect(t, "the folder", g.host(describe), g.host(script+describe))
			if t.Failed() {
				t.Logf("%d were made, and %d synced, of:\n%s", made, synced, script)
			}
		})
	}
}

// Nothing shows on the disk that any of the changes was made, but the ledger has the first, which is therefore not made again.
func TestAReplayBeginsAfterWhatTheLedgerHasSynced(t *testing.T) {
	g, m := serving(t, ":"), &model{files: map[string]*modelFile{}}
	create := &foldermsg.Change{Op: foldermsg.Create, File: foldermsg.Target{Path: "d", Handle: 1}, Mode: unix.S_IFDIR | 0o755}
	m.files["d"] = &modelFile{create: create}
	g.succeed(create)
	g.syncThrough(t, create.Number)
	rename := &foldermsg.Change{Op: foldermsg.Rename, File: m.target("d"), To: m.target("e"), Mode: create.Mode}
	m.files["e"] = m.files["d"]
	remove := &foldermsg.Change{Op: foldermsg.Remove, File: m.target("e"), Mode: create.Mode}
	g.succeed(rename, remove)
	expect(t, "the problems", g.replayWithLedger(create.Number, []*foldermsg.Change{create, rename, remove}), "")
	expect(t, "the files", g.host("ls"), "")
}

// A server is lost before it has opened its ledger. It can have made the last change only if that was another ledger.
func TestATermThatTheLedgerLacksIsInDoubtOnlyIfItHadAnother(t *testing.T) {
	for same, inDoubt := range []bool{true, false} {
		t.Run(strconv.Itoa(same), func(t *testing.T) {
			g := serving(t, "echo old >f")
			file := g.target("f")
			made, sent := writing(foldermsg.Write, file, 0, "one"), writing(foldermsg.Write, file, 0, "two")
			g.succeed(made)
			g.number++
			sent.Number, sent.File.Follows = g.number, true
			g.term, g.sameLedgers = g.term+1, uint64(same)
			problems := g.resend([]*foldermsg.Change{made, sent})
			expect(t, "whether there is something to say", problems+g.notes != "", inDoubt)
			expect(t, "the file", g.host("cat f"), "two\n")
		})
	}
}

func TestFilesKeepTheirIDsIfARebootRenumbersTheirDisk(t *testing.T) {
	g := serving(t, "echo old >file")
	file := g.target("file")
	g.share.Close()
	g.known = g.share.Folder
	g.known.Top.Device++
	file.Seen.ID.Device++
	file.Dir = foldermsg.FileID{}

	result := g.serve().change(writing(foldermsg.Write, file, 0, "new"))
	expect(t, "the problem", result.Problem, "")
	expect(t, "the file's id", result.File.ID, file.Seen.ID)
	expect(t, "the host's file", strings.TrimSpace(g.host("cat *")), "new")
}

// The host edits a file just after a job has changed it, and then loses power.
func TestAReplayKeepsTheHostsLastEdit(t *testing.T) {
	const both = "f:job f.rookery-host:HOST"
	for name, c := range map[string]struct {
		ops        []foldermsg.Op
		offset     int64
		edit, want string
	}{
		"a write":              {[]foldermsg.Op{foldermsg.Write}, 0, "echo HOST >f", both},
		"the same length":      {[]foldermsg.Op{foldermsg.Write}, 0, "echo HST 1<>f", "f:job f.rookery-host:HST"},
		"an old time":          {[]foldermsg.Op{foldermsg.Write}, 0, "echo HST >f; touch -d @1 f", "f:job f.rookery-host:HST"},
		"emptied and written":  {[]foldermsg.Op{foldermsg.Truncate, foldermsg.Write}, 0, "echo HOST >f", both},
		"emptied and appended": {[]foldermsg.Op{foldermsg.Truncate, foldermsg.Append}, 0, "echo HOST >f", both},
		"made and written":     {[]foldermsg.Op{foldermsg.Create, foldermsg.Write}, 0, "echo HOST >f", both},
		"made and appended":    {[]foldermsg.Op{foldermsg.Create, foldermsg.Append}, 0, "echo HOST >f", both},
		"both append":          {[]foldermsg.Op{foldermsg.Append}, 4, "echo HOST >>f", "f:old f:job f:HOST"},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo old >f")
			file := g.target("f")
			var story []*foldermsg.Change
			for _, op := range c.ops {
				change := writing(op, file, c.offset, "job\n")
				if op == foldermsg.Create {
					g.host("rm f")
					change = g.creating("f", unix.S_IFREG|0o644)
				}
				story, file = append(story, g.made(change)), following(change)
			}
			g.host(c.edit)
			expect(t, "a conflict", strings.Contains(g.replay(story), KeptSuffix), strings.Contains(c.want, KeptSuffix))
			g.wantFiles(c.want)
		})
	}
}

// made has a change made, and returns it as the chip would send it again.
func (g *gateway) made(c *foldermsg.Change) *foldermsg.Change {
	g.succeed(c)
	c.MadeAt = time.Now().UnixNano()
	return c
}

// heardJustNow follows a script that plays a loss of power. That moves ctimes, and a real one leaves none later than the last change.
func heardJustNow(changes ...*foldermsg.Change) {
	for _, c := range changes {
		c.MadeAt = time.Now().UnixNano()
	}
}

func TestOldBytesThatARebootBringsBackAreNoConflict(t *testing.T) {
	for name, c := range map[string]struct {
		fetched bool
		damage  string
	}{
		"the old time":                {false, "echo old >f; touch -d @3 f"},
		"the job's time":              {false, "echo jld >f; touch -d @7 f"},
		"the time of the call itself": {true, `printf 'j\0d\n' >f`},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo old >f; touch -d @3 f")
			file := g.target("f")
			if c.fetched {
				file.Content = g.fetch("f").Stat.Content
			}
			write := g.made(writing(foldermsg.Write, file, 0, "job\nmore\n"))
			g.host(c.damage)
			heardJustNow(write)
			expect(t, "the problems", g.replay([]*foldermsg.Change{write}), "")
			g.wantFiles("f:job f:more")
		})
	}
}

// The disk has the first of two writes, still dated by the call itself. The chip never fetched the old bytes.
func TestATimeThatALaterWriteHasMetIsNoConflict(t *testing.T) {
	g := serving(t, "echo 123456 >f")
	first := g.made(writing(foldermsg.Write, g.target("f"), 0, "ab"))
	second := g.made(writing(foldermsg.Write, following(first), 2, "cd"))
	g.host("echo ab3456 >f")
	second.Mtime = time.Now().Add(time.Second).UnixNano()
	second.MadeAt = second.Mtime
	expect(t, "the problems", g.replay([]*foldermsg.Change{first, second}), "")
	g.wantFiles("f:abcd56")
}

func TestAReplayFindsAFileUnderALinkThatNoChangeNames(t *testing.T) {
	g := serving(t, "echo old >f; mkdir d; ln f d/link")
	write := g.made(writing(foldermsg.Append, g.target("f"), 4, "job\n"))
	remove := g.made(g.removing("f"))
	g.host("truncate -s 4 d/link; truncate -s 8 d/link")
	heardJustNow(write, remove)
	expect(t, "the problems", g.replay([]*foldermsg.Change{write, remove}), "")
	expect(t, "the files", g.host("ls; cat d/*"), "d\nold\njob\n")
}

func TestASearchFindsALinkThatMovesIntoADirectoryWhichItHasRead(t *testing.T) {
	g := newGateway(t, "mkdir -p read/deep ../unread; echo old >read/link")
	top, err := systems{}.open(unix.AT_FDCWD, g.dir)
	g.check(err)
	defer top.close()
	idle := &server{top: top, systems: systems{}, guard: newGuard(markedFolders{})}
	id, sought := g.target("read/link").Seen.ID, new(replayedFile)
	g.host("mv read/link ../unread")
	search := idle.newLinkSearch(map[foldermsg.FileID]*replayedFile{id: sought})
	g.check(search.pass())
	g.host("mv ../unread read/deep")
	g.check(search.finish(t.Context()))
	expect(t, "where it is found", sought.path, "read/deep/unread/link")
}

func TestOnlyAFileThatHadAnotherLinkIsSought(t *testing.T) {
	g := serving(t, "echo old >alone; echo old >linked; ln linked other; echo old >replaced; echo new >new")
	history := nameHistory{replay: &replay{files: map[foldermsg.Handle]*replayedFile{}}, above: map[string]bool{}, moves: map[string][]move{}}
	linked := g.target("linked").Seen.ID
	for _, name := range []string{"alone", "linked", "replaced"} {
		history.add(*g.made(writing(foldermsg.Append, g.target(name), 4, "job\n")))
		c := g.removing(name)
		if name == "replaced" {
			c = g.naming(foldermsg.Rename, "new", name)
		}
		c.TookLast = g.change(c).TookLast
		history.add(*c)
	}
	history.reached = g.number
	if sought := history.unlinkedFiles(); len(sought) > 1 || sought[linked] == nil && linked.Birth != 0 {
		t.Errorf("these are sought: %v", sought)
	}
}

func TestAReplayWaitsForAllItsChanges(t *testing.T) {
	g := serving(t, "")
	create := g.creating("tmp", unix.S_IFREG|0o644)
	create.File.Seen.ID = g.change(create).File.ID
	rename := g.naming(foldermsg.Rename, "tmp", "done")
	rename.File.Handle = create.File.Handle
	heardJustNow(create, g.made(rename))
	g.share.Close()
	g.host("rm -f " + g.ledgers + "/*")
	g.serve().toServer <- *create
	time.Sleep(6 * time.Second) // the link is cut
	for g.toServer <- *rename; ; {
		if r, is := g.receive().(foldermsg.Result); is && r.Number == rename.Number {
			break
		}
	}
	expect(t, "the files", g.host("ls"), "done\n")
}

// syncThrough also checks what the ledger says of that, which replayWithLedger then overwrites.
func (g *gateway) syncThrough(t *testing.T, change uint64) {
	ask[foldermsg.Synced](g, foldermsg.Sync{Through: change})
	expect(t, "the ledger's last sync", g.host(`grep -ho '"Synced":[0-9]*' `+g.ledgers+"/*.log | tail -n 1"), fmt.Sprintf("\"Synced\":%d\n", change))
}
