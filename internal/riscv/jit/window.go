package jit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	"rookery/internal/storage/hostfile"
)

// guardSize is the address space on each side of a window that is never mapped.
//
// Direct code tests a base against the window's size, and then adds offsets of at most 2^32 freely, and one index (bounds.go). It
// never tests SP, which is in the window at every entry and is tested after any change but the addition
// of an immediate. The same goes for a base that ports count on (bounds_flow.go). With its stalls, an entry runs
// at most twice MaxSlice instructions and then each of one unit's once, and none adds more than 2^9 for each of its bytes.
const guardSize = 1 << 37

const _ = uint(guardSize - (maxText<<9 + 2*riscv.MaxSlice<<11 + 1<<maxIndex + 1<<33))

// A window is address space that this process keeps for ever, so nothing else is ever mapped in it.
//
// Invariant: blocks has every page that the host allows an access to.
type window struct {
	base     unsafe.Pointer
	size     uint64
	blocks   map[uint64]block64 // by the page's number over 64
	mappings int64              // at least as many as the host has for it
	shown    int64              // pages
	spent    int64
	stages   []stage
}

// A block64 has a bit for each of 64 pages.
type block64 struct{ readable, writable uint64 }

// windows is the process's stock. The host has address space for a few hundred.
var windows struct {
	sync.Mutex
	spare    []*window
	made     int
	reserved uint64 // bytes
	mappings atomic.Int64
	shortest atomic.Int64 // nanoseconds for a change
}

const (
	maxWindows = 64
	// Most programs keep to the first narrowWindow bytes. Threads on other kernels, and Go's heap, need a
	// wider window, and the process has room for only a few of those.
	narrowWindow, maxReserved = 1 << 36, 5 << 44
	// The first few are ample for those all the same, since to change to a wider one loses all that has been shown.
	ampleWindow, ampleWindows = 1 << 42, 2
)

// mappingLimit is for all windows together. It is 0 if this process can have none.
var mappingLimit = sync.OnceValue(func() int64 {
	if !catchFaults() {
		return 0
	}
	return hostfile.Mappings().Windows
})

// NewWindow implements riscv.Engine.
func (*engine) NewWindow(highest uint64) riscv.Window {
	if highest >= maxReserved {
		return nil
	}
	size := max(narrowWindow, uint64(1)<<bits.Len64(highest))
	windows.Lock()
	defer windows.Unlock()
	ample := max(size, ampleWindow)
	if w := takeSpare(size, ample); w != nil {
		return w
	}
	sizes := []uint64{ample, size}
	if windows.made >= ampleWindows {
		sizes = sizes[1:]
	}
	for _, size := range sizes {
		if windows.made == maxWindows || windows.reserved+size+2*guardSize > maxReserved || mappingLimit() == 0 {
			continue
		}
		if w := reserveWindow(size); w != nil {
			windows.made++
			windows.reserved += size + 2*guardSize
			return w
		}
	}
	if w := takeSpare(size, maxReserved); w != nil {
		return w
	}
	return nil
}

func takeSpare(least, most uint64) *window {
	for i, w := range slices.Backward(windows.spare) {
		if least <= w.size && w.size <= most {
			windows.spare = slices.Delete(windows.spare, i, i+1)
			return w
		}
	}
	return nil
}

// spanAt is how far below a window's base the handler of SIGSEGV finds its size, with the guards.
const spanAt = guardSize + riscv.PageSize

func reserveWindow(size uint64) *window {
	total := uintptr(spanAt + size + guardSize + hugePage)
	reserved, err := unix.MmapPtr(-1, 0, nil, total, unix.PROT_NONE, anonymous)
	if err != nil {
		return nil
	}
	start := unsafe.Add(reserved, -(uintptr(reserved)+spanAt)%hugePage) // so that a block takes one of the host's page tables
	span := unsafe.Slice((*byte)(start), riscv.PageSize)
	if unix.Mprotect(span, writable) != nil {
		_ = unix.MunmapPtr(reserved, total) // a failure only wastes address space
		return nil
	}
	binary.LittleEndian.PutUint64(span, size+2*guardSize)
	return &window{base: unsafe.Add(start, spanAt), size: size, blocks: map[uint64]block64{}}
}

func (w *window) Base() uintptr { return uintptr(w.base) }
func (w *window) Size() uint64  { return w.size }
func (w *window) Shown() int64  { return w.shown }

func (w *window) Close() {
	w.hideAll()
	w.spent = 0
	windows.Lock()
	defer windows.Unlock()
	windows.spare = append(windows.spare, w)
}

func (w *window) Allows(addr uint64) riscv.Access {
	page := addr >> riscv.PageShift
	b := w.blocks[page/64]
	return riscv.Access(b.readable>>(page%64)&1)*riscv.Read | riscv.Access(b.writable>>(page%64)&1)*riscv.Write
}

