package instance

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// While a goroutine computes, the monitor is the one thread that is nearly always in nanosleep.
func TestTheMonitorIsTheSecondThread(t *testing.T) {
	tid, err := monitorThread()
	if err != nil {
		t.Fatal(err)
	}
	const patience, looks = 20 * time.Second, 20
	asleep := 0
	for start := time.Now(); asleep < looks && time.Since(start) < patience; {
		call, err := os.ReadFile("/proc/self/task/" + tid + "/syscall")
		if err != nil {
			t.Skip(err)
		}
		if asleep++; !strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_NANOSLEEP)+" ") {
			asleep = 0
		}
	}
	if asleep < looks {
		t.Errorf("thread %s was never in nanosleep for %d looks in a row", tid, looks)
	}
}
