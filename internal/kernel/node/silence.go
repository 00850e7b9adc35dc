package node

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
)

// A kernel that has lost its quorum is blocked, perhaps for days, and to the others it only seems slow. So they time their
// pings. No promise rests on that: it only lets a listing or the queue of jobs go on without that kernel.
//
// Invariant: at most one ping is on its way to a kernel, however long that is blocked.

func init() { codec.Register(ping{}, (*pinging)(nil)) }

const (
	// BriefPatience is the silence after which figures and advice do without a kernel. LongPatience outlasts a take-over on a full chip.
	BriefPatience, LongPatience = 2500 * Millisecond, 6500 * Millisecond
	// Silence is counted in steps, so that a pause of this kernel's own is only one.
	silenceStep = 500 * Millisecond
	pingGap     = 2 * Second
)

type contact struct {
	pinging bool
	next    int64 // when another ping is due
	silence int64
	changed Queue
}

type contacts struct{ of map[ID]*contact }

var contactsPart = NewPart(func(*Node) *contacts { return &contacts{map[ID]*contact{}} })

// Silence is how long a kernel has left a ping unanswered. It sends one if that is due, and has t woken when the result may differ.
func (t *Task) Silence(id ID) int64 {
	n := t.Node
	if id == n.ID {
		return 0
	}
	all := contactsPart.Of(n).of
	if all[id] == nil {
		all[id] = new(contact)
	}
	c := all[id]
	if !c.pinging && n.Now() < c.next {
		_ = t.WakeAt(c.next)
	} else if !c.pinging {
		c.pinging = true
		n.Spawn(&pinging{to: id, contact: c, stepEnds: n.Now() + silenceStep})
	}
	_ = c.changed.Wait(t)
	return c.silence
}

type pinging struct {
	to       ID
	contact  *contact
	stepEnds int64
	ask      Ask
}

func (p *pinging) Serve(t *Task) (any, error) {
	c, now := p.contact, t.Node.Now()
	if p.ask.Do(t, p.to, ping{}) == nil {
		c.pinging, c.next, c.silence = false, now+pingGap, 0
		c.changed.WakeAll()
		return nil, nil
	}
	if now >= p.stepEnds {
		c.silence, p.stepEnds = c.silence+silenceStep, now+silenceStep
		c.changed.WakeAll()
	}
	if c.silence >= LongPatience {
		return nil, ErrWait
	}
	return nil, t.WakeAt(p.stepEnds)
}

type ping struct{ Uncounted }

func (ping) Serve(*Task) (any, error) { return nil, nil }

// AwaitSilent ends a step of a call that has waited for other kernels since some time, and has changed nothing. It returns ErrWait,
// or has the call begin again after a signal. To do that at once would let a fast timer keep the call from ever ending.
func (t *Task) AwaitSilent(since int64) error {
	now := t.Node.Now()
	if t.interrupted && now >= since+BriefPatience {
		return abi.ERESTARTNOINTR
	}
	return t.WakeAt(now + BriefPatience - (now-since)%BriefPatience) // with an alarm, it does not pass for a sleep with no end
}

// A Lull times how long a task has had no answer to any of its questions. It is for those that may have been passed on, to who knows where.
type Lull struct {
	open             int
	stepEnds, length int64
}

// Length has t woken when the result may differ.
func (l *Lull) Length(t *Task) int64 {
	if now := t.Node.Now(); l.open != len(t.open) {
		*l = Lull{open: len(t.open), stepEnds: now + silenceStep}
	} else if now >= l.stepEnds {
		l.stepEnds, l.length = now+silenceStep, l.length+silenceStep
	}
	_ = t.WakeAt(l.stepEnds)
	return l.length
}
