package fs

import (
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

func TestMountsNeedNoImage(t *testing.T) {
	for _, inImage := range [][]string{nil, {"tmp/hidden", "var/tmp/hidden", "dev"}} {
		c := newChip(t, 3, inImage, nil)
		if got, want := c.list(1, "/"), []string{"dev", "job", "root", "tmp", "var"}; !slices.Equal(got, want) {
			t.Errorf("/ has %q, want %q", got, want)
		}
		for _, path := range []string{"/tmp", "/var/tmp", "/dev/shm", "/root", "/job"} {
			c.must(1, c.path(path+"/d").mkdir())
			dir, namer := c.directory(path+"/d/../../../.."+path+"/d"), new(Namer)
			if got := c.must(2, func(t *node.Task, _ *node.Ask) (any, error) { return namer.Step(t, dir) }); got != path+"/d" {
				t.Errorf("%s/d calls itself %s", path, got)
			}
			if got := c.list(2, path); !slices.Equal(got, []string{"d"}) {
				t.Errorf("%s has %q", path, got)
			}
		}
		for want, a := range map[error]action{
			abi.EROFS: c.path("/var/x").mkdir(), abi.EXDEV: c.path("/tmp/d").renaming(c.path("/job/e"), 0),
		} {
			if _, err := c.try(0, a); err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
}

// Files of the image, and files that are made on kernel 0, are both numbered from one up.
func TestImageFileIsNotTakenForAGrantedOne(t *testing.T) {
	inImage := numbered("lib/%d", 200)
	c := newChip(t, 2, inImage, nil)
	for _, path := range numbered("%d.o", 20) {
		c.must(0, c.path(path).writing(0, "object"))
		c.must(1, c.path(path).reading())
	}
	for _, path := range inImage {
		if got := c.must(1, c.path("/"+path).reading()); got != path {
			t.Fatalf("/%s reads as %q", path, got)
		}
	}
}
