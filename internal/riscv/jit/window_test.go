package jit

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
)

// A heap that grows by one page at a time makes more changes than a process may have mappings, and the host joins them all.
func TestAWindowOutlastsTheCountOfItsChanges(t *testing.T) {
	const mostPages = 1 << 16
	w, pages := new(engine).NewWindow(0), mappingLimit()+1
	if w == nil || pages > mostPages {
		t.Skip("this host has no windows, or allows too many mappings")
	}
	defer w.Close()
	file, err := unix.MemfdCreate("frames", unix.MFD_CLOEXEC) // left empty, so that no memory is needed
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(file)
	for page := range pages {
		w.ShowFile(uint64(page+1)*riscv.PageSize, riscv.PageSize, file, page*riscv.PageSize, riscv.Write)
	}
	if w.Shown() != pages {
		t.Errorf("the window shows %d pages of %d", w.Shown(), pages)
	}
}

// A stage must allow nothing that has not been shown, and must not outlast anything else that is mapped there.
func TestAStagedPageIsShownOnlyWhenAskedAndAsAsked(t *testing.T) {
	const at, pages = 1 << 20, 8
	w := new(engine).NewWindow(0)
	if w == nil {
		t.Skip("this host has no windows")
	}
	defer w.Close()
	file, err := unix.MemfdCreate("frames", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(file)
	for frame := range int64(2 * pages) {
		if _, err := unix.Pwrite(file, bytes.Repeat([]byte{byte(frame + 1)}, riscv.PageSize), frame*riscv.PageSize); err != nil {
			t.Fatal(err)
		}
	}
	addr := func(page int) uint64 { return at + uint64(page)*riscv.PageSize }
	show := func(page int, frame int64) {
		w.ShowFile(addr(page), riscv.PageSize, file, frame*riscv.PageSize, riscv.Write)
	}
	// The host's kernel does the load, so that a fault is only an error.
	expect := func(want ...byte) {
		t.Helper()
		for page := range want {
			var got [1]byte
			if _, err := unix.Pwrite(file, unsafe.Slice((*byte)(w.(*window).at(addr(page))), 1), 2*pages*riscv.PageSize); err == nil {
				_, _ = unix.Pread(file, got[:], 2*pages*riscv.PageSize)
			}
			if got[0] != want[page] {
				t.Errorf("page %d shows %d, not %d (0 is no access)", page, got[0], want[page])
			}
		}
	}
	w.Stage(at, pages*riscv.PageSize, file, 0)
	expect(0, 0)
	show(0, 0)
	show(1, 1)
	expect(1, 2, 0)
	show(3, pages)
	w.Hide(addr(3)>>riscv.PageShift, 1)
	show(2, 2)
	show(3, 3)
	expect(1, 2, 3, 4, 0)
	w.Stage(addr(4), 2*riscv.PageSize, file, 4*riscv.PageSize)
	show(4, pages+1)
	expect(1, 2, 3, 4, pages+2, 0)
}
