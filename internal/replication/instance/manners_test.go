package instance

import (
	"maps"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
	"rookery/internal/replication/cores"
	"rookery/internal/replication/replica"
)

func TestLoopsAreDealtOutEvenlyOnEachHost(t *testing.T) {
	for hosts, want := range map[int]map[int]int{1: {1: 16, 2: 16, 3: 16, 4: 16}, 4: {1: 4, 2: 4, 3: 4, 4: 4}, 8: {cores.Any: 8}} {
		layout, got := replica.Layout{Kernels: 64, Hosts: hosts}, map[int]int{}
		for id := range layout.Kernels {
			if layout.HostOf(id) == 0 {
				m := cores.Manners{Cores: 4, Place: func() (int, int) { return placeOnHost(layout, id) }}
				m.Decide(cores.Situation{Paced: true, Load: cores.Load{Busy: 1}})
				got[m.Claim(machine.Hints{}).Home]++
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
		bindThread(unix.Gettid(), cores.Only(1))
		report()
		defer becomeGuestThread(false)()
		report()
	}()
	if bound, freed := <-counts, <-counts; bound != 1 || freed != runtime.NumCPU() {
		t.Errorf("a thread has %d cores when it is bound, and then %d of %d", bound, freed, runtime.NumCPU())
	}
}
