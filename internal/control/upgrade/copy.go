package upgrade

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/release"
)

// copyChip makes a copy that serves no folder. It would make changes on the host that the old chip knows nothing of.
func copyChip(ctx context.Context, from, to string) error {
	if err := copyState(ctx, from, to); err != nil {
		return err
	}
	copied, err := statedir.Open(to)
	if err != nil || !release.HasRecordsOutside(copied.Build) {
		return err
	}
	return copied.ServeNoFolders()
}

// copyState copies a stopped chip, but for its list of live folders. Nothing is synced, since a copy that outlasts a crash is thrown away.
func copyState(ctx context.Context, from, to string) error {
	names, err := chipNames(from)
	if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "folders" })
	if exists(filepath.Join(from, descriptionName)) {
		names = append(names, descriptionName)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = copyTree(ctx, filepath.Join(from, names[i]), filepath.Join(to, names[i]))
	}
	return err
}

// copyTree follows links. One may lead to an instance's folder on another disk, and the copy must not write there.
func copyTree(ctx context.Context, from, to string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	info, err := os.Stat(from)
	if target, linkErr := os.Readlink(from); errors.Is(err, fs.ErrNotExist) && linkErr == nil { // it only holds a word
		return os.Symlink(filepath.Base(target), to)
	}
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return copyFile(from, to, info.Mode().Perm())
	case !info.IsDir(): // a socket
		return nil
	}
	entries, err := os.ReadDir(from)
	if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = copyTree(ctx, filepath.Join(from, entries[i].Name()), filepath.Join(to, entries[i].Name()))
	}
	return err
}

// copyFile shares the blocks, on a file system that can.
func copyFile(from, to string, mode fs.FileMode) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = copied.ReadFrom(source)
	return errors.Join(err, copied.Close())
}
