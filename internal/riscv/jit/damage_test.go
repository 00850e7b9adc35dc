package jit

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/storage/hostfile"
)

// rewrite changes a file in place, to what edit makes of its bytes.
func rewrite(edit func(content []byte) []byte) func(string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, edit(content), 0o600))
	}
}

func noise(size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// damages are what may happen to any file of the cache.
var damages = map[string]func(path string) error{
	"missing":   os.Remove,
	"empty":     func(path string) error { return os.Truncate(path, 0) },
	"cut short": rewrite(func(b []byte) []byte { return b[:len(b)/2] }),
	"torn":      rewrite(func(b []byte) []byte { clear(b[len(b)/2:]); return b }),
	"zeroed":    rewrite(func(b []byte) []byte { clear(b); return b }),
	"noise":     rewrite(func(b []byte) []byte { return noise(max(len(b), 64)) }),
	"huge":      func(path string) error { return os.Truncate(path, 1<<40) },
	"a folder":  func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	"a FIFO":    func(path string) error { return errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)) },
	"endless":   func(path string) error { return errors.Join(os.Remove(path), os.Symlink("/dev/zero", path)) },
}

// A user is one process's use of the cache: it runs a text of the image, and a program that a guest has built.
type user struct {
	engine *countingEngine
	space  *rt.Space
	text   *file
}

func newUser(t *testing.T, dir string) *user {
	u := &user{engine: newEngine(t, dir)}
	u.space = rt.NewSpace(riscv.NewCore(0, u.engine))
	t.Cleanup(u.space.Core.Close)
	u.space.Load(dataAt, []byte{0}, rt.All)
	u.text = u.engine.File(u.space.MapText(farCode, adder(3)), 0, false).(*file)
	u.space.LoadProgram(nearCode, adder(5))
	wasteTime(u.space)
	return u
}

// run checks what both programs compute, until the text has reached a generation.
func (u *user) run(t *testing.T, generation int) {
	t.Helper()
	for u.text.Pending() || u.text.Generation() < generation {
		r := riscv.Registers{PC: farCode, X: [32]uint64{a2: dataAt}}
		if executed, _ := u.space.Core.Run(u.space.View, &r, 300_000); r.X[a0] != executed {
			t.Fatalf("%d instructions added %d", executed, r.X[a0])
		}
	}
	if far, near := laps(t, u.engine, u.space, farCode, dataAt, 0), laps(t, u.engine, u.space, nearCode, dataAt, 0); far != 3 || near != 5 {
		t.Fatalf("the programs add %v and %v", far, near)
	}
}

// The files of a cache, by kind.
var kinds = map[string]string{"image": "*-[0-9]", "copy": "*-????????????????", "lock": "*.lock0", "samples": "*.samples"}

// Each kind of file suffers each damage while one process is using it. That process, and one that starts afterwards,
// must both go on to the last generation and compute what is right.
func TestNoDamageToTheCacheChangesAResult(t *testing.T) {
	for kind, pattern := range kinds {
		for name, damage := range damages {
			t.Run(kind+" is "+name, func(t *testing.T) {
				defer time.AfterFunc(time.Minute, func() { panic(t.Name() + ": it hangs") }).Stop()
				dir := cacheDir(t)
				first := newUser(t, dir)
				first.run(t, 0)
				first.text.handing.Lock() // so that it stays at this generation for now
				first.text.entry.addBatch(noise(batchSize))
				for !settled(dir) {
					time.Sleep(time.Millisecond)
				}
				if kind == "lock" { // which is only looked at when an image is missing
					os.Remove(string(first.text.entry.generation(0)))
				}
				paths, _ := filepath.Glob(filepath.Join(dir, pattern))
				if len(paths) == 0 {
					t.Fatal("there is no such file")
				}
				for _, path := range paths {
					if err := damage(path); err != nil && !errors.Is(err, os.ErrNotExist) { // a huge file has the others pruned
						t.Fatal(err)
					}
				}
				first.run(t, 0)
				newUser(t, dir).run(t, lastGeneration)
				first.text.handing.Unlock()
				first.run(t, lastGeneration)
			})
		}
	}
}