func (w *window) Spent() int64 {
	spent := w.spent
	w.spent = 0
	return spent
}

// charge adds the cost of a change that began at start. Hosts differ a hundredfold in that, but a busy
// host makes most timings too long, so it goes by the shortest so far.
func (w *window) charge(start time.Time) {
	const meanOverShortest = 4 // with the cost of undoing it
	// The first may have been preempted. A compiler that lost its window for that would be translated again.
	const slowestHost = 250 * time.Microsecond
	if took, shortest := int64(min(time.Since(start), slowestHost)), windows.shortest.Load(); shortest == 0 || took < shortest {
		windows.shortest.Store(took)
	}
	w.spent += meanOverShortest * windows.shortest.Load()
}

func (w *window) at(addr uint64) unsafe.Pointer { return unsafe.Add(w.base, addr) }

// replace makes a raw call: it is short, and telling Go's scheduler would keep its monitor thread awake.
func (w *window) replace(addr, size uint64, protection, flags, file int, offset int64) error {
	w.unstage(addr, size)
	_, _, errno := unix.RawSyscall6(unix.SYS_MMAP, uintptr(w.at(addr)), uintptr(size),
		uintptr(protection), uintptr(flags|unix.MAP_FIXED), uintptr(file), uintptr(offset))
	if errno != 0 {
		return errno
	}
	return nil
}

func (w *window) protect(addr, size uint64, protection int) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_MPROTECT, uintptr(w.at(addr)), uintptr(size), uintptr(protection)); errno != 0 {
		return errno
	}
	return nil
}

// change has the host change one range, and reports whether it did. If not, the window is now empty.
func (w *window) change(mappings int64, do func() error) bool {
	defer w.charge(time.Now())
	fits := windows.mappings.Load()+mappings <= mappingLimit() || w.recount()
	w.mappings += mappings
	if windows.mappings.Add(mappings); fits && apartFromRemap(do) == nil {
		return true
	}
	w.hideAll()
	return false
}

// apartFromRemap makes a change while no file that ShowConstant may have mapped again is being exchanged for a copy.
func apartFromRemap(change func() error) error {
	hostfile.Remapping.RLock()
	defer hostfile.Remapping.RUnlock()
	return change()
}

// recount asks the host how many mappings the window has, since it joins those that adjoin. It reports whether
// that has made enough room to be worth asking again later.
func (w *window) recount() bool {
	listing, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return false
	}
	count := int64(1)
	for line := range bytes.Lines(listing) {
		digits, _, _ := bytes.Cut(line, []byte("-"))
		if start, err := strconv.ParseUint(string(digits), 16, 64); err == nil && start-uint64(w.Base()) < w.size {
			count++
		}
	}
	total := windows.mappings.Add(count - w.mappings)
	w.mappings = count
	return total <= mappingLimit()*3/4
}

func (w *window) show(addr, size uint64, access riscv.Access, do func() error) {
	mappings := int64(2)
	if w.Allows(addr) == 0 && w.Allows(addr-1)|w.Allows(addr+size) != 0 {
		mappings = 1 // it begins or ends where another does
	}
	if !w.change(mappings, do) {
		return
	}
	const pageCost = 200 // nanoseconds
	w.spent += pageCost * int64(size>>riscv.PageShift)
	for first, end := addr>>riscv.PageShift, (addr+size)>>riscv.PageShift; first < end; first = first&^63 + 64 {
		b, pages := w.blocks[first/64], pagesOf(first/64, first, end)
		w.shown += int64(bits.OnesCount64(pages &^ b.readable))
		if b.readable |= pages; access == riscv.Write {
			b.writable |= pages
		} else {
			b.writable &^= pages
		}
		w.blocks[first/64] = b
	}
}

// pagesOf returns the bits that a block has for the pages in [first, end).
func pagesOf(block, first, end uint64) uint64 {
	below := func(page uint64) uint64 { return 1<<(max(page, block*64)-block*64) - 1 }
	return below(end) &^ below(first)
}

func (w *window) ShowFile(addr, size uint64, file int, offset int64, access riscv.Access) {
	protection := unix.PROT_READ
	if access == riscv.Write {
		protection = writable
	}
	w.show(addr, size, access, func() error {
		// What it shows already are the same frames, or they would have been hidden.
		if w.showsAll(addr, size) || w.takeStaged(addr, size, offset) {
			return w.protect(addr, size, protection)
		}
		return w.replace(addr, size, protection, unix.MAP_SHARED|unix.MAP_POPULATE, file, offset)
	})
}

func (w *window) showsAll(addr, size uint64) bool {
	for first, end := addr>>riscv.PageShift, (addr+size)>>riscv.PageShift; first < end; first = first&^63 + 64 {
		if pagesOf(first/64, first, end)&^w.blocks[first/64].readable != 0 {
			return false
		}
	}
	return true
}

