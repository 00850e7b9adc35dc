package store

import (
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/hostfile"
	"rookery/internal/image"
)

// history is what the last jobs saw and left in one folder. Without it, a job is shown the order of the host's times.
type history struct {
	tree  image.Hash        // that was last taken in
	files map[uint64]record // by keyOf
}

type record struct {
	// digest stands for the file's type and bytes.
	digest uint64
	// host is its mtime in the folder, and shown what a job saw or left.
	host, shown int64
	flags       recordFlags
}

type recordFlags uint64

const (
	output recordFlags = 1 << iota // a job wrote it
	unread                         // it has not been taken in since, so its digest is only its size
	future                         // it was dated in the future on purpose
)

func (r *record) is(flag recordFlags) bool { return r.flags&flag != 0 }

func keyOf(path string) uint64 { return xxh3.HashString(strings.TrimPrefix(path, "./")) }

// A history's file has the folder's path, a zero byte, the tree's name, and then a key and a record for each file.
const recordSize = 5 * 8

// changeHistory rewrites the history of dir, if change changes it. It may replace the map of files or write to it.
func (s Store) changeHistory(dir string, change func(*history)) error {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return err
	}
	name := image.Sum([]byte(dir)).String()
	lock, err := s.lockHistory(name)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := s.path("histories", name)
	_, h := readHistory(path)
	before := history{h.tree, maps.Clone(h.files)}
	if change(&h); h.tree == before.tree && maps.Equal(h.files, before.files) {
		return nil
	}
	data := append(append(append(make([]byte, 0, len(h.files)*recordSize), dir...), 0), h.tree[:]...)
	for key, r := range h.files {
		for _, word := range []uint64{key, r.digest, uint64(r.host), uint64(r.shown), uint64(r.flags)} {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
	}
	if err := hostfile.Write(path, data); err != nil {
		return s.writeError(err)
	}
	s.moveMarks(name, before.marks(), h.marks())
	return nil
}

// lockHistory waits until no other process is changing the history of that name, or any of the few that share its lock.
func (s Store) lockHistory(name string) (*os.File, error) {
	lock, err := os.OpenFile(s.path("histories", ".lock-"+name[:2]), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, s.writeError(err)
	}
	for unix.Flock(int(lock.Fd()), unix.LOCK_EX) == unix.EINTR {
	}
	return lock, nil
}

func readHistory(path string) (dir string, h history) {
	file, _ := os.ReadFile(path) // a folder has none at first
	dir, _, _ = strings.Cut(string(file[:min(len(file), unix.PathMax)]), "\x00")
	data := file[min(len(file), len(dir)+1):]
	data = data[copy(h.tree[:], data):]
	h.files = make(map[uint64]record, len(data)/recordSize)
	for ; len(data) >= recordSize; data = data[recordSize:] {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(data[8*i:]) }
		h.files[word(0)] = record{word(1), int64(word(2)), int64(word(3)), recordFlags(word(4))}
	}
	return dir, h
}

// isLiveHistory reports whether a file among the histories is that of a folder which still exists.
func (s Store) isLiveHistory(name string) bool {
	dir, _ := readHistory(s.path("histories", name))
	_, err := os.Stat(dir)
	return err == nil
}
