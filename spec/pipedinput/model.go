// Package pipedinput is an exhaustive model of a stdin that is sent ahead without being consumed
// (internal/control/client/inputpipe.go and internal/kernel/job/lookahead.go).
//
// Two clients share a pipe of numbered bytes. Each job reads any number of them and exits. A client may recall what it has
// sent at any moment, and its link may expire once, with all the messages on it. Credit, readers that are no clients, and
// a client's death are left out.
//
// Safety: no byte is read by both jobs, or twice. Progress: both jobs end, and the pipe then holds just the unread bytes.
package pipedinput

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoTurns lets a client send bytes that the other has sent ahead.
	NoTurns
	// SendWhileRecalling does not wait for the answer to a recall.
	SendWhileRecalling
	// ForgetRecall does not repeat a recall on a new link.
	ForgetRecall
)

const length = 3

type kind uint8

const (
	data kind = iota + 1
	recall
	taken
	recalled
	exited
)

// A message has a byte's number, or a count of bytes that the job has read.
type message struct {
	kind  kind
	value uint8
}

// A side is a client and its job. Bytes are numbered from 1.
type side struct {
	position, ahead          uint8
	recalling, expired, over bool
	recalls                  uint8
	up, down                 [8]message

	buffer [2 * length]uint8
	read   uint8
	ended  bool
}

type state struct {
	consumed uint8
	wasRead  [length + 1]bool
	sides    [2]side
}

// Check searches every state of a variant.
func Check(v Variant) search.Result { return (&search.Model[state]{Next: v.next}).Check() }

func (v Variant) next(x *search.Stepper[state]) {
	for i := range uint8(2) {
		if !x.From.sides[i].over {
			v.nextOfClient(x, i)
			nextOfKernel(x, i)
		}
	}
	if x.Steps > 0 {
		return
	}
	for number := uint8(1); number <= length; number++ {
		if x.From.wasRead[number] != (number <= x.From.consumed) {
			x.Stuck("the pipe does not hold just the unread bytes")
		}
	}
}

func (v Variant) nextOfClient(x *search.Stepper[state], i uint8) {
	from := &x.From.sides[i]
	try := func(format string, act func(s *state, c *side)) {
		x.Try(search.Step{Format: format, A: i}, func(s *state) { act(s, &s.sides[i]) })
	}
	hasTurn := x.From.sides[1-i].ahead == 0 || v == NoTurns
	if hasTurn && x.From.consumed+from.ahead < length && (!from.recalling || v == SendWhileRecalling) {
		try("client %d sends a byte", func(s *state, c *side) {
			c.ahead++
			search.Push(c.up[:], message{data, s.consumed + c.ahead})
		})
	}
	if from.ahead > 0 && !from.recalling && from.recalls < 2 {
		try("client %d recalls", func(_ *state, c *side) {
			c.recalling, c.recalls = true, c.recalls+1
			search.Push(c.up[:], message{kind: recall})
		})
	}
	if from.down[0].kind != 0 {
		try("client %d receives", func(s *state, c *side) {
			m := search.Take(c.down[:], 0)
			s.consumeTo(c, m.value)
			if m.kind != taken {
				c.ahead, c.recalling, c.over = 0, false, m.kind == exited
			}
		})
	}
	if !from.expired {
		try("the link of client %d expires", v.resume)
	}
}

func (s *state) consumeTo(c *side, position uint8) {
	count := min(position-c.position, c.ahead)
	s.consumed, c.position, c.ahead = s.consumed+count, c.position+count, c.ahead-count
}

// resume keeps the data that is on its way, since the client sends that again, unless it is recalling.
func (v Variant) resume(s *state, c *side) {
	c.expired, c.down = true, [8]message{}
	s.consumeTo(c, c.read)
	if c.ended {
		c.down[0] = message{exited, c.read}
	}
	if c.recalling && v == ForgetRecall {
		c.up, c.recalling = [8]message{}, false
	} else if c.recalling {
		c.up = [8]message{{kind: recall}}
	}
}

func nextOfKernel(x *search.Stepper[state], i uint8) {
	from := &x.From.sides[i]
	if from.up[0].kind != 0 {
		x.Try(search.Step{Format: "kernel %d receives", A: i}, func(s *state) {
			k := &s.sides[i]
			m := search.Take(k.up[:], 0)
			if m.kind == data {
				search.Push(k.buffer[:], m.value)
				return
			}
			clear(k.buffer[:])
			search.Push(k.down[:], message{recalled, k.read})
		})
	}
	if from.ended {
		return
	}
	x.Try(search.Step{Format: "job %d exits", A: i}, func(s *state) {
		s.sides[i].ended = true
		search.Push(s.sides[i].down[:], message{exited, from.read})
	})
	if from.buffer[0] != 0 {
		s := x.Begin()
		k, fault := &s.sides[i], ""
		number := search.Take(k.buffer[:], 0)
		if s.wasRead[number] {
			fault = "a byte is read twice"
		}
		s.wasRead[number], k.read = true, k.read+1
		search.Push(k.down[:], message{taken, k.read})
		x.Emit(search.Step{Format: "job %d reads", A: i}, fault)
	}
}
