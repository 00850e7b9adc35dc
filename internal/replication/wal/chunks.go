package wal

import (
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
)

// Chunks are the files that the seat's checkpoints name.
func (s *Store) Chunks() *snapshot.Chunks {
	if s.chunks != nil {
		return s.chunks
	}
	disk := s.Disk
	if j, ok := disk.(*Journal); ok {
		disk = j.Disk
	}
	names, err := disk.List()
	diskio.Must(err)
	var trusted []machine.Chunk
	if s.Doubt == "" && s.Log != nil {
		trusted, _ = s.ChunksOf(s.Log.Base) // nameChunks finds that too
	}
	s.chunks = snapshot.OpenChunks(disk, s.Prefix, names, trusted)
	return s.chunks
}

// ChunksOf lists those of a checkpoint whose chain is here.
func (s *Store) ChunksOf(k snapshot.Checkpoint) ([]machine.Chunk, error) {
	if k.ChunkBytes == 0 {
		return nil, nil
	}
	chain := s.OpenChain(k.Chain)
	defer chain.Close()
	return k.ReadChunks(chain)
}

// nameChunks keeps those of the logs, and reports whether it could tell which they are.
func (s *Store) nameChunks() bool {
	bases := [2]snapshot.Checkpoint{s.Log.Base}
	if s.Old != nil && s.Old.Base != s.Log.Base {
		bases[1] = s.Old.Base
	}
	if bases == s.namedBases {
		return true
	}
	var lists [len(bases)][]machine.Chunk
	for i, base := range bases {
		var err error
		if lists[i], err = s.ChunksOf(base); err != nil {
			s.Rotten = base.Chain
			return false
		}
	}
	s.Chunks().SetNamed(slices.Concat(lists[:]...))
	s.namedBases = bases
	return true
}

// sweepChunks follows the removal of the earlier logs. A log that is Kept may name any chunk, and a seat that has yet to
// get its first checkpoint may have pulled most of that one's before it was restarted.
func (s *Store) sweepChunks() {
	if len(s.Kept) == 0 && (s.Doubt == "" || s.Log.Base.Chain != 0) && s.nameChunks() {
		s.Chunks().Sweep()
	}
}
