package jit

import (
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A file of the cache ends with a CRC-32C of its name and its image. Reading all of a compiler's would
// cost each process more than the few megabytes that it uses. So a process that has checked a file
// leaves a receipt, which spares the others for as long as the file is not written or replaced, and
// for a minute at most. That soon after it was read, it still comes from memory and not from the disk.

const checksumSize = crc32.Size

func (e cacheEntry) newChecksum() hash.Hash {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write([]byte(filepath.Base(string(e))))
	return sum
}

// intact reports whether an open file of this entry is as it was written.
func (e cacheEntry) intact(file *os.File, info *unix.Stat_t) bool {
	_, boot := hostIdentity()
	receipt := fmt.Appendln(nil, boot, info.Dev, info.Ino, info.Size, info.Mtim, info.Ctim, time.Now().Unix()/60)
	path := string(e) + ".checked"
	if found, _ := os.ReadFile(path); slices.Equal(found, receipt) {
		return true
	}
	sum, written := e.newChecksum(), make([]byte, checksumSize)
	if _, err := io.CopyN(sum, file, info.Size-checksumSize); err != nil {
		return false
	}
	if _, err := io.ReadFull(file, written); err != nil || !slices.Equal(written, sum.Sum(nil)) {
		return false
	}
	_ = os.WriteFile(path, receipt, 0o600) // without it, the next process checks too
	return true
}

// writeChecked fills a new file of this entry, and closes it.
func (e cacheEntry) writeChecked(file *os.File, m image) bool {
	sum := e.newChecksum()
	sum.Write(m)
	_, err := file.Write(m)
	if err == nil {
		_, err = file.Write(sum.Sum(nil))
	}
	// Its time is set back, so that a write within the same tick of the clock voids a receipt too.
	return file.Close() == nil && err == nil && os.Chtimes(file.Name(), time.Time{}, time.Now().Add(-2*time.Second)) == nil
}
