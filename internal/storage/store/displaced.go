package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Release 0.1.0 kept in the store the files that a job had replaced while a program on the host might still be writing them.
// A store may still have some, with bytes that are nowhere else.
//
//	displaced/FOLDER/TIME/tree         a link that has the name of the tree which they were taken in with
//	displaced/FOLDER/TIME/files/PATH
//
// Invariant: one that differs from that tree is never removed.

// writtenIn returns the files of one job that have changed, and what cannot be looked into.
func (s Store) writtenIn(batch string) (paths []string) {
	var taken image.Hash
	name, _ := os.Readlink(batch + "/tree")
	_ = taken.UnmarshalText([]byte(name)) // without its tree, every file counts as written
	tree, err := s.readTree(taken)
	if err != nil {
		tree = image.Empty()
	}
	top := filepath.Join(batch, "files")
	_ = filepath.WalkDir(top, func(file string, e fs.DirEntry, err error) error { // not fs.WalkDir, which takes only names in UTF-8
		if unlessAbsent(err) != nil || err == nil && !e.IsDir() && !isAsTaken(file, tree, strings.TrimPrefix(file, top+"/")) {
			paths = append(paths, file)
		}
		return nil
	})
	return paths
}

func isAsTaken(file string, tree *image.Tree, path string) bool {
	var st unix.Stat_t
	node, known := tree.Find(path)
	if !known || unix.Lstat(file, &st) != nil || hostfile.Nanoseconds(st.Mtim) != tree.Mtime(node) {
		return false
	}
	f, err := os.Open(file)
	if err != nil {
		return false
	}
	defer f.Close()
	content, _, err := Sum(f)
	return err == nil && content == tree.Content(node)
}

// checkDisplaced fails if pruning would destroy a late write.
func (s Store) checkDisplaced() error {
	folders, err := os.ReadDir(s.path("displaced"))
	if err != nil {
		return unlessAbsent(err)
	}
	var written []string
	for _, folder := range folders {
		batches, err := os.ReadDir(s.path("displaced", folder.Name()))
		if unlessAbsent(err) != nil {
			return err
		}
		for _, batch := range batches {
			written = append(written, s.writtenIn(s.path("displaced", folder.Name(), batch.Name()))...)
		}
	}
	if len(written) > 0 {
		return fmt.Errorf("these files were written after a job had replaced them; save or remove them first: %s", strings.Join(written, ", "))
	}
	return nil
}