func TestAMappedFileKeepsItsBytes(t *testing.T) {
	for _, full := range []bool{false, true} {
		entry, content := cacheEntry(cacheDir(t)+"/image"), noise(3*riscv.PageSize+5)
		mapped := entry.store(content)
		for !settled(filepath.Dir(string(entry))) {
			time.Sleep(time.Millisecond)
		}
		for round := range 3 { // from the second on, it is the spare that is overwritten
			paths, _ := filepath.Glob(filepath.Dir(string(entry)) + "/*")
			if full { // no spare can be made in a folder that has gone
				moved := cacheDir(t) + "/moved"
				os.Rename(filepath.Dir(string(entry)), moved)
				os.WriteFile(filepath.Dir(string(entry)), nil, 0o600)
				paths, _ = filepath.Glob(moved + "/*")
			}
			for _, path := range paths {
				damages["zeroed"](path)
			}
			if !bytes.Equal(mapped, content) {
				t.Fatalf("it has changed in round %d", round)
			}
		}
		unmap(mapped)
	}
}

func TestAFileThatIsBeingWrittenIsNotUsed(t *testing.T) {
	entry := cacheEntry(cacheDir(t) + "/image")
	unmap(entry.store(noise(riscv.PageSize)))
	for !settled(filepath.Dir(string(entry))) {
		time.Sleep(time.Millisecond)
	}
	writer, err := os.OpenFile(string(entry), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if entry.load() != nil {
		t.Error("it was mapped")
	}
}

// What is stale is whole, and was right for another program, another build of the translator, or an earlier file of its name.
func TestAStaleFileIsNotRun(t *testing.T) {
	for name, plant := range map[string]func(t *testing.T, other, ours cacheEntry) error{
		"another program's": func(_ *testing.T, other, ours cacheEntry) error { return os.Rename(string(other), string(ours)) },
		"another build's": func(_ *testing.T, other, ours cacheEntry) error {
			build, _ := hostIdentity()
			cacheEntry(strings.Replace(string(ours), build, "0123456789abcdef", 1)).store(other.load())
			return os.Remove(string(ours))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := cacheDir(t)
			ours, _ := runAdder(t, dir, 0)
			engine := newEngine(t, dir)
			s := rt.NewSpace(riscv.NewCore(0, engine))
			defer s.Core.Close()
			other := engine.File(s.MapText(farCode, adder(4)), 0, false).(*file)
			other.obtain(0, nil)
			for !settled(dir) {
				time.Sleep(time.Millisecond)
			}
			if err := plant(t, other.entry.generation(0), ours.entry.generation(0)); err != nil {
				t.Fatal(err)
			}
			if _, found := runAdder(t, dir, 0); found {
				t.Error("it was used")
			}
		})
	}
}

// lockVariable makes the test binary a process that takes the lock of an entry, and never finishes.
const lockVariable = "ROOKERY_TEST_LOCK"

func TestADeadOrStoppedMakerHoldsNobodyUp(t *testing.T) {
	if entry := cacheEntry(os.Getenv(lockVariable)); entry != "" {
		entry.await(func() bool { return false })
		os.WriteFile(string(entry)+".new123", noise(riscv.PageSize), 0o600)
		fmt.Println("locked")
		time.Sleep(time.Hour)
	}
	for _, fate := range []unix.Signal{unix.SIGKILL, unix.SIGSTOP} {
		u := newUser(t, cacheDir(t))
		maker := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		maker.Env = append(os.Environ(), lockVariable+"="+string(u.text.entry.generation(0)))
		said, _ := maker.StdoutPipe()
		if err := maker.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { maker.Wait() })
		if _, err := fmt.Fscanln(said, new(string)); err != nil {
			t.Fatal(err)
		}
		r := riscv.Registers{PC: farCode, X: [32]uint64{a2: dataAt}}
		if executed, _ := u.space.Core.Run(u.space.View, &r, 300_000); executed != 300_000 || r.X[a0] != executed {
			t.Fatalf("while the maker lives, %d instructions added %d", executed, r.X[a0])
		}
		maker.Process.Signal(fate)
		u.run(t, 0)
	}
}

