package jit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/storage/hostfile/disktest"
)

// runAdder runs a text on a new engine, as another process would, until its file has a generation.
func runAdder(t *testing.T, dir string, generation int) (f *file, foundAtOnce bool) {
	t.Helper()
	engine := newEngine(t, dir)
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	s.Load(dataAt, []byte{0}, rt.All)
	f = engine.File(s.MapText(farCode, adder(3)), 0, false).(*file)
	foundAtOnce = !f.Pending()
	for r, ran := (riscv.Registers{PC: farCode, X: [32]uint64{a2: dataAt}}), false; !ran; {
		ran = !f.Pending() && f.Generation() >= generation
		before := r.X[a0]
		if executed, _ := s.Core.Run(s.View, &r, 300_000); r.X[a0]-before != executed {
			t.Fatalf("%d instructions added %d", executed, r.X[a0]-before)
		}
	}
	if engine.instructions == 0 {
		t.Fatal("no generated code ran")
	}
	f.handing.Lock() // so that nothing more is written
	for !settled(dir) {
		time.Sleep(time.Millisecond)
	}
	return f, foundAtOnce
}

// settled reports whether no image is waiting to be synced.
func settled(dir string) bool {
	_, boot := hostIdentity()
	unsynced, _ := filepath.Glob(filepath.Join(dir, "*"+boot))
	return len(unsynced) == 0
}

func TestProcessesShareATranslation(t *testing.T) {
	dir := cacheDir(t)
	runAdder(t, dir, 0)
	if _, found := runAdder(t, dir, 0); !found {
		t.Error("the second process did not find it")
	}
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		if rights := strings.Fields(line)[1]; rights[1] == 'w' && (rights[2] == 'x' || strings.Contains(line, dir)) {
			t.Errorf("writable code: %s", line)
		}
	}
}

func TestSamplesLeadToTheLastGeneration(t *testing.T) {
	for _, dir := range []string{cacheDir(t), ""} {
		runAdder(t, dir, lastGeneration)
		if dir == "" {
			continue
		}
		if f, found := runAdder(t, dir, 0); !found || f.Generation() != lastGeneration {
			t.Errorf("another process has generation %d", f.Generation())
		}
		if earlier, _ := filepath.Glob(filepath.Join(dir, fmt.Sprintf("*-[0-%d]", lastGeneration-1))); len(earlier) > 0 {
			t.Errorf("left behind: %s", earlier)
		}
	}
}

func TestABadCacheOnlyCostsTime(t *testing.T) {
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = 20 * time.Millisecond
	for name, spoil := range map[string]func(entry cacheEntry) error{
		"cut short": func(entry cacheEntry) error { return os.Truncate(string(entry), 100) },
		"one bit is wrong, and its time is as before": func(entry cacheEntry) error {
			if entry.load() == nil {
				return errors.New("it cannot be loaded")
			}
			time.Sleep(20 * time.Millisecond) // a tick of the file system's clock
			info, _ := os.Stat(string(entry))
			content, err := os.ReadFile(string(entry))
			content[len(content)-checksumSize-1] ^= 1
			return errors.Join(err, os.WriteFile(string(entry), content, 0o600), os.Chtimes(string(entry), time.Time{}, info.ModTime()))
		},
		"it has another's name": func(entry cacheEntry) error {
			return os.Rename(string(entry), strings.TrimSuffix(string(entry), "0")+"1")
		},
		"written before a loss of power": func(entry cacheEntry) error {
			return os.Rename(string(entry), string(entry)+".an-earlier-boot")
		},
		"its maker is stopped": func(entry cacheEntry) error {
			lock, err := os.Open(string(entry) + ".lock0")
			t.Cleanup(func() { lock.Close() })
			return errors.Join(err, unix.Flock(int(lock.Fd()), unix.LOCK_EX), os.Remove(string(entry)))
		},
		"not a folder": func(entry cacheEntry) error {
			dir := filepath.Dir(string(entry))
			os.RemoveAll(dir)
			return os.WriteFile(dir, nil, 0o600)
		},
	} {
		dir := filepath.Join(cacheDir(t), "cache")
		first, _ := runAdder(t, dir, 0)
		if err := spoil(first.entry.generation(0)); err != nil {
			t.Fatal(err)
		}
		if _, found := runAdder(t, dir, 0); found {
			t.Errorf("%s: it was used", name)
		}
	}
}

// The size is that of cc1's translation.
func BenchmarkLoad(b *testing.B) {
	entry := cacheEntry(cacheDir(b) + "/image")
	unmap(entry.store(make(image, 146<<20)))
	for b.Loop() {
		unmap(entry.load())
	}
}

func TestPruningKeepsTheNewest(t *testing.T) {
	dir := t.TempDir()
	for i, name := range []string{"old", "middle", "new"} {
		path, when := filepath.Join(dir, name), time.Unix(int64(i+1), 0)
		if os.WriteFile(path, make([]byte, 1<<20), 0o600) != nil || os.Chtimes(path, when, when) != nil {
			t.Fatal("cannot write", path)
		}
	}
	prune(dir, 5<<19)
	if left, _ := os.ReadDir(dir); len(left) != 2 || left[0].Name() != "middle" || left[1].Name() != "new" {
		t.Errorf("left: %v", left)
	}
}

// Guests choose what is in a text, and in its headers.
func FuzzTranslatesAnything(f *testing.F) {
	self, _ := os.ReadFile("/proc/self/exe")
	f.Add(self[:3*riscv.PageSize], uint16(0), uint32(100))
	f.Add([]byte("\x7fELF"), uint16(riscv.PageSize), uint32(0))
	f.Fuzz(func(t *testing.T, content []byte, offset uint16, sampled uint32) {
		for _, direct := range []bool{false, true} {
			src := textSource(&riscv.Text{Content: content, Offset: uint64(offset), End: 1 << 20}, int(offset%2)-1, direct)
			src.samples = map[sample]int64{{sampled, 50}: 1, {0, 9}: 5}
			if _, err := translate(src, make([]byte, imageBound(len(src.text))), make([]emitter, 1)); err != nil {
				t.Log(err) // which only leaves it to the interpreter
			}
		}
	})
}

func TestTheCacheLeavesMostOfItsDisk(t *testing.T) {
	dir := disktest.Small(t, "64m")
	if dir == "" {
		return
	}
	if err := os.WriteFile(dir+"/of-another-build", make([]byte, 15<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	stored := 0
	for i := range 100 { // each stays mapped
		if (cache{dir}).entry([32]byte{byte(i)}).store(make(image, 1<<20)) != nil {
			stored++
		}
	}
	if stored < 8 || stored > 16 {
		t.Errorf("it took %d MiB of 64", stored)
	}
}
