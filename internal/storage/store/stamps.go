package store

import (
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

type inode struct{ device, number uint64 }

// stamp is what stat says of a file. Every write moves ctime, and no call can set it back. But of the
// stores to a mapped page only the first does, and on tmpfs none need. So a file is remembered only if it is
// known to have had no writer when it was read, on a file system that is known to keep times.
type stamp struct {
	inode
	size, mtime, ctime int64
	// mount is 0 unless the file's times may be made up: then its stamp is good only for the mount that this names.
	mount uint64
}

func stampOf(st *unix.Stat_t) stamp {
	return stamp{inode{st.Dev, st.Ino}, st.Size, hostfile.Nanoseconds(st.Mtim), st.Ctim.Nano(), 0}
}

// settled reports whether any write after the moment when would give the file another stamp. File
// systems stamp by a coarse clock, so a file that is written twice in one of its ticks looks the same.
func (s stamp) settled(when time.Time) bool {
	tick := 50 * time.Millisecond
	if s.ctime%1e9 == 0 {
		tick = 2 * time.Second
	}
	return s.ctime < when.Add(-tick).UnixNano()
}

// stamps remembers the content of files, so that they need not be read again.
type stamps map[stamp]image.Hash

const stampSize = 6*8 + len(image.Hash{})

// stampRules names the rules by which a file is remembered, and is part of the name of each list. Change it whenever they
// get stricter: what was remembered by laxer ones may be wrong, and would be believed until the file is next written.
const stampRules = "6"

func (s Store) stampsPath(dir string) string {
	return s.path("folders", image.Sum([]byte(dir)).String()+"-"+stampRules)
}

// readStamps returns what is remembered of dir. Losing that only costs time.
func (s Store) readStamps(dir string) stamps {
	data, _ := os.ReadFile(s.stampsPath(dir))
	known := make(stamps, len(data)/stampSize)
	for ; len(data) >= stampSize; data = data[stampSize:] {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(data[8*i:]) }
		known[stamp{inode{word(0), word(1)}, int64(word(2)), int64(word(3)), int64(word(4)), word(5)}] = image.Hash(data[48:])
	}
	return known
}

// fill gives each file its remembered content, and returns those that have to be read. Among them are those that the
// store has lost: it is a cache, which people and their programs clean.
func (known stamps) fill(s Store, files []found) (unknown []*found) {
	s.KeepWhileRunning(slices.Collect(maps.Values(known))...)
	for i := range files {
		f := &files[i]
		if f.entry.Mode.Type() != image.Regular || f.entry.Size == 0 {
			continue
		}
		var ok bool
		if f.entry.Content, ok = known[f.stamp]; !ok || !s.Has(f.entry.Content) {
			unknown = append(unknown, f)
		}
	}
	return unknown
}

// writeStamps remembers the files of a scan that began at the given time.
func (s Store) writeStamps(dir string, files []found, began time.Time) error {
	data := make([]byte, 0, len(files)*stampSize)
	for _, f := range files {
		if f.entry.Content == (image.Hash{}) || f.unvouched || !f.stamp.settled(began) {
			continue
		}
		for _, word := range []uint64{f.stamp.device, f.stamp.number, uint64(f.stamp.size), uint64(f.stamp.mtime), uint64(f.stamp.ctime), f.stamp.mount} {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
		data = append(data, f.entry.Content[:]...)
	}
	// A stamp must not outlive, in a loss of power, the object that it names.
	if err := s.Sync(); err != nil {
		return err
	}
	return s.writeError(unlessAbsent(hostfile.Write(s.stampsPath(dir), data))) // Prune removes stamps, also those on their way in
}
