package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
	"rookery/internal/storage/chunkfile"
)

// Chunks are the files of one seat that hold its machine's chunks. An engine writes those that its machine makes, also in a replay, and a
// backup pulls those of the checkpoint on offer. So no seat needs another's disk, and each frees its own. spec/chunks is the model.
//
// Invariant: a log names a checkpoint only once all its chunks are whole here, and as durable as the log will be. A file is removed only when
// no engine holds it, and no log that the disk may have after a loss of power names it.
//
// They are safe for concurrent use.
type Chunks struct {
	disk   diskio.Disk
	prefix string
	// Spares are other seats' chunks, which are read if these cannot be. They are for a replay outside any group.
	Spares []*Chunks
	// chores is set whenever there may be something to pull or to remove.
	chores atomic.Bool
	// writing keeps an engine and a pull from making one file at once.
	writing sync.Mutex

	mu    sync.Mutex
	files map[machine.Chunk]*chunkState
	// named are those of the seat's logs, and wanted those of the checkpoint on offer.
	named, wanted []machine.Chunk
	// damaged and missing are those of each that may not be whole.
	damaged, missing []machine.Chunk
	garbage          []machine.Chunk
}

type chunkState struct {
	holds int // by engines, and by calls that are under way
	// kept says that some log may name it, or is about to.
	kept bool
	// unchecked says that there is a file which is not known to be whole, or not to be.
	whole, synced, unchecked bool
	// onTrust says that it was taken for whole at the start, and has not been read back since.
	onTrust bool
	// unread says that the last check could not read it.
	unread bool
}

// OpenChunks finds the files of a seat, among the names of its disk. It takes only those of its log's checkpoint for whole.
func OpenChunks(disk diskio.Disk, seat string, names []string, trusted []machine.Chunk) *Chunks {
	s := &Chunks{disk: disk, prefix: seat + "chunk.", files: map[machine.Chunk]*chunkState{}}
	for _, name := range names {
		var c machine.Chunk
		if rest, isChunk := strings.CutPrefix(name, s.prefix); isChunk {
			if _, _ = fmt.Sscanf(rest, chunkName, &c.Number, &c.Sum, &c.Size); s.Name(c) == name {
				s.files[c] = &chunkState{kept: true, unchecked: true}
			}
		}
	}
	for _, c := range trusted {
		if f := s.files[c]; f != nil {
			f.whole, f.unchecked, f.onTrust = true, false, true
		}
	}
	return s
}

const chunkName = "%d-%016x-%d"

// Name names a chunk's file.
func (s *Chunks) Name(c machine.Chunk) string {
	return s.prefix + fmt.Sprintf(chunkName, c.Number, c.Sum, c.Size)
}

// IsChunk reports whether a file holds a chunk.
func IsChunk(name string) bool { return strings.Contains(name, ".chunk.") }

// CodeChunk codes the name of one.
func CodeChunk(c *wire.Coder, k *machine.Chunk) {
	c.Uint(&k.Number)
	c.Uint(&k.Sum)
	wire.Number(c, &k.Size)
}

func byNumber(a, b machine.Chunk) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Sum, b.Sum))
}

type chunkList []machine.Chunk

func (l *chunkList) Code(c *wire.Coder) {
	wire.List(c, (*[]machine.Chunk)(l), func(k *machine.Chunk) { CodeChunk(c, k) })
}

// ReadChunks returns those that the checkpoint names, from its chain.
func (k *Checkpoint) ReadChunks(chain diskio.File) ([]machine.Chunk, error) {
	if k.ChunkBytes == 0 {
		return nil, nil
	}
	var list chunkList
	err := ReadPart(chain, k.ChunkList, k.Manifest, &list)
	return list, err
}

func (s *Chunks) state(c machine.Chunk) *chunkState {
	if s.files[c] == nil {
		s.files[c] = new(chunkState)
	}
	return s.files[c]
}

func (s *Chunks) isWhole(c machine.Chunk) bool { return s.files[c] != nil && s.files[c].whole }

// keep returns those that are not whole.
func (s *Chunks) keep(list []machine.Chunk) (lacking []machine.Chunk) {
	for _, c := range list {
		f := s.state(c)
		f.kept = true
		if !f.whole {
			lacking = append(lacking, c)
			s.chores.Store(true)
		}
	}
	return lacking
}

// SetNamed says which the seat's logs name now. Those of earlier logs stay until Sweep.
func (s *Chunks) SetNamed(list []machine.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.named, s.damaged = list, s.keep(list)
}

// Named is what SetNamed was last given.
func (s *Chunks) Named() []machine.Chunk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.named
}

