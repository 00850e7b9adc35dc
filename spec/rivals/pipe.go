package rivals

import "rookery/spec/search"

// What goes down to the client, and up to the kernel. A byte goes up as its number plus 1.
const (
	claim uint8 = iota + length + 1
	taken
	recalled
	granted
	refused
	recall
)

type queue [2*length + 2]uint8

type pipe struct {
	world
	up, down queue
	// The kernel's. The first owned bytes of the buffer have been granted.
	buffer                queue
	owned                 uint8
	claiming, recallIsDue bool
	// The client's. It is consuming between its look at the pipe and its read.
	ahead                       queue
	snatched                    uint8
	stale, recalling, consuming bool
	// sentOwned counts the bytes that it had consumed before it sent them, and that the job has neither claimed nor taken.
	sentOwned uint8
}

// CheckPipe searches every state of a variant.
func CheckPipe(v Variant) search.Result {
	return (&search.Model[pipe]{Next: func(x *search.Stepper[pipe]) {
		try(x, x.From.gone < length, "the rival reads", (*pipe).rivalReads)
		v.nextOfClient(x)
		v.nextOfKernel(x)
		judge(x, &x.From.world, v)
	}}).Check()
}

func (q *queue) length() (count uint8) {
	for q[count] != 0 {
		count++
	}
	return count
}

// consume returns 0 if the pipe is empty.
func (s *pipe) consume() uint8 {
	if s.gone == length {
		return 0
	}
	s.gone++
	return s.gone
}

func (s *pipe) look() { s.stale = s.stale || s.ahead[0] != 0 && s.ahead[0] != s.gone+1 }

func (s *pipe) refuse() {
	if s.stale = true; !s.recalling {
		s.recalling = true
		search.Push(s.up[:], recall)
	}
	search.Push(s.up[:], refused)
}

func (v Variant) nextOfClient(x *search.Stepper[pipe]) {
	f := &x.From
	if f.consuming {
		try(x, true, "the client consumes", func(s *pipe) {
			s.consuming = false
			if got := s.consume(); got == s.ahead[0] || v == TrustTheLook {
				search.Take(s.ahead[:], 0)
				search.Push(s.up[:], granted)
			} else {
				s.snatched = got
				s.refuse()
			}
		})
		return
	}
	try(x, !f.recalling && f.snatched != 0, "the client sends what it has snatched", func(s *pipe) {
		search.Push(s.up[:], s.snatched)
		s.snatched, s.sentOwned = 0, s.sentOwned+1
	})
	next := f.gone + f.ahead.length() + 1
	try(x, !f.recalling && !f.stale && f.snatched == 0 && next <= length && (f.ahead[0] == 0 || f.ahead[0] == f.gone+1), "the client sends ahead", func(s *pipe) {
		search.Push(s.ahead[:], next)
		search.Push(s.up[:], next)
	})
	try(x, f.down[0] != 0, "the client receives", func(s *pipe) {
		m := search.Take(s.down[:], 0)
		switch s.look(); {
		case m == recalled:
			s.ahead, s.stale, s.recalling = queue{}, false, false
		case s.sentOwned > 0:
			if s.sentOwned--; m == claim {
				search.Push(s.up[:], granted)
			}
		case m == taken:
			if first := search.Take(s.ahead[:], 0); s.stale || s.consume() != first {
				s.failed, s.stale = true, s.ahead[0] != 0
			}
		case s.stale:
			s.refuse()
		default:
			s.consuming = true
		}
	})
}

func (v Variant) nextOfKernel(x *search.Stepper[pipe]) {
	f := &x.From
	unowned := f.buffer[0] != 0 && f.owned == 0 && !f.claiming
	read := func(s *pipe) { s.reads[search.Take(s.buffer[:], 0)-1]++ }
	try(x, f.owned > 0, "the read returns", func(s *pipe) {
		s.owned--
		read(s)
	})
	try(x, unowned, "the job claims", func(s *pipe) {
		s.claiming = true
		search.Push(s.down[:], claim)
	})
	try(x, unowned && v.mayHurry(), "the job reads at once", func(s *pipe) {
		read(s)
		search.Push(s.down[:], taken)
	})
	try(x, f.up[0] != 0, "the kernel receives", func(s *pipe) {
		switch m := search.Take(s.up[:], 0); m {
		case granted:
			s.claiming, s.owned = false, 1
		case refused:
			s.claiming = false
		case recall:
			s.recallIsDue = true
		default:
			search.Push(s.buffer[:], m)
		}
		if s.recallIsDue && !s.claiming {
			s.recallIsDue = false
			clear(s.buffer[s.owned:])
			search.Push(s.down[:], recalled)
		}
	})
}
