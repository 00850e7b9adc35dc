package instance

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/cores"
)

func TestAThreadFollowsItsBinding(t *testing.T) {
	counts := make(chan int)
	var measure func()
	measure = func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		if unix.Gettid() == unix.Getpid() {
			go measure()
			select {}
		}
		var b binding
		bound := cores.Any
		for _, word := range []cores.Word{cores.OnCore + 1, cores.MustWait} {
			b.hear(word, nil)
			bound = b.follow(bound)
			var set unix.CPUSet
			_ = unix.SchedGetaffinity(0, &set) // an error leaves it empty
			counts <- set.Count()
		}
	}
	go measure()
	if during, after := <-counts, <-counts; during != 1 || after != runtime.NumCPU() {
		t.Errorf("it may use %d cores during its turn and %d after, of %d", during, after, runtime.NumCPU())
	}
}
