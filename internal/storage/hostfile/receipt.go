package hostfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var bootID = sync.OnceValue(func() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, the minute must do
	return id
})

// Intact reports what check says of a large file that never changes, and that many processes use a
// little of. One that has checked it leaves a receipt at a path, which spares the others for as long as
// the file is not written or replaced, and for a minute at most. That soon after it was read, it still
// comes from memory and not from the disk.
//
// A parallel build starts many compilers at once. So one checks while the others wait for its receipt, but not for long.
func Intact(file *unix.Stat_t, path string, check func() bool) bool {
	receipt := fmt.Appendln(slices.Clip(bootID()), filepath.Base(path), file.Dev, file.Ino, file.Size, file.Mtim, file.Ctim, time.Now().Unix()/60)
	vouched := func() bool { return slices.Equal(ReadUpTo(path, len(receipt)+1), receipt) }
	if vouched() {
		return true
	}
	f, err := OpenRegular(path, os.O_RDONLY|os.O_CREATE)
	if err != nil {
		return check()
	}
	defer f.Close()
	AwaitLock(f, CheckPatience)
	if vouched() {
		return true
	}
	if !check() {
		return false
	}
	Leave(path, receipt)
	return true
}

// Leave replaces the file of a receipt, since others may have it open, and instances share none that they can write.
// If that fails, the next process checks too.
func Leave(path string, receipt []byte) {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new")
	if err != nil {
		return
	}
	_, err = f.Write(receipt)
	if errors.Join(err, f.Close()) != nil || os.Rename(f.Name(), path) != nil {
		os.Remove(f.Name())
	}
}

// CheckPatience is how long a process waits for another's check. That one may have been stopped.
const CheckPatience = 300 * time.Millisecond

// AwaitLock locks a file until it is closed, or gives up after some time.
func AwaitLock(f *os.File, patience time.Duration) {
	const tries = 150
	for start := time.Now(); time.Since(start) < patience; time.Sleep(patience / tries) {
		if unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK {
			return
		}
	}
}
