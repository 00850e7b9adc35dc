package jit

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// One process makes an image while the others wait. The lock only saves work: two that make the same image
// at once do no harm. It is an empty file, whose holder keeps setting its time as a sign of life.

// patience is how long a process waits without such a sign. The holder must then be stopped, for had it
// been killed the lock would have gone with it. Those that give up queue on the next lock, so that only
// one takes over.
var patience = 3 * time.Second

// await waits until found reports that another process has made the image, or it is ours to make.
func (e cacheEntry) await(found func() bool) (unlock func(), ours bool) {
	if e == "" || os.MkdirAll(filepath.Dir(string(e)), 0o700) != nil {
		return func() {}, true
	}
	for round := 0; ; round++ {
		lock, err := hostfile.OpenRegular(fmt.Sprintf("%s.lock%d", e, round), os.O_RDONLY|os.O_CREATE)
		if err != nil {
			return func() {}, !found()
		}
		var sign time.Time
		for start, seen := time.Now(), time.Now(); time.Since(seen) < patience; time.Sleep(pause + min(time.Since(start)/16, patience/16)) {
			taken := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK
			if found() {
				lock.Close()
				return nil, false
			}
			if taken {
				return hold(lock), true
			}
			if info, err := lock.Stat(); err == nil && !info.ModTime().Equal(sign) {
				sign, seen = info.ModTime(), time.Now()
			}
		}
		lock.Close()
	}
}

func hold(lock *os.File) (unlock func()) {
	done, signs := make(chan struct{}), time.NewTicker(patience/16)
	go func() {
		defer lock.Close()
		defer signs.Stop()
		for {
			select {
			case now := <-signs.C:
				_ = os.Chtimes(lock.Name(), now, now) // without it the work may be done twice
			case <-done:
				return
			}
		}
	}()
	return func() { close(done) }
}
