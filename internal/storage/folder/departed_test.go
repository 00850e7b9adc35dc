package folder

import (
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// hold returns why the server does not hold a file, or 0.
func (g *gateway) hold(target foldermsg.Target) abi.Errno {
	g.Helper()
	for _, unheld := range ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Open: []foldermsg.Target{target}}).Unheld {
		return unheld.Errno
	}
	return 0
}

func (g *gateway) locate(m foldermsg.Locate) foldermsg.Located {
	g.Helper()
	m.Question = 1
	return ask[foldermsg.Located](g, m)
}

// The open then starts again, so no guest has a file that the server cannot reach.
func TestAHoldThatComesAfterTheFileHasLeftIsRefused(t *testing.T) {
	for _, script := range []string{"rm a", "mv a d", "mv a ..", "echo 2 >b; mv b a; echo 3 >>a", "mv a a~; echo 2 >a; rm a~"} {
		t.Run(script, func(t *testing.T) {
			g := serving(t, "mkdir d; echo 1 >a")
			g.list(".")
			target := g.target("a")
			g.host("ln a ../other; " + script)                    // so that no new file gets its number
			if refusal := g.hold(target); refusal != abi.ESTALE { // or else it has seen the new link, and kept that version
				expect(t, "the refusal", refusal, 0)
				expect(t, "the file that is held", g.locate(foldermsg.Locate{File: target.Handle}).Stat.ID, target.Seen.ID)
			}
		})
	}
}

func TestAFileThatAnOpenMakesIsHeldFromTheStart(t *testing.T) {
	g := serving(t, "mkdir d")
	first := g.creating("a", unix.S_IFREG|0o644)
	first.Awaited = true
	g.succeed(first)
	g.host("mv a d")
	for i := range descriptorShare() { // more than it keeps for being lately written
		g.succeed(g.creating("d/"+strconv.Itoa(i), unix.S_IFREG|0o644))
	}
	expect(t, "its path", g.locate(foldermsg.Locate{File: first.File.Handle}).Path, "d/a")
}

func TestOnlyWhatIsHeldOrWatchedIsLocated(t *testing.T) {
	g := serving(t, "mkdir -p d/e; echo 1 >a; echo 2 >b; echo 3 >c")
	watched, removed, other := g.target("a"), g.target("b"), g.target("c")
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Watched: []foldermsg.Target{watched, removed}})
	g.host("mv a c d/e; rm b")
	expect(t, "the path", g.locate(foldermsg.Locate{File: watched.Handle}).Path, "d/e/a")
	found := g.locate(foldermsg.Locate{File: removed.Handle})
	expect(t, "the removed file has no link", found.Errno == 0 && found.Path == "" && found.Stat.Links == 0, true)
	expect(t, "the other's error", g.locate(foldermsg.Locate{File: other.Handle}).Errno, abi.ESTALE)
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Unwatched: []foldermsg.Handle{watched.Handle}})
	expect(t, "the error once it is unwatched", g.locate(foldermsg.Locate{File: watched.Handle}).Errno, abi.ESTALE)
}

func TestBytesForAFileThatNoServerHoldsAreKeptAndNamed(t *testing.T) {
	for name, path := range map[string]string{"by its old name": "a", "with no name": ""} {
		for _, op := range []foldermsg.Op{foldermsg.Write, foldermsg.Append} {
			t.Run(name, func(t *testing.T) {
				g := serving(t, ": >a")
				a := g.target("a")
				g.host("mv a moved; echo host >a")
				a.Path, a.Held = path, true
				result := g.serve().change(writing(op, a, 0, "job\n"))
				expect(t, "the host's files", g.host("grep -r ."), "a:host\n")
				kept := strings.TrimSpace(g.host("grep -rlx job " + g.share.server.refuge))
				expect(t, "the bytes' file is named, and fsync fails", strings.Contains(result.Problem, kept) && result.Refusal != 0, true)
			})
		}
	}
}

// It is not parallel, since it leaves other tests no room.
func TestAllServersOfAProcessShareItsDescriptors(t *testing.T) {
	f, err := systems{}.open(unix.AT_FDCWD, t.TempDir())
	expect(t, "the error", err, nil)
	defer f.close()
	var first, second handles
	defer first.close()
	defer second.close()
	others := int64(descriptorLimit()/2) - descriptorsTaken.Load() - 2*int64(descriptorShare())
	descriptorsTaken.Add(others)
	defer descriptorsTaken.Add(-others)
	next := foldermsg.Handle(descriptorShare())
	for handle := range next + 1 {
		expect(t, "an open that fits", first.hold(handle, f, false), nil)
	}
	for handle := range next {
		expect(t, "one within another folder's own share", second.hold(handle, f, false), nil)
	}
	expect(t, "one beyond that", second.hold(next, f, false), error(unix.ENFILE))
	first.close()
	expect(t, "that one, once there is room", second.hold(next, f, false), nil)
}

// If the chip had to fetch it again, the loss of the server meanwhile would fail the job.
func TestAnAppendToAFileThatTheChipHasRemovedLeavesItKnown(t *testing.T) {
	g := serving(t, "echo 1 >a; sleep 0.05")
	g.list(".")
	target := g.target("a")
	expect(t, "the hold", g.hold(target), 0)
	removal := g.removing("a")
	removal.File = target
	g.succeed(removal)
	target.Path = ""
	result := g.change(&foldermsg.Change{Op: foldermsg.Append, File: target, Offset: 2, Data: []byte("2\n")})
	expect(t, "the size that the chip knows", result.File.Version.Size, 4)
}
