package store

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// The swap comes after the scan, when the first files have been read.
func TestADirectoryThatIsSwappedWhileItIsTakenInIsNotRemembered(t *testing.T) {
	for _, other := range []string{"other", "link"} {
		root, s := t.TempDir(), must(Open(t.TempDir()))
		for dir, word := range map[string]string{"p/a": "mine", "other": "theirs"} {
			check(t, os.MkdirAll(root+"/"+dir, 0o700))
			for i := range 1000 {
				check(t, os.WriteFile(fmt.Sprint(root, "/", dir, "/", i), fmt.Append(nil, word, i), 0o600))
			}
		}
		check(t, os.Symlink(root+"/other", root+"/link"))
		swap := func() {
			check(t, unix.Renameat2(unix.AT_FDCWD, root+"/p/a", unix.AT_FDCWD, root+"/"+other, unix.RENAME_EXCHANGE))
		}
		awaitSettled(t, root)
		taken := make(chan string, 1)
		go func() {
			seen := ""
			if h, err := s.TakeInImage(root + "/p"); err == nil {
				seen = describe(s, h)
			}
			taken <- seen
		}()
		for len(taken) == 0 && len(must(os.ReadDir(s.Scratch()))) == 0 {
		}
		swap()
		if seen := <-taken; other == "link" && strings.Contains(seen, "theirs") {
			t.Error("files were read through a link")
		}
		swap()
		if wrong := strings.Count(describe(s, must(s.TakeInImage(root+"/p"))), "theirs"); wrong > 0 {
			t.Errorf("after a swap with %s, %d files have the bytes of another", other, wrong)
		}
	}
}

func TestADirectoryMayBeRemovedAsItIsListed(t *testing.T) {
	dir := t.TempDir()
	open := must(os.Open(dir))
	defer open.Close()
	check(t, os.Remove(dir))
	check(t, new(scan).visitChildren(int(open.Fd()), ".", "./d"))
	if new(scan).visitChildren(int(open.Fd()), ".", ".") == nil {
		t.Error("a folder that has gone passes for an empty one")
	}
}
