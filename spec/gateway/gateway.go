// Package gateway is an exhaustive model of one direction of a connection that leaves the chip (internal/kernel/ipc/socket/netmsg).
//
// A guest writes numbered bytes and closes. Its kernel sends them against credit to the job's anchor, which passes them to the gateway
// that it gave the connection to. That writes them to a server. The job may end, and the gateway be lost and replaced, at any moment.
// Channels deliver once and in order, and only what is committed (spec/stable), so the death of a kernel is no step here.
//
// Safety: the server gets each byte once and in order, and a clean end only after the last. No more than the window is under way,
// and less than the least window once the kernel has forgotten the connection, since it then counts for nothing.
// Progress: both ends learn that the connection is over, and if no gateway is lost, the server gets all that a guest wrote and closed.
package gateway

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// HandOn gives a lost gateway's connections to the next.
	HandOn
	// ForgetQuietly drops them, and does not tell their kernels.
	ForgetQuietly
	// CloseOnDeath lets the host close a dead gateway's sockets as usual.
	CloseOnDeath
	// DismissAtExit lets the gateway go as soon as the job has ended.
	DismissAtExit
	// CreditOnReceipt gives credit for bytes that the server has yet to take.
	CreditOnReceipt
	// CloseAtOnce forgets a connection with a whole window under way.
	CloseAtOnce
	// LargeLumps keeps credit back until there is more of it than the least window.
	LargeLumps
)

const (
	length = 5
	window = 3
	least  = 2
	// end follows the bytes, which are numbered from 1.
	end = length + 1
)

// A queue is filled from the front, and 0 is an empty place.
type queue [end]uint8

func (q *queue) push(m uint8) {
	for i := range q {
		if q[i] == 0 {
			q[i] = m
			return
		}
	}
}

func (q *queue) pop() uint8 {
	first := q[0]
	copy(q[:], q[1:])
	q[len(q)-1] = 0
	return first
}

type state struct {
	toAnchor, toGateway, toServer queue
	// These count bytes. credits are on their way back.
	sent, credited, credits, received uint8

	forgotten, resetComing, guestReset bool
	jobEnded, lost, dismissed          bool
	serverEnded, serverReset           bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result { return (&search.Model[state]{Next: v.next}).Check() }

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	step := func(enabled bool, what string, change func(*state)) {
		if enabled {
			s := x.Begin()
			change(s)
			x.Emit(search.Step{Format: what}, s.fault())
		}
	}
	mayClose := from.sent == length && (length-from.credited < least || v == CloseAtOnce)
	step(!from.guestReset && (mayClose || from.sent < min(length, from.credited+window)), "the kernel sends", func(s *state) {
		s.sent++
		s.toAnchor.push(s.sent)
	})
	step(from.toAnchor[0] != 0, "the anchor hears the kernel", func(s *state) {
		if m := s.toAnchor.pop(); !s.forgotten {
			s.toGateway.push(m)
			s.forgotten = m == end
		}
	})
	step(from.toGateway[0] != 0, "the gateway hears the anchor", func(s *state) {
		if s.toServer.push(s.toGateway.pop()); v == CreditOnReceipt {
			s.credits++
		}
	})
	step(from.toServer[0] != 0, "the server reads", func(s *state) {
		if s.serverEnded = s.toServer.pop() == end; !s.serverEnded {
			if s.received++; v != CreditOnReceipt {
				s.credits++
			}
		}
	})
	step(from.credits > least || from.credits == least && v != LargeLumps, "credit comes", func(s *state) { s.credits, s.credited = 0, s.credited+s.credits })
	step(from.resetComing, "a reset comes", func(s *state) { s.resetComing, s.guestReset = false, true })
	step(!from.jobEnded && (from.sent == end || from.guestReset), "the job ends", func(s *state) { s.jobEnded = true })
	idle := from.toGateway[0] == 0 && from.toServer[0] == 0
	step(from.jobEnded && !from.dismissed && idle && (from.forgotten || v == DismissAtExit), "the gateway leaves", func(s *state) {
		s.dismissed = true
		v.lose(s)
	})
	if x.Steps == 0 && (!from.dismissed || !from.serverEnded && !(from.serverReset && from.lost)) {
		x.Stuck("an end waits for ever, or bytes are lost with no fault")
	}
	step(!from.lost && !from.dismissed, "the gateway is killed", func(s *state) {
		s.lost = true
		v.lose(s)
	})
}

func (v Variant) lose(s *state) {
	if s.toGateway, s.toServer = (queue{}), (queue{}); v == HandOn {
		return
	}
	s.resetComing = s.resetComing || !s.forgotten && v != ForgetQuietly
	s.forgotten, s.serverReset, s.serverEnded = true, !s.serverEnded, s.serverEnded || v == CloseOnDeath
}

func (s *state) fault() string {
	switch next := s.toServer[0]; {
	case next != 0 && next != s.received+1:
		return "a byte is skipped or repeated"
	case s.serverEnded && s.received < length:
		return "a stream that was cut short ends cleanly"
	case min(s.sent, length)-s.received > window:
		return "more than the window is under way"
	case s.sent == end && length-s.received >= least:
		return "much is under way that no kernel counts"
	}
	return ""
}
