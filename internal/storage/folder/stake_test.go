package folder

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

func staked(c *foldermsg.Change, stake foldermsg.Stake) *foldermsg.Change {
	c.Stake = stake
	return c
}

func TestANameThatBothHaveWonIsAProblem(t *testing.T) {
	g := serving(t, "echo 1 >taken")
	g.list(".")
	empty, written, taken := g.creating("empty", unix.S_IFREG|0o644), g.creating("written", unix.S_IFREG|0o644), g.removing("taken")
	dir := g.creating("dir", unix.S_IFDIR|0o755)
	g.host(": >empty; echo host >written; rm taken; mkdir dir")
	for _, c := range []*foldermsg.Change{empty, written, taken, dir} {
		if problem := g.change(staked(c, foldermsg.Contested)).Problem; !strings.Contains(problem, c.File.Path) {
			t.Errorf("the problem with %s is %q", c.File.Path, problem)
		}
	}
	g.wantFiles("written.rookery-host:host")
}

func TestAnOpenForAppendsTakesTheHostsFile(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	open := staked(g.creating("log", unix.S_IFREG|0o644), foldermsg.Shared)
	g.host("echo host >log")
	g.succeed(open, writing(foldermsg.Append, following(open), 0, "job\n"))
	g.wantFiles("log:host log:job")
}

func TestAWriteToAFileThatWasTakenOverwritesNothingUnseen(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	open := staked(g.creating("f", unix.S_IFREG|0o644), foldermsg.Shared)
	g.host("echo host >f")
	g.succeed(open)
	if problem := g.change(writing(foldermsg.Write, following(open), 0, "ours\n")).Problem; !strings.Contains(problem, "f.rookery-host") {
		t.Errorf("the problem is %q", problem)
	}
	g.wantFiles("f:ours f.rookery-host:host")
}

func TestALinkOrAMoveThatBothHaveWonIsAProblem(t *testing.T) {
	g := serving(t, "echo 1 | tee a b c x y")
	changes := map[string]*foldermsg.Change{
		"linked was made both": staked(g.naming(foldermsg.Link, "a", "linked"), foldermsg.Contested),
		"b was moved both":     staked(g.naming(foldermsg.Rename, "b", "moved"), foldermsg.Contested),
		"free was made both":   staked(g.naming(foldermsg.Rename, "c", "free"), foldermsg.Vacant),
		"x was moved both":     staked(g.naming(foldermsg.Exchange, "x", "y"), foldermsg.Contested),
	}
	g.host("ln a linked; mv b moved; : >free; mv x z; mv y x; mv z y")
	for want, c := range changes {
		if problem := g.change(c).Problem; !strings.Contains(problem, want) {
			t.Errorf("the problem is %q, want %q", problem, want)
		}
	}
}

// The ledger loses its last records, and the folder is put back, as a server leaves them that dies at that point.
func TestTheMakerOfANameIsKnownWhereverItsServerDies(t *testing.T) {
	for command, mode := range map[string]uint32{"touch": unix.S_IFREG | 0o644, "mkdir": unix.S_IFDIR | 0o755, "mkfifo": unix.S_IFIFO | 0o644} {
		for when, c := range map[string]struct {
			records int
			script  string
			bothWon bool
		}{
			"before the call":                  {1, "rm -r lock", false},
			"before the call, with a rival":    {1, "rm -r lock; " + command + " lock", true},
			"in the call":                      {1, "chmod +t lock", false},
			"in the call, and the host writes": {1, "chmod +t lock; [ ! -f lock ] || echo host >>lock", false},
			"before it takes the mark off":     {2, "chmod +t lock", false},
			"before its result":                {2, ":", false},
		} {
			t.Run(command+" "+when, func(t *testing.T) {
				g := serving(t, ":")
				create := staked(g.creating("lock", mode), foldermsg.Contested)
				again := *create
				g.succeed(create)
				g.keepRecords(c.records)
				g.host(c.script)
				again.Number = create.Number
				r := g.serve().change(&again)
				if r.Note != "" || (r.Problem != "") != c.bothWon {
					t.Errorf("the result is %+v", r)
				}
				st, err := statAt(unix.AT_FDCWD, g.dir+"/lock")
				g.check(err)
				expect(t, "the mode", st.mode, mode)
			})
		}
	}
}

