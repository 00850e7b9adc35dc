package jit

import (
	"testing"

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
