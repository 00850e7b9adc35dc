package instance

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// mapCodeInHugePages asks that of Linux. An instance that wakes has nothing in the TLB, and one window runs code from hundreds of
// small pages. The huge ones are the page cache's, so the first instance makes them for all. See journal/outside-the-commit.md.
func mapCodeInHugePages() {
	code := reflect.ValueOf(mapCodeInHugePages).Pointer()
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= code && code < end {
			start = (start + hugePage - 1) &^ (hugePage - 1)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, max(start, end&^(hugePage-1))-start, unix.MADV_COLLAPSE) // only advice
			return
		}
	}
}
