package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
)

// makeRoot gives the job a root of its own, if it needs one: the image, with a directory at each mount point.
func (s *session) makeRoot(tree *image.Tree) (err error) {
	if len(s.start.Mounts) == 0 && !s.start.WritableRoot {
		return nil
	}
	b := image.BuilderOf(tree, image.Root)
	points := fs.FixedMountPoints
	if s.start.Carried != (image.Hash{}) {
		points = append(slices.Clip(points), "host")
	}
	for _, point := range points {
		if e, _ := b.Get(point); e.Mode.Type() != image.Dir {
			err = cmp.Or(err, b.Add(point, image.Entry{Mode: image.Dir | 0o755}))
		}
	}
	for _, m := range s.start.Mounts {
		b.MakeDirectories(m.Guest) // where it cannot, the kernel says why
	}
	if err == nil {
		s.start.Root, err = s.chip.Store.PutTree(b)
	}
	return err
}

// mountHome gives the job a /root of its own, if the chip's shared one would hide something of the image's.
// It comes before the job's other mounts, which may cover it.
func (s *session) mountHome(tree *image.Tree) error {
	const home = "/root"
	dir, exists := tree.Find(home)
	if !exists || s.start.WritableRoot || !holdsFiles(tree, dir) {
		return nil
	}
	h, err := s.chip.Store.PutTree(image.BuilderOf(tree, dir))
	s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: home, Folder: h})
	return err
}

// holdsFiles overlooks the two that Debian gives every root user.
func holdsFiles(tree *image.Tree, dir image.Node) bool {
	first, count := tree.Children(dir)
	for n := first; n < first+image.Node(count); n++ {
		if tree.Mode(n).Type() == image.Dir {
			if holdsFiles(tree, n) {
				return true
			}
		} else if name := tree.Name(n); name != ".bashrc" && name != ".profile" {
			return true
		}
	}
	return false
}

// saveImage keeps the chip's image, with what the job changed in its root, under the name that was asked for.
func (s *session) saveImage(ctx context.Context) error {
	if s.result.Status != 0 {
		s.note("the image %s was not saved, since the job's status is %d", s.start.SaveImage, s.result.Status)
		return nil
	}
	var edits []store.Edit
	if st := s.folders[message.RootLayer].staging; st != nil {
		if err := st.closeFile(); err != nil {
			return err
		}
		for i, c := range st.changes {
			entry := image.Entry{Mode: c.Mode, Mtime: c.Mtime, Target: c.Target, UID: c.UID, GID: c.GID, Xattrs: c.Xattrs}
			edits = append(edits, store.Edit{Path: c.Path, Entry: entry, File: st.path(i)})
		}
	}
	if err := s.chip.BringImage(ctx); err != nil {
		return fmt.Errorf("fetching the chip's image: %w", err)
	}
	h, err := s.chip.Store.Derive(s.chip.Image, edits)
	if err != nil {
		return err
	}
	return s.chip.Store.SetName(s.start.SaveImage, h)
}
