package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// history is what the last jobs saw and left in one folder. Without it, a job is shown the order of the host's times.
type history struct {
	// floor is the newest time that a job which was given the folder has written, in any of its folders.
	floor int64
	files map[uint64]record // by keyOf
	// standby has a second record for each file that an output was about to replace. One of the two is awaited, and the folder tells which holds.
	standby map[uint64]record
	// seals are the latest of those that have nothing to add to this history, on any folder of a job that was given this one.
	seals []uint64
	// beside has the other folders that jobs last saw with this one, by placeOf each.
	beside map[uint64]neighbour
}

type record struct {
	// digest stands for the file's type and bytes, or a directory's names.
	digest uint64
	// host is its mtime in the folder, and shown what a job saw or left.
	host, shown int64
	// born orders the names as they were first made, those of the host before those of jobs. A file is made after what it is made from.
	born  int64
	flags recordFlags
	// inputs are those of all that jobs have written under this name.
	inputs inputs
}

// hostBorn is added to the time of a name that no job made.
const hostBorn = -1 << 62

func bornOnHost(mtime int64) int64 { return hostBorn + min(max(mtime, 0), -hostBorn/2) }

type recordFlags uint64

const (
	output    recordFlags = 1 << iota // a job wrote it
	unread                            // its digest is only its size
	future                            // it was dated in the future on purpose
	written                           // a job wrote it, or an earlier file of its name
	directory                         // it is one, and so never an output
	gone                              // a job has been given the folder without it
	overtaken                         // it is an output, and shown as older than a file that the host dates no later
	ahead                             // it is an output, and has overtaken another
	setBack                           // it came with other bytes and an old time, and kept that time
	built                             // make or the like has had a job write it, or an earlier file of its name
	awaited                           // it is an output that nobody has yet seen in its place
	unused                            // it is awaited, and its job has made nothing from it
	inStandby                         // only in a history's file, where such a record comes before the other of its key
	slowClock                         // it is shown as much older than on the host, but only because a clock was behind
)

func (r record) is(flag recordFlags) bool { return r.flags&flag != 0 }

// neighbour is what a job saw at the path of one of its folders.
type neighbour struct {
	mounted
	// setBack is the latest ctime of a file there that is so marked.
	setBack int64
}

// mounted stands for the folders of the host that are at and beneath a job's path, and for all the names and bytes in them.
type mounted struct{ Dirs, Sum uint64 }

// placeOf returns the key of a folder of the same job in the view's beside. Its own stands for those that are mounted inside it.
func (v *view) placeOf(other *view) uint64 {
	if other == v {
		return 0
	}
	return keyOf(other.guest)
}

func keyOf(path string) uint64 { return xxh3.HashString(strings.TrimPrefix(path, "./")) }

// historyFormat ends the name of each history. One of the first format has no such end, and one from before there were inputs
// has formatWithoutInputs. Those of any other are passed over.
const historyFormat, formatWithoutInputs = "-4", "-3"

// historyName is for a real path.
func historyName(dir string) string { return image.Sum([]byte(dir)).String() + historyFormat }

// A history's file has the folder's path, a zero byte, and then words: the floor, the counts of seals and of
// neighbours, those, and a key and a record for each file, which ends with its inputs. Their length is in the upper half of its flags.
func (h *history) encode(dir string) []byte {
	data := append([]byte(dir), 0)
	add := func(words ...uint64) {
		for _, word := range words {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
	}
	add(uint64(h.floor), uint64(len(h.seals)), uint64(len(h.beside)))
	add(h.seals...)
	for key, n := range h.beside {
		add(key, n.Dirs, n.Sum, uint64(n.setBack))
	}
	addRecords := func(records map[uint64]record, mark recordFlags) {
		for key, r := range records {
			add(key, r.digest, uint64(r.host), uint64(r.shown), uint64(r.born), uint64(r.flags|mark)|uint64(len(r.inputs))<<32)
			data = append(data, r.inputs...)
		}
	}
	addRecords(h.standby, inStandby)
	addRecords(h.files, 0)
	return data
}

func decodeHistory(file []byte) *history {
	_, data, _ := bytes.Cut(file, []byte{0})
	word := func() (w uint64) {
		if len(data) >= 8 {
			w, data = binary.LittleEndian.Uint64(data), data[8:]
		}
		return w
	}
	h := &history{floor: int64(word()), files: make(map[uint64]record, len(data)/48), standby: map[uint64]record{}, beside: map[uint64]neighbour{}}
	seals, neighbours := word(), word()
	for ; seals > 0 && len(data) >= 8; seals-- {
		h.seals = append(h.seals, word())
	}
	for ; neighbours > 0 && len(data) >= 8; neighbours-- {
		key := word()
		h.beside[key] = neighbour{mounted{word(), word()}, int64(word())}
	}
	for len(data) >= 8 {
		key := word()
		r := record{word(), int64(word()), int64(word()), int64(word()), recordFlags(word()), unwritten}
		size := min(int(r.flags>>32), len(data))
		r.flags, r.inputs, data = r.flags&(1<<32-1), inputs(data[:size]), data[size:]
		if r.is(inStandby) {
			r.flags &^= inStandby
			h.standby[key] = r
		} else {
			h.files[key] = r
		}
	}
	return h
}

// decodeFirstHistory reads the first format. That has the folder's path, a zero byte, the name of a tree, and then for each
// file a key, a digest, the two times and the flags. Its directories have no digests, and so are left out.
func decodeFirstHistory(file []byte) *history {
	const recordSize = 5 * 8
	_, data, _ := bytes.Cut(file, []byte{0})
	h, anyDirectory := decodeHistory(nil), digestOf(image.Entry{Mode: image.Dir})
	for data = data[min(len(data), len(image.Hash{})):]; len(data) >= recordSize; data = data[recordSize:] {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(data[8*i:]) }
		r := record{digest: word(1), host: int64(word(2)), shown: int64(word(3)), flags: recordFlags(word(4)) & (output | unread | future)}
		if r.born = bornOnHost(r.host); r.is(output) {
			r.born, r.flags = r.shown, r.flags|written
		}
		if r.digest != anyDirectory {
			h.files[word(0)] = r
		}
	}
	return h
}

