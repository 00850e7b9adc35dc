package folder

import (
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

// fetched is the Target of a file whose bytes the chip has just fetched.
func (g *gateway) fetched(name string) foldermsg.Target {
	t := g.target(name)
	t.Content = g.fetch(name).Stat.Content
	awaitFileClock(t.Seen.Version.Ctime)
	return t
}

// storing is a Write of a whole page, after stores through a mapping.
func storing(t foldermsg.Target, page string) *foldermsg.Change {
	c := writing(foldermsg.Write, t, 0, page)
	c.Stored = true
	return c
}

func TestAWriteIsNeverMadeInPart(t *testing.T) {
	g := serving(t, "printf ...... >a")
	first := writing(foldermsg.Write, g.fetched("a"), 0, "j")
	g.host("printf h | dd of=a bs=1 seek=3 conv=notrunc")
	g.succeed(first)
	expect(t, "a conflict", g.change(writing(foldermsg.Write, following(first), 2, "j..")).Problem != "", true)
	expect(t, "the host's version", g.host("cat a"+KeptSuffix), "j..h..")
}

func TestWritesToDifferentBytesOfAFileAreMerged(t *testing.T) {
	g := serving(t, "printf ...... >a")
	first := storing(g.fetched("a"), "j.....")
	g.host("printf h | dd of=a bs=1 seek=3 conv=notrunc")
	g.succeed(first, storing(following(first), "J....JJ"))
	g.wantFiles("a:J..h.JJ")
	r := g.change(writing(foldermsg.Write, following(first), 3, "j"))
	expect(t, "a write to the same byte conflicts", r.Resend && r.Problem != "", true)
	expect(t, "the host's version", g.host("cat a"+KeptSuffix), "J..h.JJ")
}

func TestAFileThatTheHostHasMappedIsShared(t *testing.T) {
	g := serving(t, "printf ... >a")
	if on := g.share.server.systems[g.share.Folder.Top.Device]; !on.local || on.layered {
		t.Skip("this file system does not tell of mappings")
	}
	mapped := g.mapFile("a")
	mapped[0] = 'a'
	g.list(".")
	first := writing(foldermsg.Write, g.fetched("a"), 2, "j")
	g.succeed(first)
	g.news()
	mapped[0] = 'b'
	g.succeed(storing(following(first), "a.J"))
	expect(t, "the bytes after a whole page is written", string(mapped), "b.J")
	expect(t, "the news", g.news(), "a")

	expect(t, "a conflict is named", g.change(writing(foldermsg.Write, following(first), 0, "J")).Problem != "", true)
	mapped[1] = 'h'
	g.wantFiles("a:JhJ a.rookery-host:b.J")
}
