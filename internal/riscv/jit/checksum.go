package jit

import (
	"encoding/binary"
	"hash"
	"hash/crc32"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"rookery/internal/storage/hostfile"
)

// A file of the cache ends with a CRC-32C of its name and its image.
const checksumSize = crc32.Size

func (e cacheEntry) newChecksum() hash.Hash32 {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write([]byte(filepath.Base(string(e))))
	return sum
}

// watch compares the mapped image of this entry with its checksum, and from then on looks for rot beneath it.
// It returns nil if the file is not as it was written.
func (e cacheEntry) watch(file *os.File, m image) *hostfile.Watch {
	var written [checksumSize]byte
	if _, err := file.ReadAt(written[:], int64(len(m))); err != nil {
		return nil
	}
	w := &hostfile.Watch{Mapping: m, Damaged: func() {
		// The process is started again, and its kernels are replayed from their logs.
		log.Fatalf("%s has been damaged or changed on the disk, and its code cannot be trusted any more", e)
	}}
	w.Retire = func(int) { // if this fails, the next store ends another process
		os.Remove(e.unsynced())
		os.Remove(string(e))
	}
	w.SetFile(int(file.Fd()))
	if !w.StartIfSumIs(e.newChecksum().Sum32(), binary.BigEndian.Uint32(written[:])) {
		return nil
	}
	return w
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
	return file.Close() == nil && err == nil
}
