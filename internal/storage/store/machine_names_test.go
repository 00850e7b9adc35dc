package store

import (
	"testing"

	"rookery/internal/storage/image"
)

func TestAnImageWhoseEtcIsNoDirectoryGetsNoNames(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	file, link := image.Entry{Mode: image.Regular | 0o644}, image.Symlink|0o777
	for name, etc := range map[string]image.Entry{"a file": file, "a loop": {Mode: link, Target: "etc"}, "below a file": {Mode: link, Target: "file/etc"}} {
		_, err := s.Compose(func(d *Draft) error {
			if d.Add("file", file) != nil || d.Add("etc", etc) != nil {
				t.Fatal("cannot make the image")
			}
			err := d.NameMachine()
			if now, _ := d.Get("etc"); now.Mode != etc.Mode {
				t.Errorf("%s has been replaced", name)
			}
			return err
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
