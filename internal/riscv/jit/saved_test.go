package jit

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
)

// trainedProfile returns the one profile that running the adder leaves in a cache.
func trainedProfile(t *testing.T, dir string) (f *file, packed []byte) {
	t.Helper()
	f, _ = runAdder(t, dir, lastGeneration)
	paths := SavedProfiles(dir)
	if len(paths) != 1 {
		t.Fatalf("the profiles are %v", paths)
	}
	packed, err := os.ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	return f, packed
}

// A process may end between any two of its renames.
func TestAProfileIsInTheCacheBeforeItsGeneration(t *testing.T) {
	dir := cacheDir(t)
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err == nil {
		defer unix.Close(watch)
		_, err = unix.InotifyAddWatch(watch, dir, unix.IN_MOVED_TO)
	}
	if err != nil {
		t.Skip("this host has no watch to spare: ", err)
	}
	f, _ := trainedProfile(t, dir)
	renames := make([]byte, 64<<10)
	if _, err := unix.Read(watch, renames); err != nil {
		t.Fatal(err)
	}
	for number := 1; number <= lastGeneration; number++ {
		before, _, stored := bytes.Cut(renames, []byte(filepath.Base(f.entry.generation(number).unsynced())))
		if saved := bytes.Count(before, []byte(filepath.Base(f.entry.profilePath()))); !stored || saved != number {
			t.Errorf("generation %d: stored: %v, after %d profiles", number, stored, saved)
		}
	}
}

func TestAProfileOutlivesItsTranslations(t *testing.T) {
	dir := cacheDir(t)
	trainedProfile(t, dir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), profileSuffix) {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	f, found := runAdder(t, dir, 0)
	if first := f.current.Load(); found || first.number != lastGeneration || first.previous != nil {
		t.Errorf("found at once: %v. It has generation %d, after %v", found, first.number, first.previous)
	}
}

func TestAnEmptyCacheBeginsWithTheProfileThatAnImageCarries(t *testing.T) {
	trained, packed := trainedProfile(t, cacheDir(t))
	engine := newEngine(t, cacheDir(t)).Engine
	FallBackOn(engine, func(name string) []byte {
		return map[string][]byte{filepath.Base(trained.entry.profilePath()): packed}[name]
	})
	for variant, want := range []int{lastGeneration, 0} {
		f := engine.File(&trained.text, variant, false).(*file)
		if f.obtainFirst(); f.Pending() || f.Generation() != want {
			t.Errorf("variant %d begins with generation %d, not %d", variant, f.Generation(), want)
		}
	}
}

func TestAnyProfileGivesRightCodeAtOnce(t *testing.T) {
	f, packed := trainedProfile(t, cacheDir(t))
	for seed := range uint64(20) {
		p, err := ReadProfile(bytes.NewReader(packed))
		if err != nil {
			t.Fatal(err)
		}
		random := rand.New(rand.NewPCG(seed, 0))
		for range 10 * seed {
			p.samples[sample{random.Uint32() >> random.IntN(32), random.Uint32() >> random.IntN(32)}] = int64(random.Uint32() >> random.IntN(32))
		}
		if p, err = ReadProfile(bytes.NewReader(p.pack())); err != nil {
			t.Fatal(err)
		}
		dir := cacheDir(t)
		p.Translate(dir, f.text.Content)
		if f, found := runAdder(t, dir, 0); !found || f.Generation() != lastGeneration {
			t.Fatalf("seed %d: found at once: %v, with generation %d", seed, found, f.Generation())
		}
	}
}

func TestWhatIsNoProfileIsRefused(t *testing.T) {
	_, packed := trainedProfile(t, cacheDir(t))
	bad := map[string][]byte{"empty": nil, "text": []byte("hello"), "cut short": packed[:len(packed)-9]}
	for name, spoil := range map[string]func(*profileHeader){
		"another format":     func(h *profileHeader) { h.Magic[len(h.Magic)-1]++ },
		"a later generation": func(h *profileHeader) { h.Generation++ },
		"no slot":            func(h *profileHeader) { h.Key.Variant = -1 },
		"long vectors":       func(h *profileHeader) { h.Key.VectorSize = riscv.MaxVLEN },
	} {
		p, _ := ReadProfile(bytes.NewReader(packed))
		spoil(&p.header)
		bad[name] = p.pack()
	}
	for name, b := range bad {
		if _, err := ReadProfile(bytes.NewReader(b)); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}
