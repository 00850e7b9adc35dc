package jit

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/storage/hostfile"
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

// aloneVariable marks a test binary that runs one test, which does to its process what others could not bear.
const aloneVariable = "ROOKERY_TEST_ALONE"

// alone reports whether the test has a process of its own. If not, it has now been run in one.
func alone(t *testing.T) bool {
	if os.Getenv(aloneVariable) != "" {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), aloneVariable+"=1")
	if said, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %.2000s", err, said)
	}
	return false
}

// takeMappings takes so many, or all that are left, and reports whether it got them. It does not allocate.
func takeMappings(file int, count int64) bool {
	for range count {
		if _, err := unix.MmapPtr(file, 0, nil, riscv.PageSize, unix.PROT_READ, unix.MAP_SHARED); err != nil {
			return false
		}
	}
	return true
}

func windowOnEmptyFile(t *testing.T) (w riscv.Window, file int) {
	if w = new(engine).NewWindow(0); w == nil || mappingLimit() > 1<<16 {
		t.Skip("this host has no windows, or allows too many mappings")
	}
	file, err := unix.MemfdCreate("frames", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	return w, file
}

func TestAWindowLeavesMappingsWhenTheOtherCachesAreFull(t *testing.T) {
	if !alone(t) {
		return
	}
	w, file := windowOnEmptyFile(t)
	takeMappings(file, hostfile.Mappings().Store+hostfile.Mappings().Translations)
	most := int64(0)
	for page := range uint64(mappingLimit()) {
		if w.ShowFile(2*page*riscv.PageSize, riscv.PageSize, file, 0, riscv.Read); w.Shown() < most {
			break
		}
		most = w.Shown()
	}
	for page := range uint64(most - 10) {
		w.ShowFile(2*page*riscv.PageSize, riscv.PageSize, file, 0, riscv.Read)
	}
	if w.Shown() < most-10 || !takeMappings(file, mappingLimit()/8) {
		t.Errorf("a window of %d scattered pages leaves too few mappings", w.Shown())
	}
}

func TestAWindowCanBeEmptiedWithNoMappingLeft(t *testing.T) {
	if !alone(t) {
		return
	}
	w, file := windowOnEmptyFile(t)
	page := unsafe.Slice((*byte)(w.(*window).at(riscv.PageSize)), 1)
	if _, err := unix.Pwrite(file, []byte{1}, 0); err != nil {
		t.Fatal(err)
	}
	w.ShowFile(riscv.PageSize, riscv.PageSize, file, 0, riscv.Read)
	const size = 64 * riscv.PageSize
	ballast, _ := unix.Mmap(file, 0, size, unix.PROT_NONE, unix.MAP_SHARED)
	for at := 0; at < size; at += 2 * riscv.PageSize {
		unix.Mprotect(ballast[at:][:riscv.PageSize], unix.PROT_READ)
	}
	func() {
		defer unix.Munmap(ballast) // so that Go can go on
		takeMappings(file, 1<<20)
		w.Hide(1, 1)
	}()
	if _, err := unix.Pwrite(file, page, 0); err != unix.EFAULT || w.Shown() != 0 {
		t.Errorf("a load from the hidden page gives %v, and %d pages are shown", err, w.Shown())
	}
}

func TestTranslationsKeepToTheirShareOfMappings(t *testing.T) {
	if !alone(t) {
		return
	}
	const room = 5
	engine := newEngine(t, cacheDir(t))
	s := rt.NewSpace(riscv.NewCore(0, engine))
	s.Load(dataAt, []byte{0}, rt.All)
	codeMappings.Store(hostfile.Mappings().Translations - room)
	whole := 0
	for step := range 4 * room {
		f := engine.File(s.MapText(nearCode, adder(step)), 0, false).(*file)
		if f.obtain(0, nil); f.Entry(0) != 0 {
			whole++
		}
		if got := laps(t, engine, s, nearCode, dataAt, 0); got != float64(step) {
			t.Errorf("text %d has a mean step of %v", step, got)
		}
	}
	if whole == 0 || whole > room {
		t.Errorf("%d texts were translated whole", whole)
	}
}
