package jit

import (
	"hash"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// A file of the cache ends with a CRC-32C of its name and its image.
const checksumSize = crc32.Size

func (e cacheEntry) newChecksum() hash.Hash {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write([]byte(filepath.Base(string(e))))
	return sum
}

// intact reports whether an open file of this entry is as it was written.
func (e cacheEntry) intact(file *os.File, info *unix.Stat_t) bool {
	return hostfile.Intact(info, string(e)+".checked", func() bool { return e.matches(file, info.Size) })
}

// matches reads a file of this entry, and compares it with its checksum.
func (e cacheEntry) matches(file *os.File, size int64) bool {
	sum, written, content := e.newChecksum(), make([]byte, checksumSize), io.NewSectionReader(file, 0, size)
	if _, err := io.CopyN(sum, content, size-checksumSize); err != nil {
		return false
	}
	_, err := io.ReadFull(content, written)
	return err == nil && slices.Equal(written, sum.Sum(nil))
}

// writeChecked fills a new file of this entry, and closes it.
func (e cacheEntry) writeChecked(file *os.File, d draft) bool {
	sum := e.newChecksum()
	backFile(file, d.size())
	var err error
	for part := range d.parts {
		var summing sync.WaitGroup
		summing.Go(func() { sum.Write(part) })
		_, err = file.Write(part)
		if summing.Wait(); err != nil {
			break
		}
	}
	if err == nil {
		_, err = file.Write(sum.Sum(nil))
	}
	// Its time is set back, so that a write within the same tick of the clock voids a receipt too.
	return file.Close() == nil && err == nil && os.Chtimes(file.Name(), time.Time{}, time.Now().Add(-2*time.Second)) == nil
}
