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
	taken, err := s.TakeIn(dir)
	if err != nil {
		t.Fatal(err)
	}
	place, err := s.PlaceForDisplaced(dir, taken)
	if err := errors.Join(err, os.Rename(dir+latin, place+latin)); err != nil {
		t.Fatal(err)
	}
	if written, err := s.WrittenLate(dir), s.checkDisplaced(); len(written) > 0 || err != nil {
		t.Errorf("%q count as written, and pruning gives %v", written, err)
	}
}