// Protect leaves the host's page tables filled, which takes a quarter of the time of emptying and filling them.
func (w *window) Protect() {
	type run struct{ first, end uint64 }
	var runs []run
	for _, number := range slices.Sorted(maps.Keys(w.blocks)) {
		b := w.blocks[number]
		for rest := b.writable; rest != 0; rest &= rest - 1 {
			page := number*64 + uint64(bits.TrailingZeros64(rest))
			if len(runs) == 0 || runs[len(runs)-1].end != page {
				runs = append(runs, run{first: page})
			}
			runs[len(runs)-1].end = page + 1
		}
		w.blocks[number] = block64{readable: b.readable}
	}
	for _, r := range runs {
		addr, size := r.first<<riscv.PageShift, (r.end-r.first)<<riscv.PageShift
		if !w.change(0, func() error { return w.protect(addr, size, unix.PROT_READ) }) {
			return
		}
	}
}

func (w *window) ShowConstant(addr uint64, pages []byte) {
	w.show(addr, uint64(len(pages)), riscv.Read, func() error {
		// Outside the window first: a host that refuses may still have unmapped the destination.
		size := uintptr(len(pages))
		w.unstage(addr, uint64(size))
		twin, _, errno := unix.RawSyscall6(unix.SYS_MREMAP, uintptr(unsafe.Pointer(&pages[0])), 0, size, unix.MREMAP_MAYMOVE, 0, 0)
		if errno != 0 {
			return w.showCopy(addr, pages) // they are not in a shared mapping
		}
		if _, _, errno = unix.RawSyscall(unix.SYS_MPROTECT, twin, size, unix.PROT_READ); errno == 0 {
			_, _, errno = unix.RawSyscall6(unix.SYS_MREMAP, twin, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, uintptr(w.at(addr)), 0)
		}
		if errno != 0 {
			unix.RawSyscall(unix.SYS_MUNMAP, twin, size, 0) // a failure only wastes address space
			return errno
		}
		return nil
	})
}

var zeros [riscv.PageSize]byte

func (w *window) showCopy(addr uint64, pages []byte) error {
	if bytes.Equal(pages, zeros[:]) {
		return w.replace(addr, riscv.PageSize, unix.PROT_READ, anonymous, -1, 0)
	}
	if err := w.replace(addr, uint64(len(pages)), writable, anonymous|unix.MAP_POPULATE, -1, 0); err != nil {
		return err
	}
	shown := unsafe.Slice((*byte)(w.at(addr)), len(pages))
	copy(shown, pages)
	return unix.Mprotect(shown, unix.PROT_READ)
}

func (w *window) Hide(first, count uint64) {
	end := min(first+count, w.size>>riscv.PageShift)
	if first >= end || !w.forget(first, end) {
		return
	}
	if len(w.blocks) == 0 {
		w.hideAll()
		w.spent += windows.shortest.Load()
		return
	}
	w.change(2, func() error {
		return w.replace(first<<riscv.PageShift, (end-first)<<riscv.PageShift, unix.PROT_NONE, anonymous, -1, 0)
	})
}

// forget takes the pages in [first, end) out of blocks, and reports whether there were any.
func (w *window) forget(first, end uint64) (found bool) {
	forgetIn := func(number uint64) {
		b, pages := w.blocks[number], pagesOf(number, first, end)
		if b.readable&pages == 0 {
			return
		}
		w.shown -= int64(bits.OnesCount64(b.readable & pages))
		if found = true; b.readable&^pages == 0 {
			delete(w.blocks, number)
		} else {
			w.blocks[number] = block64{b.readable &^ pages, b.writable &^ pages}
		}
	}
	if (end-first)/64 > uint64(len(w.blocks)) {
		for number := range w.blocks {
			forgetIn(number)
		}
		return found
	}
	for number := first / 64; number*64 < end; number++ {
		forgetIn(number)
	}
	return found
}

func (w *window) hideAll() {
	if w.mappings == 0 {
		return
	}
	hostfile.Remapping.RLock()
	defer hostfile.Remapping.RUnlock()
	// A process that is out of mappings is refused even one that would replace thousands. To take all rights away needs
	// none. What is there then stays counted, until the next try.
	if w.replace(0, w.size, unix.PROT_NONE, anonymous, -1, 0) == nil {
		windows.mappings.Add(-w.mappings)
		w.mappings = 0
	} else if err := w.protect(0, w.size, unix.PROT_NONE); err != nil {
		endProcess(fmt.Sprintf("jit: the host refused to empty a window: %v", err))
	}
	w.shown = 0
	clear(w.blocks)
}

// endProcess is for trouble that is this process's alone. It is started again, and its kernels are replayed from their logs.
// A panic of the caller's would halt its kernel for good, as a bug that every replay would meet.
func endProcess(why string) {
	go panic(why)
	select {}
}
