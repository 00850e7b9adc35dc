package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/storage/chunkfile"
)

// A Hold is the machine.ChunkStore of one engine. It keeps the chunks of its machine, and of that machine's last checkpoint, from being removed.
type Hold struct {
	chunks *Chunks
	// live says of each whether it is among saved.
	live  map[machine.Chunk]bool
	saved []machine.Chunk
	// unwritten are those that the disk has refused. They stay in memory, and the next checkpoint tries again.
	unwritten chunkfile.Memory
	open      []openChunk // the last to be read comes last
	Change    ChunkChange
}

// A ChunkChange is the bytes of chunks that a checkpoint would add to the last one's, and those that it would free.
type ChunkChange struct {
	Added, Freed int64
	// Refused says that some could not be written.
	Refused bool
}

type openChunk struct {
	chunk machine.Chunk
	file  diskio.File
	*chunkfile.Reader
}

const mostOpen = 8

// ErrChunkDamaged is in the panic of a Read that has failed.
var ErrChunkDamaged = errors.New("a chunk cannot be read")

// Hold is for an engine that begins at a checkpoint with these chunks.
func (s *Chunks) Hold(saved []machine.Chunk) *Hold {
	h := &Hold{chunks: s, live: map[machine.Chunk]bool{}, saved: saved, unwritten: chunkfile.Memory{}}
	for _, c := range saved {
		h.live[c] = true
	}
	s.hold(1, saved...)
	return h
}

// Put implements machine.ChunkStore, as do Drop and Read.
func (h *Hold) Put(c machine.Chunk, data []byte) {
	h.live[c] = false
	h.Change.Added += int64(c.Size)
	h.chunks.hold(1, c)
	if h.chunks.Put(c, data) != nil {
		h.unwritten.Put(c, data)
		h.Change.Refused = true
	}
}

func (h *Hold) Drop(c machine.Chunk) {
	h.close(c)
	if h.live[c] {
		h.Change.Freed += int64(c.Size)
	} else {
		h.Change.Added -= int64(c.Size)
		h.chunks.hold(-1, c)
	}
	delete(h.live, c)
	delete(h.unwritten, c)
}

func (h *Hold) Read(c machine.Chunk, slot int, into *chunkfile.Page) {
	if h.unwritten[c] != nil {
		h.unwritten.Read(c, slot, into)
		return
	}
	err := h.readFrom(h.chunks, c, slot, into)
	if err == nil {
		return
	}
	for _, from := range append([]*Chunks{h.chunks}, h.chunks.Spares...) { // the file may have been mended since it was opened
		h.close(c)
		if h.readFrom(from, c, slot, into) == nil {
			return
		}
	}
	h.chunks.Suspect(c)
	panic(fmt.Errorf("%w: %s: %v", ErrChunkDamaged, h.chunks.disk.Path(h.chunks.Name(c)), err))
}

func (h *Hold) readFrom(from *Chunks, c machine.Chunk, slot int, into *chunkfile.Page) error {
	for _, o := range slices.Backward(h.open) {
		if o.chunk == c {
			return o.Read(slot, into)
		}
	}
	if len(h.open) == mostOpen {
		h.close(h.open[0].chunk)
	}
	f, err := from.disk.Open(from.Name(c))
	if err != nil {
		return err
	}
	r, err := chunkfile.NewReader(f, c)
	if err != nil {
		f.Close()
		return err
	}
	h.open = append(h.open, openChunk{c, f, r})
	return r.Read(slot, into)
}

func (h *Hold) close(c machine.Chunk) {
	if i := slices.IndexFunc(h.open, func(o openChunk) bool { return o.chunk == c }); i >= 0 {
		h.open[i].file.Close()
		h.open = slices.Delete(h.open, i, i+1)
	}
}

// save returns the chunks of a checkpoint that is being taken.
func (h *Hold) save() ([]machine.Chunk, error) {
	if h.Change == (ChunkChange{}) {
		return h.saved, nil
	}
	list := slices.SortedFunc(maps.Keys(h.live), byNumber)
	for _, c := range list {
		if data := h.unwritten[c]; data != nil {
			if err := h.chunks.Put(c, data); err != nil {
				return nil, err
			}
		}
	}
	next := h.chunks.Hold(list)
	h.Release()
	*h = *next
	return list, nil
}

// Release ends the hold.
func (h *Hold) Release() {
	for _, c := range slices.SortedFunc(maps.Keys(h.live), byNumber) {
		h.Drop(c)
	}
	h.chunks.hold(-1, h.saved...)
	h.saved = nil
}
