package folder

import (
	"math"
	"strings"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

// sharedInPlace returns a change that the job has made among the host's bytes. The file is then "j..h..".
func sharedInPlace(t *testing.T) (*gateway, *foldermsg.Change) {
	g := serving(t, "printf ...... >a")
	first := writing(foldermsg.Write, g.fetched("a"), 0, "j")
	g.hostWrites("3", "h")
	g.succeed(first)
	return g, first
}

func (g *gateway) hostWrites(offset, text string) {
	g.host("printf " + text + " | dd of=a bs=1 conv=notrunc seek=" + offset)
}

func TestWritesToDifferentBytesAreMergedByOneServerAfterAnother(t *testing.T) {
	g, first := sharedInPlace(t)
	g.succeed(writing(foldermsg.Write, following(first), 1, "k"))
	g.hostWrites("4", "i")
	g.serve().succeed(writing(foldermsg.Write, following(first), 0, "JK"), &foldermsg.Change{Op: foldermsg.SetAttributes, File: following(first), Sets: foldermsg.SetsMode, Mode: 0o600})
	g.serve().serve().succeed(storing(following(first), "JL...M"))
	g.wantFiles("a:JL.hiM")
	expect(t, "a write to the host's byte conflicts", g.serve().change(writing(foldermsg.Write, following(first), 4, "j")).Problem != "", true)
	expect(t, "the host's version", g.host("cat a"+KeptSuffix), "JL.hiM")
}

// Each story leaves a byte of the host's that is as in the last view that was recorded, and that the chip has not seen.
func TestNoServerTrustsAViewThatMayBeOutOfDate(t *testing.T) {
	for name, story := range map[string]func(*gateway, foldermsg.Target){
		"the chip has taken other bytes": func(g *gateway, file foldermsg.Target) {
			file.Overtaken = true
			g.succeed(&foldermsg.Change{Op: foldermsg.SetAttributes, File: file, Sets: foldermsg.SetsMode, Mode: 0o600})
		},
		"a change that failed has said so": func(g *gateway, file foldermsg.Target) {
			file.Overtaken = true
			g.change(&foldermsg.Change{Op: foldermsg.Link, Awaited: true, File: file, To: foldermsg.Target{Path: "missing/b"}})
		},
		"the view has grown too large": func(g *gateway, file foldermsg.Target) {
			g.share.server.ledger.muchRoom = math.MaxUint64
			g.succeed(writing(foldermsg.Write, file, 6, string(make([]byte, smallView))), writing(foldermsg.Write, file, 0, "x"))
			g.hostWrites("0", "j")
		},
		"a server with other ledgers has come between": func(g *gateway, file foldermsg.Target) {
			ledgers := g.ledgers
			g.ledgers = g.TempDir()
			g.serve().succeed(writing(foldermsg.Write, file, 6, "x"))
			g.ledgers = ledgers
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, first := sharedInPlace(t)
			story(g, following(first))
			expect(t, "a conflict", g.serve().change(writing(foldermsg.Write, following(first), 0, "J")).Problem != "", true)
			expect(t, "the host's version", g.host("head -c 6 a"+KeptSuffix), "j..h..")
		})
	}
}

func TestAMergedWriteInDoubtIsNotMadeTwiceInSilence(t *testing.T) {
	for host, conflicts := range map[string]bool{"J": false, "j": true} {
		t.Run(host, func(t *testing.T) {
			g, first := sharedInPlace(t)
			second := storing(following(first), "J.....")
			g.succeed(second)
			g.keepRecords(3)
			g.hostWrites("0", host)
			expect(t, "a conflict", g.serve().change(second).Problem != "", conflicts)
		})
	}
}

func TestALargeViewOutlastsItsServer(t *testing.T) {
	g, first := sharedInPlace(t)
	g.share.server.ledger.muchRoom = 0
	for i := range int64(3) {
		g.succeed(writing(foldermsg.Write, following(first), 6+i<<20, strings.Repeat("x", 1<<20)))
	}
	g.hostWrites("4", "i")
	g.serve().succeed(writing(foldermsg.Write, following(first), 6, "J"))
	expect(t, "the folder", g.host("ls; head -c 8 a"), "a\nj..hi.Jx")
}

// With no view, each write of the job's is a conflict.
func TestOneVersionOfTheHostsIsKeptOnce(t *testing.T) {
	g, first := sharedInPlace(t)
	g.keepOpen("a")
	g.hostWrites("4", "i")
	file := following(first)
	file.Overtaken = true
	for _, text := range []string{"1", "2", "3"} {
		expect(t, "a conflict", g.change(writing(foldermsg.Write, file, 0, text)).Problem != "", true)
	}
	g.wantFiles("a:3..hi. a" + KeptSuffix + ":j..hi.")
	g.hostWrites("0", "h")
	g.change(writing(foldermsg.Write, file, 0, "4"))
	expect(t, "the next version", g.host("cat a"+KeptSuffix+"-2"), "h..hi.")
}
