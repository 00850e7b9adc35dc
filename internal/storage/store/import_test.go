package store

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// A lease holds the import as it reads the index back. Meanwhile a file goes, as a damaged one does that another process puts aside.
func TestAnImportTakesInAgainWhatGoesMeanwhile(t *testing.T) {
	s, dir, file := must(Open(t.TempDir())), t.TempDir(), image.Sum([]byte("text"))
	check(t, os.WriteFile(dir+"/file", []byte("text"), 0o600))
	index := must(os.Open(s.object(must(s.ImportImage(dir)))))
	defer index.Close()
	if _, err := unix.FcntlInt(index.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("the file system gives no leases:", err)
	}
	done := make(chan error, 1)
	go func() {
		_, err := s.ImportImage(dir)
		done <- err
	}()
	for len(done) == 0 && must(unix.FcntlInt(index.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
		time.Sleep(time.Millisecond)
	}
	check(t, os.Remove(s.object(file)))
	must(unix.FcntlInt(index.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	if check(t, <-done); !s.Has(file) {
		t.Error("the image lacks its file")
	}
}

func TestAnImportDoesNotRelyOnAFileThatItCannotRead(t *testing.T) {
	s, dir := must(Open(t.TempDir())), t.TempDir()
	check(t, os.WriteFile(dir+"/file", []byte("text"), 0o600))
	file := s.object(must(s.Put([]byte("text"))))
	obstruct(t, file)
	if _, err := s.ImportImage(dir); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the import of a folder has ended with %v", err)
	}
	importText(t, s, "text")
	if got, err := os.ReadFile(file); string(got) != "text" {
		t.Errorf("the import of an archive has left %q: %v", got, err)
	}
}

// Prune may take the draft of the stamps at any moment. The write fails in the same way without their folder.
func TestAFolderIsTakenInThoughItsStampsAreRemoved(t *testing.T) {
	s, dir := must(Open(t.TempDir())), t.TempDir()
	check(t, errors.Join(os.WriteFile(dir+"/file", []byte("text"), 0o600), os.Remove(s.path("folders"))))
	if _, err := s.ImportImage(dir); err != nil || !s.Has(image.Sum([]byte("text"))) {
		t.Errorf("the file has not been taken in: %v", err)
	}
}