// inMemory is TempDir on a tmpfs.
func inMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "rookery-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// As above. $w is the witness.
func TestTheWinnerOfAnUnlinkOrALinkIsKnownWhereverItsServerDies(t *testing.T) {
	for when, c := range map[string]struct {
		records                int
		script, problem, files string
	}{
		"unlink, before the call":               {1, "ln keep a", "", "keep:1"},
		"unlink, before the call, with a rival": {1, ":", "a was removed both", "keep:1"},
		"unlink, in the call":                   {1, "ln keep $w", "", "keep:1"},
		"unlink, and the host links it again":   {1, "ln keep $w; ln keep a", "", "a:1 keep:1"},
		"unlink, which has met a directory":     {1, "mkdir $w; echo 2 >$w/f", "a could not be removed", "a/f:2 keep:1"},
		"unlink, before the witness goes":       {2, "ln keep $w", "", "keep:1"},
		"unlink, before its result":             {2, ":", "", "keep:1"},
		"link, before its record":               {0, "mv b $w", "", "a:1 b:1 keep:1"},
		"link, before the call":                 {1, "mv b $w", "", "a:1 b:1 keep:1"},
		"link, before the call, with a rival":   {1, "ln a $w", "b was made both", "a:1 b:1 keep:1"},
		"link, in the call":                     {1, ":", "", "a:1 b:1 keep:1"},
		"link, and the host removes it":         {1, "rm b", "", "a:1 keep:1"},
	} {
		t.Run(when, func(t *testing.T) {
			g := newGateway(t, ":")
			g.dir, g.ledgers = inMemory(t), inMemory(t)
			g.host("echo 1 >a; ln a keep")
			change := g.naming(foldermsg.Link, "a", "b")
			if strings.HasPrefix(when, "unlink") {
				change = g.removing("a")
			}
			change.File.Content = g.serve().fetch("a").Stat.Content
			g.succeed(staked(change, foldermsg.Contested))
			g.keepRecordsIn(inMemory(t), c.records)
			witness := fmt.Sprintf("w=%s/%016x.witness; ", g.ledgers, 7)
			g.host(witness + c.script)
			if r := g.serve().change(change); r.Note != "" || (r.Problem == "") != (c.problem == "") || !strings.Contains(r.Problem, c.problem) {
				t.Errorf("the result is %+v", r)
			}
			g.wantFiles(c.files)
			g.host(witness + "test ! -e $w")
		})
	}
}

// keepRecords gives the next server a copy of the ledger, with only so many records after its head.
func (g *gateway) keepRecords(count int) { g.keepRecordsIn(g.TempDir(), count) }

func (g *gateway) keepRecordsIn(kept string, count int) {
	g.host(fmt.Sprintf("cp %s/* %s; sed -i %dq %[2]s/*.log", g.ledgers, kept, count+1))
	g.ledgers = kept
}

func TestAMarkThatOutlastsALossOfPowerIsTakenOff(t *testing.T) {
	g := serving(t, ":")
	create := staked(g.creating("d", unix.S_IFDIR|0o755), foldermsg.Contested)
	g.succeed(create)
	g.host("chmod +t d")
	create.MadeAt = time.Now().UnixNano()
	expect(t, "the problems", g.replay([]*foldermsg.Change{create}), "")
	expect(t, "the mode", g.host("stat -c %a d"), "755\n")
}

// The job has waited for the next server, so its call can still fail.
func TestAnAwaitedChangeThatALostServerHadBegunHasOneWinner(t *testing.T) {
	for script, want := range map[string]abi.Errno{"rm lock": 0, "chmod +t lock": 0, "rm lock; touch lock": abi.ESTALE} {
		t.Run(script, func(t *testing.T) {
			g := serving(t, ":")
			create := staked(g.creating("lock", unix.S_IFREG|0o644), foldermsg.Contested)
			create.Awaited = true
			again := *create
			g.succeed(create)
			g.keepRecords(1)
			g.host(script)
			again.Number = create.Number
			if r := g.serve().change(&again); r.Errno != want || r.Problem+r.Note != "" {
				t.Errorf("the result is %+v", r)
			}
			expect(t, "the file", g.host("stat -c %a lock"), "644\n")
		})
	}
}
