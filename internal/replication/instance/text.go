package instance

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// mapProgramInHugePages asks that of Linux for the program's code and constants. An instance that wakes has nothing in the TLB,
// and one window runs code from hundreds of small pages. The huge ones are the page cache's, so the first instance makes them for all.
// See journal/outside-the-commit.md.
func mapProgramInHugePages() {
	code := reflect.ValueOf(mapProgramInHugePages).Pointer()
	maps, _ := os.ReadFile("/proc/self/maps") // it is only advice
	for line := range strings.Lines(string(maps)) {
		var start, end uintptr
		var rights string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &rights); err != nil || end <= code {
			continue
		}
		if strings.Contains(rights, "w") { // the constants follow the code, and the variables those
			return
		}
		collapse(start, end)
	}
}

// collapse makes huge pages of all that lie within a range, as far as Linux can.
func collapse(start, end uintptr) {
	start = (start + hugePage - 1) &^ (hugePage - 1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, max(start, end&^(hugePage-1))-start, unix.MADV_COLLAPSE)
}