// SetWanted says which the checkpoint on offer names.
func (s *Chunks) SetWanted(list []machine.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted, s.missing = list, s.keep(list)
}

// Sweep says that no earlier log can come back.
func (s *Chunks) Sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		f.kept = false
	}
	s.damaged, s.missing, s.garbage = s.keep(s.named), s.keep(s.wanted), nil
	for c := range s.files {
		s.reap(c)
	}
	slices.SortFunc(s.garbage, byNumber) // so that a simulation can be repeated
}

func (s *Chunks) isGarbage(c machine.Chunk) bool {
	f := s.files[c]
	return f != nil && f.holds == 0 && !f.kept
}

func (s *Chunks) reap(c machine.Chunk) {
	if s.isGarbage(c) {
		s.garbage = append(s.garbage, c)
		s.chores.Store(true)
	}
}

// HasChores is false if there is nothing to pull or to remove. It takes no lock.
func (s *Chunks) HasChores() bool { return s.chores.Load() }

// RemoveGarbage removes at most so many files through a disk, and reports whether more are left.
func (s *Chunks) RemoveGarbage(disk diskio.Disk, most int) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.garbage) > 0 && most > 0; s.garbage = s.garbage[1:] {
		if c := s.garbage[0]; s.isGarbage(c) {
			_ = disk.Remove(s.Name(c)) // it may never have been written. The next process finds one that stays
			delete(s.files, c)
			most--
		}
	}
	s.chores.Store(len(s.garbage)+len(s.damaged)+len(s.missing) > 0)
	return len(s.garbage) > 0
}

func (s *Chunks) hold(more int, list ...machine.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range list {
		s.state(c).holds += more
		s.reap(c)
	}
}

// change calls f with the lock.
func (s *Chunks) change(c machine.Chunk, f func(*chunkState)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state := s.files[c]; state != nil {
		f(state)
	}
}

// Has reports whether a chunk is taken to be whole here.
func (s *Chunks) Has(c machine.Chunk) (whole bool) {
	s.change(c, func(f *chunkState) { whole = f.whole })
	return whole
}

// IsUnchecked reports whether Check might find it whole.
func (s *Chunks) IsUnchecked(c machine.Chunk) (unchecked bool) {
	s.change(c, func(f *chunkState) { unchecked = f.unchecked })
	return unchecked
}

// IsOnTrust reports whether nothing has looked for damage that a chunk took before these were opened.
func (s *Chunks) IsOnTrust(c machine.Chunk) (onTrust bool) {
	s.change(c, func(f *chunkState) { onTrust = f.onTrust })
	return onTrust
}

// Damaged returns some chunk that a log names and that is not known to be whole. Each turn gives another.
func (s *Chunks) Damaged(turn int) (machine.Chunk, bool) { return s.pick(&s.damaged, turn) }

// Missing returns the first such chunk of the checkpoint on offer.
func (s *Chunks) Missing() (machine.Chunk, bool) { return s.pick(&s.missing, 0) }

func (s *Chunks) pick(list *[]machine.Chunk, turn int) (machine.Chunk, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(*list) > 0 {
		i := turn % len(*list)
		if !s.isWhole((*list)[i]) {
			return (*list)[i], true
		}
		(*list)[i] = (*list)[0]
		*list = (*list)[1:]
	}
	return machine.Chunk{}, false
}

// MissingBytes is how much more of the disk the checkpoint on offer will take.
func (s *Chunks) MissingBytes() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.missing {
		if f := s.files[c]; !f.whole && !f.unchecked {
			bytes += int64(c.Size)
		}
	}
	return bytes
}

// Suspect has a chunk count as whole only once it has been checked or written again.
func (s *Chunks) Suspect(c machine.Chunk) {
	s.change(c, func(f *chunkState) {
		if !f.whole {
			return
		}
		f.whole, f.synced, f.unchecked = false, false, true
		if slices.Contains(s.named, c) {
			s.damaged = append(s.damaged, c)
		}
		if slices.Contains(s.wanted, c) {
			s.missing = append(s.missing, c)
		}
		s.chores.Store(true)
	})
}

// Reconsider is for a chunk that has a file. If it is not whole, it is to be checked again: somebody may have put a copy back.
func (s *Chunks) Reconsider(c machine.Chunk) {
	s.change(c, func(f *chunkState) { f.unchecked = !f.whole })
}

// Reread has a chunk checked again if it is only the reading of it that has failed.
func (s *Chunks) Reread(c machine.Chunk) {
	s.change(c, func(f *chunkState) { f.unchecked = f.unchecked || f.unread && !f.whole })
}