func TestAFileWithoutALeaseKeepsItsBytes(t *testing.T) {
	if !alone(t) {
		return
	}
	mostLeases = func() int { return 0 }
	entry, content := cacheEntry(cacheDir(t)+"/image"), noise(3*riscv.PageSize+5)
	stored := entry.store(content)
	for !settled(filepath.Dir(string(entry))) {
		time.Sleep(time.Millisecond)
	}
	loaded := entry.load()
	if err := damages["zeroed"](string(entry)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(stored, content) || !bytes.Equal(loaded, content) {
		t.Error("it has changed")
	}
	if entry.load() != nil {
		t.Error("the damaged file was loaded")
	}
}

// A lease that is given up unasked is what a process finds that has been stopped for too long, before it hears the signal.
func TestNothingIsVouchedForOnceALeaseHasLapsed(t *testing.T) {
	if entry := cacheEntry(os.Getenv(lockVariable)); entry != "" {
		mapped := entry.store(noise(3 * riscv.PageSize))
		for !settled(filepath.Dir(string(entry))) {
			time.Sleep(time.Millisecond)
		}
		Vouch()
		leases.Lock()
		l := leases.all[&mapped[0]]
		leases.Unlock()
		if l == nil {
			fmt.Println("no lease")
			return
		}
		unix.FcntlInt(l.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		damages["cut short"](string(entry))
		started = started.Add(-time.Minute)
		Vouch()
		fmt.Println("vouched")
		return
	}
	sleeper := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	sleeper.Env = append(os.Environ(), lockVariable+"="+cacheDir(t)+"/image")
	said, _ := sleeper.CombinedOutput()
	if bytes.Contains(said, []byte("no lease")) {
		t.Skip("this file system gives no leases")
	} else if !bytes.Contains(said, []byte("cannot be trusted")) || bytes.Contains(said, []byte("vouched")) {
		t.Errorf("it said %.500s", said)
	}
}

// Each goroutine stands for an instance. This looks as TestInstancesShareNothingWritable does.
func TestSamplesAreOpenInOneProcessAtATime(t *testing.T) {
	entry := cacheEntry(cacheDir(t) + "/text")
	var users sync.WaitGroup
	var added atomic.Int64
	var done atomic.Bool
	for range 4 {
		users.Go(func() {
			for i := 0; i < 100_000 && !done.Load(); i++ {
				if _, ok := entry.addBatch(make([]byte, sampleSize)); ok {
					added.Add(sampleSize)
				}
				entry.readBatches(newTally(), sampleSize)
			}
		})
	}
	for range 1000 {
		open := map[string]bool{}
		fds, _ := filepath.Glob("/proc/self/fd/*")
		for _, fd := range fds {
			name, _ := os.Readlink(fd)
			if open[name] && strings.HasPrefix(name, string(entry)) && !strings.HasSuffix(name, ".lock") && !done.Swap(true) {
				t.Errorf("%s is open twice", name)
			}
			open[name] = true
		}
	}
	done.Store(true)
	users.Wait()
	if size, _ := entry.addBatch(make([]byte, sampleSize)); size != added.Add(sampleSize) {
		t.Errorf("%d bytes of %d are left", size, added.Load())
	}
}

func TestATranslationIsSharedOnlyOnceItsTextIsVouchedFor(t *testing.T) {
	dir := cacheDir(t)
	var inTime atomic.Bool
	VouchForTextsWith(func([]byte) {
		if images, _ := filepath.Glob(filepath.Join(dir, kinds["image"])); len(images) == 0 && settled(dir) {
			inTime.Store(true)
		}
	})
	defer textVoucher.Store(nil)
	if runAdder(t, dir, 0); !inTime.Load() {
		t.Error("nobody was asked before it was in the cache")
	}
}

func TestATranslationIsWatchedOnlyWhileItIsUsed(t *testing.T) {
	entry := cacheEntry(cacheDir(t) + "/image")
	unmap(entry.generation(0).store(noise(16 * riscv.PageSize)))
	f := openFile(riscv.Text{}, 0, fileKey{}, entry)
	defer unmap(f.current.Load().image)
	var inUse func() bool
	withWatch(f.current.Load().image, func(w *hostfile.Watch) { inUse = w.InUse })
	if inUse == nil {
		t.Skip("the file system gives no leases, so the translation has been copied")
	}
	use := f.Use()
	runtime.GC()
	during := inUse()
	runtime.KeepAlive(use)
	runtime.GC()
	if after := inUse(); !during || after {
		t.Errorf("it counts as in use: %v, and afterwards: %v", during, after)
	}
}
