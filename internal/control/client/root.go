package client

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A Layout puts a job's mount points where an earlier job had moved its own. Its paths have no slash in front.
type Layout struct {
	// Dirs are directories, whatever the image has there. Each comes after those above it.
	Dirs []string
	// Var is the directory whose "tmp" is the chip's /var/tmp, unless it is empty.
	Var string
}

// image is the job's.
func (s *session) image() image.Hash { return cmp.Or(s.start.Image, s.job.Image, s.chip.Image) }

// secureRoot gives the job a root of its own, if it needs one, and returns when that is safe on the chip.
func (s *session) secureRoot(ctx context.Context, tree *image.Tree) error {
	if s.image() != s.chip.Image {
		s.start.Image = s.image()
	} else if len(s.start.Mounts) == 0 && !s.start.WritableRoot && !isLink(tree, "var") {
		return nil
	}
	inputs := fmt.Appendf(nil, "%s %v %v %v %q", s.chip.Build, s.image(), s.start.WritableRoot, s.start.Carried != image.Hash{}, s.start.JobPath)
	for _, m := range s.start.Mounts {
		inputs = fmt.Appendf(inputs, " %q %v", m.Guest, m.Dir+m.Volume == "")
	}
	if l := s.job.Layout; l != nil {
		inputs = fmt.Appendf(inputs, " %q", *l)
	}
	key := image.Sum(inputs)
	if root, found := s.chip.SecuredRoot(key); found {
		s.start.Root, s.start.Var = root.Tree, root.Var
		return nil
	}
	if err := s.makeRoot(tree); err != nil {
		return err
	}
	if err := s.chip.Files().Secure(ctx, s.start.Root, s.start.Image); err != nil {
		return err
	}
	s.chip.NoteSecuredRoot(key, chip.JobRoot{Tree: s.start.Root, Var: s.start.Var})
	return nil
}

// makeRoot makes the image with a directory at each mount point. All that it depends on must be in secureRoot's key.
func (s *session) makeRoot(tree *image.Tree) (err error) {
	b := image.BuilderOf(tree, image.Root)
	points := slices.Clone(fs.FixedMountPoints)
	if s.start.Carried != (image.Hash{}) {
		points = append(points, "host")
	}
	// A link at /var or /root stays, or it would hide what the image has there, and be cut in a saved image.
	s.start.Var = "var"
	varDir, elsewhere := leadsTo(b, "var")
	if l := s.job.Layout; l != nil {
		if err = putDirectories(b, l.Dirs); l.Var != "" {
			varDir, elsewhere = l.Var, true
		}
	}
	if to := varDir; elsewhere {
		b.MakeDirectories(to)
		points = slices.DeleteFunc(points, func(point string) bool { return point == "var" || point == "var/tmp" })
		if s.start.Var = ""; !isHidden(to) {
			s.start.Var, points = to, append(points, to+"/tmp")
		}
	}
	ownHome := slices.ContainsFunc(s.start.Mounts, func(m message.Mount) bool { return m.Dir+m.Volume == "" && m.Guest != ownTemporary })
	if to, ok := leadsTo(b, "root"); ok && (ownHome || s.start.WritableRoot) {
		b.MakeDirectories(to)
		points = slices.DeleteFunc(points, func(point string) bool { return point == "root" })
	}
	err = cmp.Or(err, putDirectories(b, points))
	if s.start.JobPath != "" {
		err = cmp.Or(err, b.Add("job", image.Entry{Mode: image.Symlink | 0o777, Target: s.start.JobPath}))
	}
	for _, m := range s.start.Mounts {
		b.MakeDirectories(m.Guest) // where it cannot, the kernel says why
	}
	if err == nil {
		s.start.Root, err = s.chip.JobFiles().PutTree(b)
	}
	return err
}

// putDirectories replaces whatever else is at some paths.
func putDirectories(b *image.Builder, paths []string) (err error) {
	for _, dir := range paths {
		if e, _ := b.Get(dir); e.Mode.Type() != image.Dir {
			err = cmp.Or(err, b.Add(dir, image.Entry{Mode: image.Dir | 0o755}))
		}
	}
	return err
}

func inTree(tree *image.Tree, name string) bool {
	_, exists := tree.Find(name)
	return exists
}

func isLink(tree *image.Tree, name string) bool {
	node, exists := tree.Find(name)
	return exists && tree.Mode(node).Type() == image.Symlink
}

// leadsTo follows a link of an image's. It is ok if a directory is there, or could be made.
func leadsTo(b *image.Builder, link string) (to string, ok bool) {
	to, err := b.Resolve(link)
	for above := to; above != "." && above != ""; above = path.Dir(above) {
		if e, exists := b.Get(above); exists && e.Mode.Type() != image.Dir {
			return "", false
		}
	}
	return to, err == nil && to != link
}

