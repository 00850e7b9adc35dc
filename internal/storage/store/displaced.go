package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// In a container nothing can prove that a file has no writer (hostfile.Unused), and nearly always it has none. So the
// files that a job has replaced there are kept in the store, out of the user's way, where a late write still reaches them.
//
//	displaced/FOLDER/TIME/tree         a link that has the name of the tree which they were taken in with
//	displaced/FOLDER/TIME/files/PATH
//
// Invariant: one that differs from that tree is never removed.

// watchedDisplacements is how many of a folder's latest copy-backs each job looks into. Prune looks into all.
const watchedDisplacements = 2

func (s Store) displacedFrom(dir string) string {
	dir, _ = filepath.Abs(dir) // it has just been used
	return s.path("displaced", image.Sum([]byte(dir)).String())
}

// PlaceForDisplaced makes a folder for old files of dir, which are as in the tree taken, to be kept under their paths.
func (s Store) PlaceForDisplaced(dir string, taken image.Hash) (string, error) {
	batch := filepath.Join(s.displacedFrom(dir), strconv.FormatInt(time.Now().UnixNano(), 10))
	if err := os.MkdirAll(batch+"/files", 0o700); err != nil {
		return "", err
	}
	return batch + "/files", os.Symlink(taken.String(), batch+"/tree")
}

// WrittenLate returns the old files of dir that have been written since they were lately displaced.
func (s Store) WrittenLate(dir string) (paths []string) {
	batches, _ := os.ReadDir(s.displacedFrom(dir))
	for _, batch := range batches[max(0, len(batches)-watchedDisplacements):] {
		paths = append(paths, s.writtenIn(filepath.Join(s.displacedFrom(dir), batch.Name()), false)...)
	}
	return paths
}

// writtenIn returns the files of one copy-back that have changed, and what cannot be looked into. Unless it is thorough it goes by their times, which a
// store to a page that is dirty already does not move.
func (s Store) writtenIn(batch string, thorough bool) (paths []string) {
	var taken image.Hash
	name, _ := os.Readlink(batch + "/tree")
	_ = taken.UnmarshalText([]byte(name)) // without its tree, every file counts as written
	tree, err := s.readTree(taken)
	if err != nil {
		tree = image.Empty()
	}
	top := filepath.Join(batch, "files")
	_ = filepath.WalkDir(top, func(file string, e fs.DirEntry, err error) error { // not fs.WalkDir, which takes only names in UTF-8
		if unlessAbsent(err) != nil || err == nil && !e.IsDir() && !isAsTaken(file, tree, strings.TrimPrefix(file, top+"/"), thorough) {
			paths = append(paths, file)
		}
		return nil
	})
	return paths
}

func isAsTaken(file string, tree *image.Tree, path string, thorough bool) bool {
	var st unix.Stat_t
	node, known := tree.Find(path)
	if !known || unix.Lstat(file, &st) != nil || hostfile.Nanoseconds(st.Mtim) != tree.Mtime(node) {
		return false
	}
	if !thorough {
		return true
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
			written = append(written, s.writtenIn(s.path("displaced", folder.Name(), batch.Name()), true)...)
		}
	}
	if len(written) > 0 {
		return fmt.Errorf("these files were written after a job had replaced them; save or remove them first: %s", strings.Join(written, ", "))
	}
	return nil
}
