package instance

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An instance that wakes has nothing in the TLB, and the tables that would fill it are in no cache either. So what it uses in every
// window lies in huge pages, as far as Linux has any to give. See journal/outside-the-commit.md.

const hugePage = 2 << 20

func nextHugePage(address uintptr) uintptr { return (address + hugePage - 1) &^ (hugePage - 1) }

// collapse makes huge pages of all that lie within a range.
func collapse(start, end uintptr) {
	start = nextHugePage(start)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, max(start, end&^(hugePage-1))-start, unix.MADV_COLLAPSE) // only advice
}

// mapProgramInHugePages is for the code and the descriptors of types. The pages are the page cache's, so the first instance makes
// them for all. The tables that follow are as large again, and only tracebacks read them.
func mapProgramInHugePages() {
	code := reflect.ValueOf(mapProgramInHugePages).Pointer()
	var sample fmt.Stringer = reflect.Int
	typesEnd := nextHugePage(*(*uintptr)(unsafe.Pointer(&sample))) // the linker puts the tables of methods after the types
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && code < end && start < typesEnd {
			collapse(start, min(end, typesEnd))
		}
	}
}

// growInHugePages has the heap's next hugeGrowth bytes backed by huge pages. What an idle instance needs lies before them, and
// stays small. Once the heap has grown so far, that part is made huge too: it has all that was made to last.
//
// Go has no way to ask for that. But it never unmaps a range that it has had, so the advice outlasts the slice.
func growInHugePages(cfg Config, ballast int) {
	const firstHeap, smallGrowth = 8 << 20, 4 << 20 // the first is more than a process has when it starts
	// Even unused, each 64 MiB costs the runtime some memory. And a heap that shrinks gives back little of a huge page.
	hugeGrowth := int(min(128<<20, (32<<30)/int64(neighbours(cfg.Chip)), max(shareOfMemory(cfg)/4, hugePage)))
	room := untouched(smallGrowth + hugeGrowth)
	start := uintptr(unsafe.Pointer(&room[0]))
	first, huge := nextHugePage(start-uintptr(ballast+firstHeap)), nextHugePage(start+smallGrowth)
	_ = unix.Madvise(room[huge-start:], unix.MADV_HUGEPAGE) // only advice
	runtime.GC()
	afterEachCollection(func() {
		if first == huge || !isMostlyBacked(huge) {
			return
		}
		for ; first < huge; first += hugePage {
			if isMostlyBacked(first) {
				collapse(first, first+hugePage)
			}
		}
	})
}

// isMostlyBacked is for the range that a huge page at an address would have.
func isMostlyBacked(address uintptr) bool {
	backed := make([]byte, hugePage/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&backed[0])))
	return errno == 0 && bytes.Count(backed, []byte{1}) >= len(backed)/2
}
