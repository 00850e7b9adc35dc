package hostfile

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file asks Linux about paging, for watch.go. Its calls wait for no disk, and are raw: an instance makes them in most windows,
// and an ordinary call would wake the runtime's monitor thread, which costs ten times as much. See journal/outside-the-commit.md.

var pageSize = unix.Getpagesize()

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

func pagesIn(b []byte) int { return (len(b) + pageSize - 1) / pageSize }

// pageFaults counts this process's page faults, and those of them that had to read a file.
func pageFaults() (all, major int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return usage.Minflt + usage.Majflt, usage.Majflt
}

// procFile opens a file on first use. If it cannot, reads of the descriptor fail.
func procFile(path string) func() int {
	return sync.OnceValue(func() int {
		fd, _ := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return fd
	})
}

var vmstat, pagemap = procFile("/proc/vmstat"), procFile("/proc/self/pagemap")

// readAt returns what it could read into a buffer that is not empty.
func readAt(fd int, buffer []byte, offset int64) []byte {
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset), 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:n]
}

// vmstatHead is how much of that file diskReads asks for, since Linux formats no more than that. It is used with watched locked.
var vmstatHead []byte

// diskReads grows whenever any process of the host begins to read from a block device.
func diskReads() (count int64, known bool) {
	const whole, slack = 8 << 10, 64 // the numbers before ours grow and shrink
	if vmstatHead == nil {
		vmstatHead = make([]byte, whole)
	}
	text := readAt(vmstat(), vmstatHead, 0)
	_, rest, _ := bytes.Cut(text, []byte("\npgpgin "))
	digits, rest, found := bytes.Cut(rest, []byte("\n"))
	if !found {
		vmstatHead = vmstatHead[:whole]
		return 0, false
	}
	vmstatHead = vmstatHead[:min(len(text)-len(rest)+slack, whole)]
	count, err := strconv.ParseInt(string(digits), 10, 64)
	return count, err == nil
}

// isSurelyMapped reports whether all pages of a mapping are known to be in this process's page tables. It is several times as
// quick as mappedPages, and far more so for huge pages. Before Linux 6.7 it always reports false.
func isSurelyMapped(mapping []byte) bool {
	const pagemapScan, pageIsPresent = 0xc0606610, 1 << 3
	start := uint64(addressOf(mapping))
	// This is struct pm_scan_arg. It asks for the first range of pages that are not present.
	request := struct {
		size, flags, start, end, walkEnd         uint64
		ranges                                   *[3]uint64
		mostRanges, mostPages                    uint64
		inverted, required, anyOf, flagsToReturn uint64
	}{start: start, end: start + uint64(len(mapping)), ranges: &scannedRange, mostRanges: 1, mostPages: 1, inverted: pageIsPresent, required: pageIsPresent}
	request.size = uint64(unsafe.Sizeof(request))
	found, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(pagemap()), pagemapScan, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && found == 0
}

// scannedRange is where Linux puts the range that isSurelyMapped has no use for.
var scannedRange [3]uint64

// A span is the part of a mapping that is looked at in one go: up to spanPages pages, within an aligned range of addresses.
// A fault may map the pages around it, but never those of another span.
const spanPages = 512

// A pageSet has a bit for each page of a span.
type pageSet [spanPages / 64]uint64

func (s *pageSet) add(page int)      { s[page/64] |= 1 << (page % 64) }
func (s *pageSet) has(page int) bool { return s[page/64]&(1<<(page%64)) != 0 }

// mappedPages returns the pages of a span that are in this process's page tables, and whether that is all of them.
// Where Linux does not tell, none are.
func mappedPages(span []byte) (mapped pageSet, all bool) {
	const entrySize, presentBit = 8, 1 << 63
	var entries [spanPages * entrySize]byte
	readAt(pagemap(), entries[:pagesIn(span)*entrySize], int64(addressOf(span))/int64(pageSize)*entrySize)
	all = true
	for page := range pagesIn(span) {
		if binary.NativeEndian.Uint64(entries[page*entrySize:])&presentBit != 0 {
			mapped.add(page)
		} else {
			all = false
		}
	}
	return mapped, all
}

// cachedPages returns the pages of a span that are in the page cache. Where Linux does not tell, all are.
func cachedPages(span []byte) (cached pageSet) {
	var flags [spanPages]byte
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, addressOf(span), uintptr(len(span)), uintptr(unsafe.Pointer(&flags)))
	for page := range pagesIn(span) {
		if errno != 0 || flags[page]&1 != 0 {
			cached.add(page)
		}
	}
	return cached
}
