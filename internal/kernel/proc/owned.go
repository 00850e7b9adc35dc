package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A thread gives up the futexes that it owns (syscalls/futex_owned.go) when it ends or calls exec. It does not know which
// those are, so their sleepers ask it.

func init() { codec.Register(MayOwn{}) }

// ownership tells whether a thread has held a futex through an exec. Its times can be compared with those of another
// kernel, since no clock is behind that of anything which it has heard of.
type ownership struct {
	execed int64
	// unlocked has the last time that it asked the kernel to unlock each futex, since forgotten.
	unlocked  map[vm.FutexKey]int64
	forgotten int64
}

// NoteUnlock belongs to the step in which FUTEX_UNLOCK_PI changes the word.
func (t *Thread) NoteUnlock(key vm.FutexKey) {
	const mostKept = 1024
	o, now := &t.ownership, t.Task.Node.Now()
	if len(o.unlocked) == mostKept {
		o.unlocked, o.forgotten = nil, now
	}
	if o.unlocked == nil {
		o.unlocked = map[vm.FutexKey]int64{}
	}
	o.unlocked[key] = now
}

// MayOwn fails with ESRCH if a thread has ended, as a zombie has, or has given the futex up by exec. Serve it on any kernel.
type MayOwn struct {
	TID PID
	Key vm.FutexKey
	// Since is when the word was seen with this owner and FUTEX_WAITERS, after which only a call can unlock it. It may be 0.
	Since int64
}

// Serve implements node.Request.
func (r MayOwn) Serve(t *node.Task) (any, error) {
	if r.TID == Init {
		return nil, nil
	}
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err != nil {
		return nil, err
	}
	if o := &thread.ownership; max(o.forgotten, o.unlocked[r.Key]) < r.Since && r.Since < o.execed {
		return nil, abi.ESRCH
	}
	return nil, nil
}
