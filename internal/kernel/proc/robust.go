package proc

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// mostRobust bounds the walk of a list that the guest may have made circular. It is Linux's bound.
const mostRobust = 2048

// robustWalk marks the robust futexes that an ending thread holds, and wakes a waiter on each.
type robustWalk struct {
	begun         bool
	offset, entry uint64
	pending       uint64 // a lock that the thread was just taking or giving up
	words         []uint64
	marked        bool
	wake          node.Ask
}

func (w *robustWalk) step(t *Thread) error {
	if t.RobustList == 0 {
		return nil
	}
	if w.collect(t) == node.ErrWait {
		return node.ErrWait
	}
	for ; len(w.words) > 0; w.words = w.words[1:] {
		if w.release(t, w.words[0]) == node.ErrWait {
			return node.ErrWait
		}
		w.marked, w.wake = false, node.Ask{}
	}
	t.RobustList = 0
	return nil
}

// collect follows the list as far as it can be read.
func (w *robustWalk) collect(t *Thread) error {
	var b [24]byte
	if !w.begun {
		if err := t.Mem.Read(t.RobustList, b[:]); err != nil {
			return err
		}
		w.begun, w.entry, w.offset, w.pending = true, le.Uint64(b[:])&^1, le.Uint64(b[8:]), le.Uint64(b[16:])&^1
		if w.pending != 0 {
			w.words = append(w.words, w.pending+w.offset)
		}
	}
	for w.entry != t.RobustList && len(w.words) < mostRobust {
		if err := t.Mem.Read(w.entry, b[:8]); err == node.ErrWait {
			return err
		} else if err != nil {
			break
		}
		w.words, w.entry = append(w.words, w.entry+w.offset), le.Uint64(b[:])&^1
	}
	w.entry = t.RobustList
	return nil
}

func (w *robustWalk) release(t *Thread, addr uint64) error {
	if addr%4 != 0 {
		return abi.EINVAL
	}
	if !w.marked {
		word, err := t.Mem.Word(addr)
		if err != nil {
			return err
		}
		// A lock with no owner is woken too, whatever its flags: the thread may have died between releasing it and waking,
		// or between being woken and taking it.
		switch value := le.Uint32(word); {
		case PID(value&abi.FUTEX_TID_MASK) == t.Own().TID:
			le.PutUint32(word, value&abi.FUTEX_WAITERS|abi.FUTEX_OWNER_DIED)
		case value&abi.FUTEX_TID_MASK != 0:
			return nil
		}
		w.marked = true
	}
	return wakeOne(t, &w.wake, addr)
}
