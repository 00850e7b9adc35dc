package instance

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// With as many turns as cores, Linux still leaves a tenth of the cores idle while two computations share another: it is slow
// to move a thread, and slowest for a nice one. So while some must wait, each turn is bound to a core of its own. The cores are
// numbered from 1, among those that the process may use.

const (
	anyCore = 0
	// An instance is told onCore plus its core, in place of mayGo. A host with more cores than fit in that byte binds none.
	onCore, mostBound = 128, 127
)

// bind gives each turn a core if all cores are wanted, and otherwise frees them all. A turn keeps the core that it has,
// or else gets its loop's if that is free.
func (a *arbiter) bind(wanted bool) {
	// With fewer turns than the cores that we may use, we cannot know which are best.
	wanted = wanted && a.cores == runtime.NumCPU() && a.cores <= mostBound
	a.holders = slices.Grow(a.holders[:0], a.cores+1)[:a.cores+1]
	clear(a.holders)
	for _, r := range a.running {
		if wanted && r.core != anyCore && a.holders[r.core] == nil {
			a.holders[r.core] = r
		} else {
			r.core = anyCore
		}
	}
	for _, r := range a.running {
		if wanted && r.core == anyCore {
			if r.core = r.wants.home; r.core == anyCore || r.core > a.cores || a.holders[r.core] != nil {
				r.core = slices.Index(a.holders[1:], nil) + 1 // or anyCore, if none is free
			}
			a.holders[r.core] = r
		}
	}
}

// loopsAreBound reports that the host is full, however few the turns are.
func (a *arbiter) loopsAreBound() bool {
	return slices.ContainsFunc(a.running, func(r *claimant) bool { return r.wants.home != anyCore })
}

// word is what one who has a turn is told.
func (c *claimant) word() byte {
	if c.core == anyCore {
		return mayGo
	}
	return byte(onCore + c.core)
}

// binding is the core of an instance's turn, or leave for its replays to rush. Its loop sets it, and its guests' threads follow.
type binding struct {
	core    atomic.Int32
	mayRush atomic.Bool
}

func (b *binding) hear(word byte) {
	b.core.Store(max(int32(word)-onCore, anyCore))
	b.mayRush.Store(word == mayRush)
}

// follow takes the core that the calling thread is bound to, and returns the one that it is bound to afterwards.
func (b *binding) follow(bound int) int {
	core := int(b.core.Load())
	if core != bound {
		bindThread(unix.Gettid(), only(core))
	}
	return core
}

// unboundThread is never bound, since it stands for what the process may use. No goroutine runs on it.
var unboundThread = sync.OnceValue(func() int {
	name, _ := monitorThread()
	if tid, err := strconv.Atoi(name); err == nil {
		return tid
	}
	return os.Getpid()
})

func allowedCores() (allowed unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(unboundThread(), &allowed)
	return allowed, err
}

// A coreRange is the cores from first to last. The zero value is any core.
type coreRange struct{ first, last int }

func only(core int) coreRange { return coreRange{core, core} }

func bindThread(tid int, to coreRange) {
	allowed, err := allowedCores()
	if err != nil || tid == unboundThread() {
		return
	}
	if count := allowed.Count(); to.first != anyCore && to.first <= count {
		for cpu, core := 0, 0; core < count; cpu++ {
			if !allowed.IsSet(cpu) {
				continue
			}
			if core++; core < to.first || core > to.last {
				allowed.Clear(cpu)
			}
		}
	}
	_ = unix.SchedSetaffinity(tid, &allowed) // without it, the host is only a little slower
}
