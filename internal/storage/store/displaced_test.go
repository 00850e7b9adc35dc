package store

import (
	"errors"
	"os"
	"testing"
)

func TestAnOldFileIsNotTakenForWrittenBecauseOfItsName(t *testing.T) {
	const latin = "/caf\xe9"
	dir := t.TempDir()
	s, err := Open(t.TempDir() + "/store")
	if err := errors.Join(err, os.Mkdir(dir+latin, 0o700), os.WriteFile(dir+latin+"/a", []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	taken, err := s.TakeInImage(dir)
	if err != nil {
		t.Fatal(err)
	}
	job := s.path("displaced", "folder", "1")
	check(t, errors.Join(os.MkdirAll(job+"/files", 0o700), os.Symlink(taken.String(), job+"/tree"), os.Rename(dir+latin, job+"/files"+latin)))
	check(t, s.checkDisplaced())
	check(t, os.WriteFile(job+"/files"+latin+"/a", []byte("new"), 0o600))
	if s.checkDisplaced() == nil {
		t.Error("a late write would be pruned")
	}
}
