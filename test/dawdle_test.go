package test

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// dawdling is how long a test pauses the first time that it comes to each of its steps. That forces the orders of a slow machine.
var dawdling, _ = time.ParseDuration(os.Getenv("ROOKERY_TEST_DAWDLE"))

var dawdled sync.Map // by stack

func dawdle() {
	if dawdling == 0 {
		return
	}
	var stack [8]uintptr
	runtime.Callers(2, stack[:])
	if _, seen := dawdled.LoadOrStore(stack, true); !seen {
		time.Sleep(dawdling)
	}
}
