package syscalls

import (
	"cmp"
	"encoding/binary"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

// The futexes that Linux has for priority inheritance, whose word is the id of the thread that owns them, in its PID
// namespace. No thread has a priority to lend, so they are plain locks, and no kernel keeps anything of them but who waits for them.
//
// Invariant: a thread sleeps only on a word that has FUTEX_WAITERS, and whoever clears that wakes all. An unlock
// that finds a sleeper does not clear it, but writes that thread's id into the word, and then wakes it alone.

// ownerWatch is how often a sleeper looks whether the owner has ended or called exec. No thread knows which futexes it owns, unless
// they are on its robust list.
const ownerWatch = 100 * node.Millisecond

// ownedWord returns the futex's word, which can be written in this step.
func ownedWord(c *Call) (word []byte, value uint32, err error) {
	if c.Args[0]%4 != 0 {
		return nil, 0, abi.EINVAL
	}
	if word, err = c.Mem.Word(c.Args[0]); err != nil {
		return nil, 0, err
	}
	return word, binary.LittleEndian.Uint32(word), nil
}

func ownerOf(value uint32) proc.PID { return proc.PID(value & abi.FUTEX_TID_MASK) }

type futexLocking struct {
	claim    vm.Claim // zero until the timeout has been read
	clock    node.Clock
	deadline int64
	// slept says that it has waited for an owner, last that its latest sleep was until the deadline, and heir that the
	// owner has chosen it.
	slept, last, heir bool
	owner             proc.PID // whom search is for
	search            node.Ask
	// holder has had the word, with FUTEX_WAITERS, at each look since that time.
	holder proc.PID
	since  int64
	// ending is the outcome after a signal or the deadline, unless a last look finds that the owner has gone meanwhile.
	// A later call could not take such a lock.
	ending error
	// heirs asks whether others wait for an owner that has gone. One of those takes its place, and until then it counts as present.
	heirs node.Ask
	// key is where it has slept. Once it is done, it gives up its claim there, and returns outcome.
	key         vm.FutexKey
	outcome     error
	disclaiming node.Ask
}

var lockingFutex = stateOf[futexLocking]()

func (s *futexLocking) lock(c *Call, op int) error {
	if !s.disclaiming.Begun() {
		err := s.contend(c, op)
		if err == node.ErrWait || !s.slept || s.heir {
			return err
		}
		s.outcome = err
	}
	return cmp.Or(s.disclaiming.Do(c.Task, s.key.Home(), vm.FutexDisclaim{Key: s.key, TID: s.claim.TID}), s.outcome)
}

func (s *futexLocking) contend(c *Call, op int) (err error) {
	try := op == abi.FUTEX_TRYLOCK_PI
	if s.claim.TID == 0 {
		if s.deadline = machine.Never; c.Args[3] != 0 && !try {
			if s.deadline, err = c.Timespec(c.Args[3]); err != nil {
				return err
			}
			s.clock = node.Uptime
			if op == abi.FUTEX_LOCK_PI || c.Int(1)&abi.FUTEX_CLOCK_REALTIME != 0 {
				s.clock = node.Realtime
			}
			s.deadline = c.Thread.Until(s.clock, s.deadline)
		}
		s.claim = vm.Claim{TID: c.Thread.Own().TID, Since: c.Node.Now()}
	}
	for {
		if c.Ask.Begun() {
			s.heir, err = node.Do[bool](c.Task, &c.Ask, 0, nil)
			switch {
			case err == abi.ERESTARTSYS:
				s.ending = abi.ERESTARTNOINTR
			case err == abi.ETIMEDOUT && s.last:
				s.ending = err
			case err != nil && err != abi.ETIMEDOUT && err != vm.ErrOvertaken:
				return err
			}
			if err == abi.ETIMEDOUT || s.ending != nil {
				s.owner, s.search = 0, node.Ask{}
			}
			c.Ask = node.Ask{}
		}
		if taken, err := s.attempt(c, try); taken || err != nil {
			return err
		}
	}
}

// attempt takes the lock, or begins either a search for its owner or the call's sleep.
func (s *futexLocking) attempt(c *Call, try bool) (taken bool, err error) {
	var absent error
	if s.search.Begun() {
		if absent = s.search.Do(c.Task, 0, nil); absent == node.ErrWait {
			return false, absent
		}
	}
	if s.heirs.Begun() {
		if claimed, err := node.Do[bool](c.Task, &s.heirs, 0, nil); err != nil {
			return false, err
		} else if claimed {
			absent = nil
		}
	}
	key, err := c.Mem.FutexKey(c.Args[0], futexIsPrivate(c))
	if err != nil {
		return false, err
	}
	word, value, err := ownedWord(c)
	if err != nil {
		return false, err
	}
	owner := ownerOf(value)
	if owner != s.holder || value&abi.FUTEX_WAITERS == 0 {
		s.holder, s.since = 0, 0
	}
	switch {
	case owner == 0:
		binary.LittleEndian.PutUint32(word, value|uint32(c.Thread.Own().TID))
		return true, nil
	case owner == c.Thread.Own().TID && s.heir:
		return true, nil
	case owner == c.Thread.Own().TID:
		return false, abi.EDEADLK
	case s.ending != nil && owner != s.holder:
		return false, s.ending
	case owner != s.owner:
		tid := owner
		if err := c.Thread.TakePIDs(&tid); err != nil {
			return false, err
		}
		s.owner, s.search, s.heirs = owner, node.Ask{}, node.Ask{}
		_ = s.search.Do(c.Task, c.Node.ID, proc.MayOwn{TID: tid, Key: key, Since: s.since})
		return false, nil
	case absent != nil && s.slept: // it had gone before the word was read, and so will never unlock
		binary.LittleEndian.PutUint32(word, uint32(c.Thread.Own().TID)|abi.FUTEX_WAITERS|abi.FUTEX_OWNER_DIED)
		return true, nil
	case absent != nil && value&abi.FUTEX_WAITERS != 0 && !s.heirs.Begun():
		_ = s.heirs.Do(c.Task, key.Home(), vm.FutexClaimed{Key: key})
		return false, nil
	case absent != nil:
		return false, absent
	case try:
		return false, abi.EAGAIN
	case s.ending != nil:
		return false, s.ending
	}
	binary.LittleEndian.PutUint32(word, value|abi.FUTEX_WAITERS)
	s.holder, s.since = owner, cmp.Or(s.since, c.Node.Now())
	until := min(s.deadline, c.Node.Read(s.clock)+ownerWatch)
	s.key, s.slept, s.last = key, true, until == s.deadline
	sleep := &vm.FutexWait{Key: key, Bits: abi.FUTEX_BITSET_MATCH_ANY, Deadline: until, Clock: s.clock, Sight: key.Sight(c.Node), Claim: s.claim}
	_ = c.Ask.Do(c.Task, key.Home(), sleep)
	return false, nil
}

type futexUnlocking struct {
	key      vm.FutexKey
	bequest  node.Ask
	unlocked bool
	failure  error
}

var unlockingFutex = stateOf[futexUnlocking]()

func unlockFutex(c *Call) (err error) {
	s := unlockingFutex(c)
	if !s.bequest.Begun() {
		if s.key, err = c.Mem.FutexKey(c.Args[0], futexIsPrivate(c)); err != nil {
			return err
		}
		if _, value, err := ownedWord(c); err != nil {
			return err
		} else if ownerOf(value) != c.Thread.Own().TID {
			return abi.EPERM
		}
	}
	heir, err := node.Do[proc.PID](c.Task, &s.bequest, s.key.Home(), vm.FutexBequeath{Key: s.key})
	if err != nil {
		return err
	}
	if !s.unlocked {
		word, _, err := ownedWord(c)
		if err == node.ErrWait {
			return err
		} else if err == nil && heir != 0 {
			binary.LittleEndian.PutUint32(word, uint32(heir)|abi.FUTEX_WAITERS)
		} else if err == nil {
			clear(word)
		}
		c.Thread.NoteUnlock(s.key)
		s.unlocked, s.failure = true, err // an heir must be woken even if the word has been unmapped
	}
	wake := vm.FutexWake{Key: s.key, Bits: abi.FUTEX_BITSET_MATCH_ANY, Count: math.MaxInt32, Heir: heir}
	return cmp.Or(c.Ask.Do(c.Task, s.key.Home(), wake), s.failure)
}
