package folder

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestAWrittenFileThatTheHostRemovesGivesUpItsRoom(t *testing.T) {
	g := serving(t, ":")
	create := g.creating("a", unix.S_IFREG|0o644)
	g.succeed(create)
	g.succeed(writing(foldermsg.Write, following(create), 0, "1\n"))
	removed := strings.TrimSpace(g.host("rm a; pwd -P")) + "/a (deleted)"
	isKept := func(fd string) bool {
		file, _ := os.Readlink(fd) // it may have been closed
		return file == removed
	}
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		g.news()
		open, err := filepath.Glob("/proc/self/fd/*")
		if g.check(err); !slices.ContainsFunc(open, isKept) {
			return
		}
	}
	t.Error("the server still has a descriptor of the file")
}

func TestANewJobFindsTheRoomOfARemovedFileFree(t *testing.T) {
	g := serving(t, ":")
	create := g.creating("a", unix.S_IFREG|0o644)
	create.Awaited = true
	g.succeed(create)
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Closed: []foldermsg.Handle{create.File.Handle}})
	g.host("rm a")
	ask[foldermsg.Checked](g, foldermsg.Check{Question: 1, Starts: true})
	expect(t, "the error of a Locate", g.locate(foldermsg.Locate{File: create.File.Handle}).Errno, errnoOf(unix.ESTALE))
}
