package parallel

import (
	"runtime"
	"sync"
)

// A host has hundreds of instances, so each keeps Go to a few threads. It takes more only for work that a kernel waits for.

// threads is what GOMAXPROCS follows from.
var threads struct {
	sync.Mutex
	usual   int // 0 until SetThreads
	widened int // calls of Widen that have not ended
}

// SetThreads sets GOMAXPROCS for the times when nobody has widened it.
func SetThreads(n int) {
	threads.Lock()
	defer threads.Unlock()
	if threads.usual = n; threads.widened == 0 || n > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(n)
	}
}

// Widen lets n goroutines run at once, as far as the host has cores, until the function that it returns is called.
// It does nothing in a process that has not called SetThreads.
func Widen(n int) (end func()) {
	threads.Lock()
	defer threads.Unlock()
	if n = min(n, runtime.NumCPU()); threads.usual == 0 || n <= threads.usual {
		return func() {}
	}
	threads.widened++
	runtime.GOMAXPROCS(max(n, runtime.GOMAXPROCS(0)))
	return func() {
		threads.Lock()
		defer threads.Unlock()
		if threads.widened--; threads.widened == 0 {
			runtime.GOMAXPROCS(threads.usual)
		}
	}
}