// latestHistory names the one that was last written of a real path. That is an earlier build's if there is one, since this build
// removes what it has taken over. Without it, the first job after an upgrade would miss an edit that has an old time.
func (s Store) latestHistory(dir string) (string, error) {
	first := strings.TrimSuffix(historyName(dir), historyFormat)
	for _, name := range []string{first + formatWithoutInputs, first} {
		if _, err := os.Lstat(s.path("histories", name)); !isGone(err) {
			return name, err
		}
	}
	return historyName(dir), nil
}

// historyOf is for a real path.
func (s Store) historyOf(dir string) (*history, error) {
	name, err := s.latestHistory(dir)
	if err != nil {
		return nil, err
	}
	return s.loadHistory(name)
}

// loadHistory returns an empty one for a name that it does not know.
func (s Store) loadHistory(name string) (*history, error) {
	file, err := s.readHistory(name)
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(name, historyFormat), strings.HasSuffix(name, formatWithoutInputs):
		return decodeHistory(file), nil
	case !strings.Contains(name, "-"):
		return decodeFirstHistory(file), nil
	}
	return decodeHistory(nil), nil
}

// readHistory fails for one that cannot be read. To go on without it would leave products stale, and then replace it.
func (s Store) readHistory(name string) ([]byte, error) {
	file, err := os.ReadFile(s.path("histories", name))
	return file, unlessAbsent(err) // a folder has none at first
}

// changeHistory rewrites the history of a real path, if change changes it.
func (s Store) changeHistory(dir string, change func(*history)) error {
	unlock, err := s.lockHistories(dir)
	if err != nil {
		return err
	}
	defer unlock()
	was, err := s.historyOf(dir)
	if err != nil {
		return err
	}
	h := was.clone()
	change(h)
	return s.writeHistory(dir, was, h)
}

func (h *history) clone() *history {
	return &history{h.floor, maps.Clone(h.files), maps.Clone(h.standby), slices.Clone(h.seals), maps.Clone(h.beside)}
}

// writeHistory is for one who holds the lock.
func (s Store) writeHistory(dir string, was, h *history) error {
	if h.floor == was.floor && maps.Equal(h.files, was.files) && maps.Equal(h.standby, was.standby) &&
		slices.Equal(h.seals, was.seals) && maps.Equal(h.beside, was.beside) {
		return nil
	}
	name, marked := historyName(dir), was.marks()
	if err := hostfile.Write(s.path("histories", name), h.encode(dir)); err != nil {
		return s.writeError(err)
	}
	for {
		taken, err := s.latestHistory(dir)
		if err != nil {
			return err
		} else if taken == name {
			break
		}
		if err := errors.Join(os.Remove(s.path("histories", taken)), hostfile.SyncDir(s.path("histories"))); err != nil {
			return err
		}
		marked = nil // they led to that one
	}
	s.moveMarks(name, marked, h.marks())
	return nil
}

// lockHistories waits until no other process is changing the histories of those real paths, or any of the few that share their locks.
func (s Store) lockHistories(dirs ...string) (unlock func(), _ error) {
	var names []string
	for _, dir := range dirs {
		names = append(names, ".lock-"+historyName(dir)[:2])
	}
	slices.Sort(names) // all take them in one order
	var locks []*os.File
	unlock = func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	for _, name := range slices.Compact(names) {
		lock, err := os.OpenFile(s.path("histories", name), os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			unlock()
			return nil, s.writeError(err)
		}
		for unix.Flock(int(lock.Fd()), unix.LOCK_EX) == unix.EINTR {
		}
		locks = append(locks, lock)
	}
	return unlock, nil
}

// isLiveHistory reports whether a file among the histories is that of a folder which may still exist.
func (s Store) isLiveHistory(name string) bool {
	file, unread := s.readHistory(name)
	dir, _, _ := bytes.Cut(file, []byte{0})
	_, err := os.Stat(string(dir))
	latest, unknown := s.latestHistory(string(dir))
	return unread != nil || !isGone(err) && (latest == name || unknown != nil)
}
