package rig

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// FilesIn lists the regular files under dir, each by what follows dir in its path.
func FilesIn(dir string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path[len(dir):])
		}
		return err
	})
	return paths, err
}

// CopyDisk makes the files in the folder to those of the folder from. A file that goes away
// meanwhile is left out, as in any backup of a disk that is in use.
func CopyDisk(from, to string) error {
	old, _ := FilesIn(to) // it need not exist
	for _, path := range old {
		if err := os.Remove(to + path); err != nil {
			return err
		}
	}
	paths, err := FilesIn(from)
	for _, path := range paths {
		data, failure := os.ReadFile(from + path)
		if !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure, os.MkdirAll(filepath.Dir(to+path), 0o700), os.WriteFile(to+path, data, 0o600))
		}
	}
	return err
}

// CorruptDisk damages at least one of a folder's files, and about half: a bit, a block, its end or all of it.
func CorruptDisk(dir string, random *rand.Rand) error {
	paths, err := FilesIn(dir)
	if err != nil {
		return err
	}
	damaged := false
	for _, i := range random.Perm(len(paths)) {
		data, err := os.ReadFile(dir + paths[i])
		if err != nil {
			return err
		}
		if len(data) == 0 || damaged && random.IntN(2) == 0 {
			continue
		}
		whole := bytes.Clone(data)
		switch at := random.IntN(len(data)); random.IntN(5) {
		case 0, 1:
			data[at] ^= 1 << random.IntN(8)
		case 2:
			clear(data[at:min(len(data), at+4096)])
		case 3:
			data = data[:at]
		case 4:
			data = nil
		}
		damaged = damaged || !bytes.Equal(data, whole) // the block may have been zeros
		if err := os.WriteFile(dir+paths[i], data, 0o600); err != nil {
			return err
		}
	}
	return nil
}
