package hostfile

import (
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
func Intact(file *unix.Stat_t, path string, check func() bool) bool {
	receipt := fmt.Appendln(slices.Clip(bootID()), filepath.Base(path), file.Dev, file.Ino, file.Size, file.Mtim, file.Ctim, time.Now().Unix()/60)
	if slices.Equal(ReadUpTo(path, len(receipt)+1), receipt) {
		return true
	}
	if !check() {
		return false
	}
	if f, err := OpenRegular(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC); err == nil {
		_, _ = f.Write(receipt) // without it, the next process checks too
		f.Close()
	}
	return true
}
