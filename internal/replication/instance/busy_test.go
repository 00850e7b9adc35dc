package instance

import (
	"bytes"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAllowedCoresCountAsBusy(t *testing.T) {
	var u usage
	var allowed unix.CPUSet
	allowed.Set(1)
	u.update([]byte("cpu  2 0 0 2 0 0 0 0 0 0\ncpu0 1 0 0 1 0 0 0 0 0 0\ncpu1 1 0 0 1 0 0 0 0 0 0\nintr 7\n"), &allowed)
	later := "cpu  52 0 20 122 5 0 0 5 9 0\ncpu0 1 0 0 101 0 0 0 0 0 0\ncpu1 51 0 20 21 5 0 0 5 9 0\nintr 9\n"
	if busy := u.update([]byte(later), &allowed); busy != 0.75 {
		t.Errorf("the core is %v busy, want 0.75", busy)
	}
}

func TestTheLineOfEveryCoreIsRead(t *testing.T) {
	stat, err := os.Open("/proc/stat")
	if err != nil {
		t.Fatal(err)
	}
	defer stat.Close()
	u := usage{stat: int(stat.Fd()), buf: make([]byte, 16)}
	for range 2 {
		if lines := bytes.Count(u.read(), []byte("\ncpu")); lines < runtime.NumCPU() {
			t.Errorf("%d lines for %d cores", lines, runtime.NumCPU())
		}
	}
}

func TestACrowdOnOtherCoresIsNone(t *testing.T) {
	for _, c := range []struct {
		cores int
		busy  float64
		want  int
	}{{2, 0.5, 10}, {2, 1, 160}, {32, 0, 10}} {
		if got := (&crowd{allCores: 32}).onEachOf(c.cores, 320, func() float64 { return c.busy }); got != c.want {
			t.Errorf("on %d cores that are %v busy it finds %d threads each, not %d", c.cores, c.busy, got, c.want)
		}
	}
}