// isHidden reports whether a path of an image's is the root, or in one of the chip's own mounts.
func isHidden(name string) bool {
	first, _, _ := strings.Cut(name, "/")
	return slices.Contains([]string{"", "dev", "job", "proc", "sys", "tmp"}, first)
}

// mountHome gives the job a /root of its own, if the chip's shared one would hide something of the image's.
// It comes before the job's other mounts, which may cover it.
func (s *session) mountHome(tree *image.Tree) error {
	home := "root"
	if isLink(tree, home) {
		home, _ = leadsTo(image.BuilderOf(tree, image.Root), home)
	}
	dir, exists := tree.Find(home)
	if !exists || isHidden(home) || s.start.WritableRoot || isPristine(tree, dir) {
		return nil
	} else if s.chip.SharesRoot && s.image() == s.chip.Image && !holdsFiles(tree, dir) {
		return nil
	}
	h, err := s.chip.Files().ForFolders().PutTree(image.BuilderOf(tree, dir))
	s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: "/" + home, Folder: h})
	return err
}

// isPristine reports whether a home has at most the two files that Debian gives every root user, unchanged.
func isPristine(tree *image.Tree, home image.Node) bool {
	first, count := tree.Children(home)
	for n := first; n < first+image.Node(count); n++ {
		name := tree.Name(n)
		isOriginal := func(path string) bool {
			original, exists := tree.Find(path)
			return exists && tree.Mode(n).Type() == image.Regular && tree.Content(original) == tree.Content(n)
		}
		if !isStartUpFile(name) || !isOriginal("usr/share/base-files/dot"+name) && !isOriginal("etc/skel/"+name) {
			return false
		}
	}
	return true
}

func isStartUpFile(name string) bool { return name == ".bashrc" || name == ".profile" }

// holdsFiles overlooks directories and start-up files.
func holdsFiles(tree *image.Tree, dir image.Node) bool {
	first, count := tree.Children(dir)
	for n := first; n < first+image.Node(count); n++ {
		if tree.Mode(n).Type() == image.Dir {
			if holdsFiles(tree, n) {
				return true
			}
		} else if !isStartUpFile(tree.Name(n)) {
			return true
		}
	}
	return false
}

// waysToMounts adds to the image the directories that makeRoot has made above mount points. The job has found
// them there, so it may rely on them, and its mkdir -p has changed nothing.
func (s *session) waysToMounts() (edits []store.Edit, _ error) {
	if len(s.start.Mounts) == 0 {
		return nil, nil
	}
	tree, err := s.disk.OpenTree(s.image())
	if err != nil {
		return nil, err
	}
	b, points := image.BuilderOf(tree, image.Root), []string{"var/tmp"}
	for _, m := range s.start.Mounts { // each comes after those that it is in
		point, err := b.Resolve(m.Guest)
		if err != nil || isHidden(point) || slices.ContainsFunc(points, func(outer string) bool { return strings.HasPrefix(point, outer+"/") }) {
			continue
		}
		points = append(points, point)
		if above := path.Dir(point); !inTree(tree, above) && m.Guest != s.start.JobPath { // an image does not depend on where it was built
			edits = append(edits, store.Edit{Path: above, Entry: image.Entry{Mode: image.Dir | 0o755}})
		}
	}
	return edits, nil
}

// saveImage keeps the chip's image, with what the job changed in its root, under the name that was asked for.
func (s *session) saveImage(ctx context.Context) error {
	if s.result.Status != 0 {
		s.note("the image %s was not saved, since the job's status is %d", s.start.SaveImage, s.result.Status)
		return nil
	}
	if s.start.Terminal == nil && s.input.failure() != nil { // close will make the status 125
		s.note("the image %s was not saved, since the job's input was cut short", s.start.SaveImage)
		return nil
	}
	if err := s.chip.Files().BringImage(ctx, s.image()); err != nil {
		return fmt.Errorf("fetching the chip's image: %w", err)
	}
	edits, err := s.waysToMounts()
	if err != nil {
		return err
	}
	if s.layer != nil {
		if err := s.layer.closeFile(); err != nil {
			return err
		}
		edits = append(edits, s.layer.edits...)
	}
	return SaveImage(s.chip, s.job, s.start.SaveImage, s.image(), edits)
}

// SaveImage keeps what some edits make of a tree of the chip's store, under a name in the job's own store.
func SaveImage(c *chip.Chip, job Job, name string, base image.Hash, edits []store.Edit) error {
	h, err := c.Store.Derive(base, edits)
	if err != nil {
		return err
	}
	own := c.Store
	if job.OwnStore != nil {
		if own, err = job.OwnStore(); err != nil {
			return err
		}
	}
	files, err := c.Store.Files(h)
	if err == nil {
		own.KeepWhileRunning(files...)
		err = c.Store.CopyTo(own, files)
	}
	if err == nil && !own.IsWhole(h) {
		err = fmt.Errorf("the store %s has lost some of its files", c.Store)
	}
	if err != nil {
		return err
	}
	return own.SetName(name, h)
}
