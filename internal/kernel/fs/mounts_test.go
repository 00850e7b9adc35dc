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

// withTable gives the job a root of its own, a read-only folder at /opt/fixed, and one that it can write at /job/a/b.
func withTable(t *testing.T, writable bool) *chip {
	c := newChip(t, 3, nil, nil)
	root := []string{"usr/lib/a", "opt/fixed/hidden"}
	for _, point := range FixedMountPoints {
		root = append(root, point+"/hidden")
	}
	c.job = MountRoot(c.Nodes[0], c.job, c.tree(root), "var", writable)
	for _, at := range []string{"/opt/fixed", "/job/a/b"} {
		m, contents := new(Mounting), Contents{Base: c.tree([]string{"d/f"}), Writable: at == "/job/a/b"}
		c.must(0, func(t *node.Task, _ *node.Ask) (any, error) {
			return nil, m.Step(t, c.job, at, func() Volume { return NewVolume(t.Node, contents) })
		})
	}
	return c
}

func TestATableOfMounts(t *testing.T) {
	for _, writable := range []bool{false, true} {
		c := withTable(t, writable)
		if !writable {
			c.costs(0, "reading the image", 1, c.path("/usr/lib/a").reading())
			c.costs(0, "reading a read-only mount", 2, c.path("/opt/fixed/d/f").reading())
		}
		for _, want := range []string{"/", "/tmp", "/var/tmp", "/dev/shm", "/root", "/opt/fixed/d", "/job/a/b/d"} {
			dir, namer := c.directory(want+"/../../../../.."+want), &Namer{Root: c.job.Root, Mounts: c.job.Mounts}
			if got := c.must(2, func(t *node.Task, _ *node.Ask) (any, error) { return namer.Step(t, dir) }); got != want || namer.Unreachable() {
				t.Errorf("%s calls itself %s", want, got)
			}
		}
		if _, err := c.try(1, c.path("/tmp/../usr/lib/b").creating()); writable && err != nil || !writable && err != abi.EROFS {
			t.Errorf("a new file in the root gave %v", err)
		}
		for want, a := range map[error]action{
			abi.EROFS: c.path("/opt/fixed/x").mkdir(), abi.EBUSY: c.path("a/b").removing(true), abi.EEXIST: c.path("a/b").mkdir(),
			abi.EXDEV: c.path("a/b/d/f").renaming(c.path("f"), 0), abi.ENOENT: c.path("/opt/fixed/hidden").reading(),
		} {
			if _, err := c.try(2, a); err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		for want, a := range map[error]action{
			nil: c.path("a/b").renaming(c.path("a/b"), 0), abi.EBUSY: c.path("a/b").renaming(c.path("free"), 0),
			abi.ENOENT: c.path("missing").renaming(c.path("a/b"), 0), abi.EEXIST: c.path("a/b").renaming(c.path("a"), abi.RENAME_NOREPLACE),
		} {
			if _, err := c.try(2, a); err != want {
				t.Errorf("a rename of a mount point gave %v, want %v", err, want)
			}
		}
		c.must(1, c.path("a/file").creating())
		for _, names := range [][2]string{{"a/file/", "a/b"}, {"a/file", "a/b/"}} {
			if _, err := c.try(2, c.path(names[0]).renaming(c.path(names[1]), 0)); err != abi.ENOTDIR {
				t.Errorf("a rename of %s to %s gave %v, want ENOTDIR", names[0], names[1], err)
			}
		}
		if _, err := c.try(2, c.path("a/b").renaming(c.path("a/file/"), abi.RENAME_EXCHANGE)); err != abi.ENOTDIR {
			t.Errorf("an exchange of a mount point with a file gave %v, want ENOTDIR", err)
		}
		c.must(1, c.path("a").renaming(c.path("moved"), 0))
		c.must(2, c.path("moved/b/d/new").writing(0, "text"))
		c.checkReleased()
	}
}
