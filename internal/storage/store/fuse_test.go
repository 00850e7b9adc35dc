package store

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// The output gets its name as a client gives it there. Linux is told to believe for an hour what it has been told of a file.
func TestAnOutputIsDatedBeforeAnEditOnBindfs(t *testing.T) {
	f := newFolder(t)
	if os.Geteuid() != 0 || exec.Command("bindfs", "-o", "attr_timeout=3600", t.TempDir(), f.dir).Run() != nil {
		t.Skip("it takes root, and bindfs")
	}
	defer func() { check(t, unix.Unmount(f.dir, unix.MNT_DETACH)) }()
	f.write("a.c", "one", 0)
	job := f.begin("a.c now")
	f.write("a.c", "three", 0)
	time.Sleep(50 * time.Millisecond) // so that each step has a later time
	f.write("staged", "out", 0)
	check(t, os.Link(f.dir+"/staged", f.dir+"/a.o"))
	time.Sleep(50 * time.Millisecond)
	mtime := func(name string) int64 { return must(os.Stat(f.dir + "/" + name)).ModTime().UnixNano() }
	outputs := []Output{{Path: "a.o", Type: image.Regular, Size: 3, Host: mtime("a.o"), Shown: mtime("a.o")}}
	visit := Visit{Place{f.dir, "/job"}, must(f.store.Disk().OpenTree(job.Taken)), must(f.store.Disk().OpenTree(job.Shown)), outputs}
	check(t, errors.Join(os.Remove(f.dir+"/staged"), f.store.NoteJob(Job{Visits: []Visit{visit}, Began: f.taken.UnixNano(), Ended: time.Now().UnixNano()})))
	if mtime("a.o") >= mtime("a.c") {
		t.Error("the host's make would take a.o for up to date")
	}
}
