package instance

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// The second time, the room is where the heap has had something before.
func TestRoomInTheHeapIsNotBacked(t *testing.T) {
	const size = 128 << 20
	faults := func() int64 {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // its arguments are valid
		return usage.Minflt
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range 2 {
		before := faults()
		runtime.KeepAlive(untouched(size))
		if took := faults() - before; took > size/4096/10 {
			t.Errorf("it took %d page faults", took)
		}
		runtime.GC()
	}
}
