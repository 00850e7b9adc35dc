package instance

import (
	"maps"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/replica"
)

func TestLoopsAreDealtOutEvenlyOnEachHost(t *testing.T) {
	const cores = 4
	for hosts, want := range map[int]map[int]int{1: {1: 16, 2: 16, 3: 16, 4: 16}, 4: {1: 4, 2: 4, 3: 4, 4: 4}, 8: {anyCore: 8}} {
		layout, got := replica.Layout{Kernels: 64, Hosts: hosts}, map[int]int{}
		for id := range layout.Kernels {
			if layout.HostOf(id) == 0 {
				got[coreOfLoop(layout, id, cores)]++
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("with %d hosts, the cores have %v loops, and not %v", hosts, got, want)
		}
	}
}

func TestAGuestsThreadLeavesTheCoreOfItsLoop(t *testing.T) {
	counts := make(chan int)
	go func() {
		report := func() {
			var set unix.CPUSet
			_ = unix.SchedGetaffinity(0, &set) // an empty set fails the test
			counts <- set.Count()
		}
		runtime.LockOSThread()
		bindThread(unix.Gettid(), only(1))
		report()
		defer becomeGuestThread(false)()
		report()
	}()
	if bound, freed := <-counts, <-counts; bound != 1 || freed != runtime.NumCPU() {
		t.Errorf("a thread has %d cores when it is bound, and then %d of %d", bound, freed, runtime.NumCPU())
	}
}

func TestABoundLoopGoesWithItsTurn(t *testing.T) {
	for _, c := range []struct {
		home, turn int
		since      int64
		want       coreRange
	}{
		{1, 2, 0, only(2)}, {1, 7, turnMemory - 1, only(7)}, {1, 7, turnMemory, coreRange{1, 4}},
		{4, anyCore, 0, coreRange{1, 4}}, {5, anyCore, 0, coreRange{5, 8}}, {anyCore, 2, 0, coreRange{}},
	} {
		m := manners{home: c.home}
		if got := m.coresBeside(c.turn, c.since); got != c.want {
			t.Errorf("%+v: the loop is on cores %v", c, got)
		}
	}
}
