package jit

import (
	"encoding/binary"
	"math"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// collect returns once the collector has freed enough.
func collect(t *testing.T, enough func() bool) {
	t.Helper()
	for start := time.Now(); !enough(); time.Sleep(time.Millisecond) {
		if runtime.GC(); time.Since(start) > time.Minute {
			t.Fatal("copies that nobody has are not freed")
		}
	}
}

// keepMany asks for copies that all differ, and returns those that it gets.
func keepMany(e riscv.Engine, first, count int) (texts []*riscv.Text) {
	for i := range count {
		var page [riscv.PageSize]byte
		binary.LittleEndian.PutUint64(page[:], uint64(first+i))
		if text := e.Keep([]*[riscv.PageSize]byte{&page}); text != nil {
			texts = append(texts, text)
		}
	}
	return texts
}

func TestCopiesAreBoundedOnlyWhileInUse(t *testing.T) {
	const most = maxWeight / leastWeight
	e := newEngine(t, "").Engine.(*engine)
	for round := range 3 {
		if got := len(keepMany(e, round*2*most, 2*most)); got < most/2 {
			t.Fatalf("round %d made only %d copies", round, got)
		}
		collect(t, func() bool { return e.weight.Load() == recentWeight })
	}
	if got := len(keepMany(newEngine(t, "").Engine, 0, 2*most)); got != most {
		t.Errorf("%d copies were in use at once", got)
	}
}

func TestACopyStaysMappedJustWhileACoreHasIt(t *testing.T) {
	dir := cacheDir(t)
	mappings := func() int {
		maps, _ := os.ReadFile("/proc/self/maps")
		return strings.Count(string(maps), dir)
	}
	counting := newEngine(t, dir)
	e := counting.Engine.(*engine)
	s := rt.NewSpace(riscv.NewCore(0, counting))
	defer s.Core.Close()
	frames := s.LoadProgram(nearCode, adder(1))
	s.Load(dataAt, []byte{0}, rt.All)
	wasteTime(s)
	laps(t, counting, s, nearCode, dataAt, 0)
	before := mappings()
	if counting.copies != 1 || before == 0 {
		t.Fatalf("%d copies have %d mappings", counting.copies, before)
	}

	e.cache.dir = "" // for speed
	keepMany(e, 0, recentWeight/leastWeight+1)
	collect(t, func() bool { return e.weight.Load() == recentWeight+leastWeight })
	if step := laps(t, counting, s, nearCode, dataAt, 0); step != 1 || mappings() != before {
		t.Fatalf("no longer recent, it has a step of %v and %d of its %d mappings", step, mappings(), before)
	}

	s.Core.Modify(frames[0])
	collect(t, func() bool { return mappings() == 0 && settled(dir) })
}

// Such a copy must not end as it begins, for then no store would take it from its view.
func TestACopyWithOneFrameTwice(t *testing.T) {
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	f := s.Load(nearCode, adder(1), 0)[0]
	s.MapProgram(nearCode, []*riscv.Frame{f, f})
	s.Load(dataAt, []byte{0}, rt.All)
	wasteTime(s)
	laps(t, engine, s, nearCode, dataAt, 0)
	s.Core.Modify(f)
	copy(f.Bytes[:], adder(2))
	if step := laps(t, engine, s, nearCode, dataAt, 0); step != 2 || engine.copies == 0 {
		t.Errorf("the mean step is %v, after %d copies", step, engine.copies)
	}
}

// It is not parallel, since the limit is the whole process's.
func TestWhatNoCacheTakesIsBounded(t *testing.T) {
	e := newEngine(t, "").Engine
	text := keepMany(e, 0, 1)[0]
	translate := func() image { return build(textSource(text, riscv.NoSlot, false), "", func() {}) }
	built := translate()
	if built == nil {
		t.Fatal("nothing was translated")
	}
	unmap(built[:cap(built)])
	private.Lock()
	if private.sizes[&built[0]] != 0 {
		t.Error("a translation that has been freed still counts")
	}
	private.Unlock()

	defer LimitPrivateMemory(math.MaxInt64)
	LimitPrivateMemory(0)
	if translate() != nil {
		t.Error("a translation was kept beyond the limit")
	}
	if len(keepMany(e, 1, 1)) != 0 {
		t.Error("a copy was kept beyond the limit")
	}
}