// ReadAt reads some of a chunk's file, and does not check it.
func (s *Chunks) ReadAt(c machine.Chunk, into []byte, at int64) error {
	f, err := s.disk.Open(s.Name(c))
	if err != nil {
		return err
	}
	defer f.Close()
	return diskio.ReadFull(f, into, at)
}

// isRight reads a whole chunk, perhaps past the cache. unread says that it could not, which says nothing of what is in the file.
func (s *Chunks) isRight(c machine.Chunk, stored bool) (right, unread bool) {
	f, err := s.disk.Open(s.Name(c))
	if err != nil {
		return false, true
	}
	defer f.Close()
	if stored {
		f = diskio.Stored(f)
	}
	data, err := diskio.ReadRange(f, 0, int64(c.Size))
	return err == nil && chunkfile.Is(c, data), err != nil && !errors.Is(err, diskio.ErrDamaged)
}

// Check reads a chunk back, and notes and reports whether it is whole. It waits for the disk, as do Put and Sync.
// The cache does not speak for one that an earlier process wrote, which may have ended because the disk did not take it.
func (s *Chunks) Check(c machine.Chunk) bool { return s.check(c, s.IsOnTrust(c)) }

// CheckAllStored checks each that is taken for whole, past the cache, and returns their bytes.
func (s *Chunks) CheckAllStored() (bytes int64) {
	s.mu.Lock()
	all := slices.Collect(maps.Keys(s.files))
	s.mu.Unlock()
	slices.SortFunc(all, byNumber)
	for _, c := range all {
		if s.Has(c) {
			s.check(c, true)
			bytes += int64(c.Size)
		}
	}
	return bytes
}

func (s *Chunks) check(c machine.Chunk, stored bool) bool {
	s.hold(1, c)
	defer s.hold(-1, c)
	suspected := !s.Has(c)
	whole, unread := s.isRight(c, suspected || stored)
	if !whole {
		s.Suspect(c)
	}
	s.change(c, func(f *chunkState) {
		if f.onTrust = false; suspected || !whole { // a suspicion that has come meanwhile may be of later damage
			f.whole, f.unchecked, f.unread = f.whole || whole, false, unread
		}
	})
	return whole
}

// Put writes a chunk, unless it is whole already. The caller vouches for the data.
func (s *Chunks) Put(c machine.Chunk, data []byte) error {
	s.hold(1, c)
	defer s.hold(-1, c)
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.Has(c) {
		return nil
	}
	name := s.Name(c)
	_ = s.disk.Remove(name) // it is usually not there. One that is may have a bad sector
	f, err := s.disk.Open(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err = cmp.Or(err, f.Close()); err != nil {
		_ = s.disk.Remove(name) // it may have taken the last of the room
		return err
	}
	s.change(c, func(f *chunkState) { f.whole, f.synced, f.unchecked = true, false, false })
	return nil
}

// Sync makes those of some chunks durable that are whole, but not their names. One that it finds damaged is whole no more.
func (s *Chunks) Sync(list ...machine.Chunk) error {
	return s.syncEach(list, func(c machine.Chunk, f diskio.File) (bool, error) {
		data, err := diskio.ReadRange(f, 0, int64(c.Size))
		if err != nil || !chunkfile.Is(c, data) {
			return false, f.Sync() // which may say why
		}
		return true, diskio.Confirm(f, diskio.Extent{To: int64(c.Size), Sum: wire.Checksum(0, data)})
	})
}

// SyncInherited is Sync for those that were durable once. It reads nothing, and leaves them on trust.
func (s *Chunks) SyncInherited(list ...machine.Chunk) error {
	return s.syncEach(list, func(c machine.Chunk, f diskio.File) (bool, error) {
		size, err := f.Size()
		return size == int64(c.Size), errors.Join(err, f.Sync())
	})
}

func (s *Chunks) syncEach(list []machine.Chunk, sync func(machine.Chunk, diskio.File) (whole bool, _ error)) error {
	s.hold(1, list...)
	defer s.hold(-1, list...)
	for _, c := range list {
		owed := false
		if s.change(c, func(f *chunkState) { owed = f.whole && !f.synced }); !owed {
			continue
		}
		f, err := s.disk.Open(s.Name(c))
		if err != nil {
			return err
		}
		whole, err := sync(c, f)
		if err = errors.Join(err, f.Close()); errors.Is(err, diskio.ErrNotStored) {
			return fmt.Errorf("%s: %w", s.disk.Path(s.Name(c)), err)
		} else if err != nil {
			return err
		}
		if !whole {
			s.Suspect(c)
		}
		s.change(c, func(f *chunkState) { f.synced = f.whole })
	}
	return nil
}
