package wal

import (
	"io"
	"math"
	"strings"

	"rookery/internal/replication/diskio"
)

// mostChunksCopied bounds those of a copy. One that has more reads the original's.
const mostChunksCopied = 256 << 20

// Fill makes s a copy of another store, with a report.
func (s *Store) Fill(from *Store, report string) (err error) {
	defer diskio.Catch(&err)
	s.Policy = from.Policy
	s.ReadBest() // finds a generation that an earlier bundle has not used
	s.Standing, s.Kept = Standing{boot: from.boot}, nil
	s.copyIn(s.Prefix+"txt", strings.NewReader(report+"\n"))
	base := from.Log.Base
	if base.Chain != 0 {
		chain := from.OpenChain(base.Chain)
		defer chain.Close()
		s.copyIn(s.ChainName(base.Chain), io.NewSectionReader(chain, 0, base.Size))
	}
	if base.ChunkBytes <= mostChunksCopied {
		chunks, _ := from.ChunksOf(base) // a replay says what it lacks
		for _, c := range chunks {
			if data := make([]byte, c.Size); from.Chunks().ReadAt(c, data, 0) == nil {
				diskio.Must(s.Chunks().Put(c, data))
			}
		}
	}
	s.Log = s.create(from.Log.Rebased(base))
	defer s.Log.File.Close()
	s.Sweep()
	s.Chunks().RemoveGarbage(s.Disk, math.MaxInt)
	return nil
}

func (s *Store) copyIn(name string, r io.Reader) {
	_ = s.Disk.Remove(name) // it is usually not there
	f, err := s.Disk.Open(name)
	diskio.Must(err)
	defer f.Close()
	_, err = io.Copy(io.NewOffsetWriter(f, 0), r)
	diskio.Must(err)
}
