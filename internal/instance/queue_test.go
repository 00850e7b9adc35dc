package instance

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
)

// Posting rests on this: after a shutdown the reader finds exactly the writes that succeeded.
func TestShutQueueHasEveryWriteThatSucceeded(t *testing.T) {
	const size = 100
	for range 500 {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		w, r, written := &queueWriter{network: &network{}, fd: fds[0]}, queueReader(fds[1]), make(chan int)
		go func() {
			count := 0
			for w.Write(make([]byte, size)) {
				count++
			}
			w.Close()
			written <- count
		}()
		var data []byte
		for range rand.IntN(200) {
			data = r.Read(data)
		}
		r.Shut()
		data = r.Read(data)
		if count := <-written; len(data) != count*size {
			t.Fatalf("%d writes succeeded, and %d bytes were read", count, len(data))
		}
		r.Close()
	}
}
