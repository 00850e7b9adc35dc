package instance

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTurnsKeepCoresOfTheirOwn(t *testing.T) {
	a := &arbiter{cores: runtime.NumCPU()}
	if a.cores > mostBound {
		t.Skip("so large a host binds nothing")
	}
	for range a.cores {
		a.running = append(a.running, new(claimant))
	}
	a.bind(true)
	freed := a.running[0].core
	// The first makes way for one whose last core is another's by now, and one too many comes back with the rest of its turn.
	newcomer, extra := &claimant{core: a.cores}, &claimant{core: 1}
	a.running = append(a.running[1:], newcomer, extra)
	a.bind(true)
	if cores := [2]int{newcomer.core, extra.core}; cores != [2]int{freed, anyCore} && cores != [2]int{anyCore, freed} {
		t.Errorf("they have the cores %v, and only %d was free", cores, freed)
	}
	if a.bind(false); newcomer.word() != mayGo || extra.word() != mayGo {
		t.Error("turns stay bound though nobody waits")
	}
}

func TestAThreadFollowsItsBinding(t *testing.T) {
	counts := make(chan int)
	var measure func()
	measure = func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		if unix.Gettid() == unix.Getpid() {
			go measure()
			select {}
		}
		var b binding
		bound := anyCore
		for _, word := range []byte{onCore + 1, mustWait} {
			b.hear(word)
			bound = b.follow(bound)
			var set unix.CPUSet
			_ = unix.SchedGetaffinity(0, &set) // an error leaves it empty
			counts <- set.Count()
		}
	}
	go measure()
	if during, after := <-counts, <-counts; during != 1 || after != runtime.NumCPU() {
		t.Errorf("it may use %d cores during its turn and %d after, of %d", during, after, runtime.NumCPU())
	}
}

func TestATurnGetsTheCoreOfItsLoopIfThatIsFree(t *testing.T) {
	a := &arbiter{cores: runtime.NumCPU()}
	if a.cores < 2 || a.cores > mostBound {
		t.Skip("this host has no two cores to bind")
	}
	wants := claimIn(claim{party: 1, home: a.cores}.bytes())
	a.running = []*claimant{{wants: wants}, {wants: wants}}
	a.bind(a.loopsAreBound())
	if first, second := a.running[0].core, a.running[1].core; first != a.cores || second != 1 {
		t.Errorf("two turns whose loops are on core %d have the cores %d and %d", a.cores, first, second)
	}
}
