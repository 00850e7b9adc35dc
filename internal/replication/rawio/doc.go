// Package rawio is what an event loop needs of Linux: system calls that Go's scheduler is not told of, a Poller that
// waits by them, and clocks.
package rawio
