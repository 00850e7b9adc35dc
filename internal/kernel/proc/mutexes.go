package proc

import (
	"slices"

	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
)

// Threads on one kernel seldom meet at a lock, even if each holds it all the time. So a footprint also says in how many of its
// windows the thread held each mutex. That can be seen for a pthread_mutex_t of glibc's, which has its owner's id in it.
// A mutex is found when the thread stores to it in a window, or waits for it.

// The offsets of the fields of a pthread_mutex_t that locking and unlocking store to. Each has four bytes.
const mutexState, mutexOwner, mutexUsers = 0, 8, 12

// mostMutexes is how many a thread watches.
const mostMutexes = 8

type watchedMutex struct {
	addr uint64
	// seenHeld says that it is a mutex for certain. woken says that the thread has waited for it, and has not yet woken the next.
	seenHeld, woken bool
}

// mutexes are those that a thread watches, with the one that it used last at the end.
type mutexes []watchedMutex

// watch returns the entry of an address, which is new if there was none.
func (m *mutexes) watch(addr uint64) *watchedMutex {
	found := watchedMutex{addr: addr}
	if i := slices.IndexFunc(*m, func(w watchedMutex) bool { return w.addr == addr }); i >= 0 {
		found = (*m)[i]
		*m = slices.Delete(*m, i, i+1)
	} else if len(*m) == mostMutexes {
		*m = slices.Delete(*m, 0, 1)
	}
	*m = append(*m, found)
	return &(*m)[len(*m)-1]
}

// noteCall follows the thread's calls on futexes.
func (m *mutexes) noteCall(e *event.Event) {
	if e.Kind != event.Call || e.Name() != "futex" {
		return
	}
	for i := range *m {
		if w := &(*m)[i]; w.addr == e.Args[0] {
			w.woken = false
		}
	}
	if e.IsLockWait() {
		m.watch(e.Args[0]).woken = e.Errno == 0
	}
}

// ownsMutex reports whether the thread holds a mutex at addr, and whether this kernel has the page that shows that.
func (t *Thread) ownsMutex(addr uint64) (owns, visible bool) {
	page, visible := t.Process.Space.Resolve(addr, riscv.Read)
	if !visible || addr%riscv.PageSize > riscv.PageSize-mutexUsers {
		return false, false
	}
	mutex := page.Bytes[addr%riscv.PageSize:]
	return le.Uint32(mutex[mutexState:]) != 0 && le.Uint32(mutex[mutexOwner:]) == uint32(t.TID), true
}

// sampleMutexes comes at the end of a window, and counts the mutexes that the thread holds.
func (t *Thread) sampleMutexes() {
	s := &t.Stride.sharing
	for _, stored := range s.footprints.stores {
		for _, field := range [...]uint64{mutexState, mutexOwner, mutexUsers} {
			addr := stored - field
			if owns, _ := t.ownsMutex(addr); owns && addr%8 == 0 {
				s.mutexes.watch(addr)
			}
		}
	}
	for i := range s.mutexes {
		m := &s.mutexes[i]
		owns, visible := t.ownsMutex(m.addr)
		m.seenHeld = m.seenHeld || owns
		page, shared := t.pageAt(m.addr)
		if shared && (owns || !visible && m.seenHeld && m.woken) {
			s.footprints.noteHeld(page, m.addr)
		}
	}
}
