package jit

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// A cache is a folder of images. Any of its files may be removed or damaged at any time.
//
// Invariant: only a file that is as this build of the translator wrote it is run. Its name includes the
// build, and it has a checksum (checksum.go). It is renamed into place once it is written, but under a
// name that holds only until the host next boots, and gets its lasting name once it has been synced. While it is
// mapped, a lease holds writers off (lease.go). One that has no lease is not run, but copied.
type cache struct{ dir string }

// A cacheEntry is the path of an image's lasting name, or "" if it is not to be shared.
type cacheEntry string

// hostIdentity returns names for this program's build and for this boot, or "" if it cannot tell.
var hostIdentity = sync.OnceValues(func() (build, boot string) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || hostfile.Build() == "" {
		return "", ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(hostfile.Build()))), strings.TrimSpace(string(bootID))
})

func (c cache) entry(key [sha256.Size]byte) cacheEntry {
	if c.dir == "" {
		return ""
	}
	build, _ := hostIdentity()
	if build == "" {
		return ""
	}
	return cacheEntry(filepath.Join(c.dir, hex.EncodeToString(key[:20])+"-"+build))
}

func (e cacheEntry) generation(number int) cacheEntry {
	if e == "" {
		return ""
	}
	return e + cacheEntry(fmt.Sprint("-", number))
}

func (e cacheEntry) unsynced() string {
	_, boot := hostIdentity()
	return string(e) + "." + boot
}

// load maps the image, or returns nil.
func (e cacheEntry) load() image {
	if e == "" {
		return nil
	}
	// In the order of renaming, so that a file is not missed in between.
	for _, path := range [...]string{e.unsynced(), string(e)} {
		file, err := hostfile.OpenRegular(path, os.O_RDONLY)
		if err != nil {
			continue
		}
		writers := hostfile.Lease(int(file.Fd())) // before the check, or a writer could come in between
		var m image
		if writers != hostfile.SomeWriter {
			m = e.mapImage(file)
		}
		if m != nil && guard(m, e, file, writers) {
			return m
		}
		defer file.Close()
		if m == nil {
			return nil
		}
		unmap(m)
		return e.copyImage(file, len(m))
	}
	return nil
}

// copyImage reads an image into private memory, or returns nil. It checks the copy, since the file may be changing.
func (e cacheEntry) copyImage(file *os.File, size int) image {
	memory, err := mapAnonymous(size, writable)
	if err != nil {
		return nil
	}
	if !claimPrivate(memory) {
		unmap(memory)
		return nil
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only advice
	sum, written := e.newChecksum(), make([]byte, checksumSize)
	_, imageErr := file.ReadAt(memory, 0)
	_, sumErr := file.ReadAt(written, int64(size))
	sum.Write(memory)
	whole := imageErr == nil && sumErr == nil && slices.Equal(written, sum.Sum(nil))
	if !whole {
		os.Remove(file.Name()) // so that nobody reads it again
	}
	if !whole || unix.Mprotect(memory, executable) != nil {
		unmap(memory)
		return nil
	}
	return memory
}

// mapImage maps a file that may be an image, without checking its bytes.
func (e cacheEntry) mapImage(file *os.File) image {
	var info unix.Stat_t
	if unix.Fstat(int(file.Fd()), &info) != nil {
		return nil
	}
	if info.Size < 4*headerWords+checksumSize || info.Size > cacheLimit || int(info.Uid) != os.Geteuid() {
		os.Remove(file.Name()) // so that nobody reads it again
		return nil
	}
	memory, err := mapCode(int(file.Fd()), int(info.Size-checksumSize), executable, unix.MAP_SHARED) // so that it can be watched
	if err != nil {
		return nil
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only advice
	return memory
}

// store writes an image and returns its mapping, or nil.
func (e cacheEntry) store(m image) image { return e.storeDraft(draft{front: m}) }

func (e cacheEntry) storeDraft(d draft) image {
	if !e.makeRoom(d.size()) {
		return nil
	}
	temporary, err := os.CreateTemp(filepath.Dir(string(e)), filepath.Base(string(e))+".new")
	if err != nil {
		return nil
	}
	defer os.Remove(temporary.Name())
	if !e.writeChecked(temporary, d) || os.Rename(temporary.Name(), e.unsynced()) != nil {
		return nil
	}
	go e.sync()
	return e.load()
}

// remove removes the image, with whatever else bears its name.
func (e cacheEntry) remove() {
	if e == "" {
		return
	}
	dir, name := filepath.Split(string(e))
	entries, _ := os.ReadDir(dir) // what is left will be pruned in time
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), name) {
			os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
}

// syncing keeps two syncs of one image from each removing the name that the other has made.
var syncing sync.Mutex

// sync gives the image its lasting name. If it fails, the image is made again after the next boot.
func (e cacheEntry) sync() {
	syncing.Lock()
	defer syncing.Unlock()
	written, err := hostfile.OpenRegular(e.unsynced(), os.O_RDONLY)
	if err != nil {
		return
	}
	defer written.Close()
	// By the descriptor, since another process may have put an unsynced file under the name meanwhile.
	synced := fmt.Sprintf("/proc/self/fd/%d", written.Fd())
	if written.Sync() != nil {
		return
	}
	os.Remove(string(e)) // one that could not be loaded
	if unix.Linkat(unix.AT_FDCWD, synced, unix.AT_FDCWD, string(e), unix.AT_SYMLINK_FOLLOW) == nil {
		os.Remove(e.unsynced())
	}
}

// cacheLimit is the size of a cache in bytes, beyond which its oldest files are removed.
const cacheLimit = 4 << 30

func (e cacheEntry) makeRoom(size int) bool {
	return e != "" && makeRoom(filepath.Dir(string(e)), int64(size))
}

// makeRoom reports whether the cache can take a file of some size. A chip's logs may need the same disk, so the cache never
// takes more than a quarter of the room that the disk would have without it. Only other builds' files make way for that: one
// that is removed while it is mapped keeps its room, and is no longer counted.
func makeRoom(dir string, size int64) bool {
	fits := func() bool {
		var disk unix.Statfs_t
		held := prune(dir, cacheLimit-size)
		if unix.Statfs(dir, &disk) != nil {
			return true
		} else if limit := tmpfsLimit.Load(); disk.Type == unix.TMPFS_MAGIC && limit != 0 && held+size > limit {
			return false
		}
		return disk.Blocks == 0 || held+size <= (int64(hostfile.Free(&disk))+held)/4
	}
	if fits() {
		return true
	}
	build, _ := hostIdentity()
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), "-"+build) {
			os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
	return fits()
}

// prune returns the size of what is left.
func prune(dir string, limit int64) (held int64) {
	entries, _ := os.ReadDir(dir) // what cannot be listed cannot be pruned
	var files []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files {
		const overhead = 64 << 10 // so that the number of files is bounded too
		if limit -= info.Size() + overhead; limit < 0 {
			os.RemoveAll(filepath.Join(dir, info.Name()))
		} else {
			held += info.Size()
		}
	}
	return held
}
