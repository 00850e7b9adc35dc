package insight

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

// On a chip with a fabric, a step that waits for other kernels has the messages that it waits for. This file gives them to the
// script, and traffic.go plays them.

// An exchange is messages that a thread waits for. It has some of these.
type exchange struct {
	// row is where its time is counted, or nil.
	row *latency
	// own is the kernel that the thread was on.
	own int
	// messages are those of the run, in the order of their stages.
	messages []event.Message
	// asksAll stands in their place, in a design that asks every core.
	asksAll bool
	// sharers is how many threads it must ask besides, where the model has put them on other cores.
	sharers int
	// pages is how many it fetches, one after the other. They come from peer, and that is where it goes if it moves. It may be noCore.
	pages uint64
	peer  int
	moves bool
}

const noCore = -1

// The bytes of the messages that the model makes up.
const pageMessage, threadMessage = image.PageSize + 64, 1024

// migration and otherEvents stand for the names of calls.
const migration, otherEvents = "(migration)", "(other events)"

// cross adds the time that an event's messages took.
func (s *script) cross(t *thread, e *event.Event) {
	var wait step
	switch {
	case s.hasFabric:
		wait.exchange = s.exchangeOf(t, e)
	case e.Kind == event.Fault:
		wait.delay = float64(s.costs.PageTransfer)
	case e.Crossed:
		wait.delay = 2 * s.latency
	case e.Kind == event.Leave:
		wait.delay = s.latency
	}
	if wait.delay == 0 && wait.exchange == nil {
		return
	}
	if x := wait.exchange; !t.allowed.pinned() && (x == nil || len(x.messages) > 0 || x.moves) {
		// A team would wait for its pages and its barriers on any cores.
		wait.doubt, wait.ofTeam = doubtPlacement, e.Kind == event.Fault || nameOf(e) == "futex"
	}
	t.wait(wait)
}

// exchangeOf returns nil if an event needs no message.
func (s *script) exchangeOf(t *thread, e *event.Event) *exchange {
	x := exchange{own: int(e.Kernel), peer: noCore}
	name := cmp.Or(nameOf(e), otherEvents)
	switch {
	case e.Kind == event.Fault:
		name = PageFault
	case e.Kind == event.Leave:
		name, x.moves, x.peer, t.peer = migration, true, int(e.Number), x.own
	case e.Errno != 0:
	case takesPagesAway(e):
		x.asksAll = s.os.Unmap == config.Broadcast
	case name == "cap_revoke":
		x.asksAll = s.os.Revoke == config.Broadcast
	}
	if !x.asksAll {
		x.messages = completed(e)
		if !t.allowed.pinned() {
			x.sharers = e.Sharers
		}
	}
	if n := len(x.messages); n > 0 && e.Kind == event.Fault && x.messages[n-1].From != e.Kernel {
		t.peer = int(x.messages[n-1].From)
	}
	if len(x.messages) == 0 && !x.asksAll && x.sharers == 0 && !x.moves {
		return nil
	}
	x.row = s.usage.traffic.row(name)
	return new(x)
}

func takesPagesAway(e *event.Event) bool {
	switch nameOf(e) {
	case "munmap", "mprotect", "mremap", "shmdt":
		return true
	case "madvise":
		return e.Args[2] == abi.MADV_DONTNEED
	}
	return false
}

// completed returns an event's messages by their stages. A request that was answered by way of a notice, which is not followed, is given
// a plain answer. Pages that came ahead with a fault's are left out: each is charged when it is used.
func completed(e *event.Event) []event.Message {
	messages := slices.Clone(e.Messages)
	slices.SortStableFunc(messages, func(a, b event.Message) int { return cmp.Compare(a.Stage, b.Stage) })
	var last event.Message
	unanswered := 0
	for i, m := range messages {
		if e.Kind == event.Fault {
			messages[i].Bytes = min(m.Bytes, pageMessage)
		}
		if m.Role == event.Request && m.From == e.Kernel {
			last, unanswered = m, unanswered+1
		} else if m.Role == event.Answer && m.To == e.Kernel {
			unanswered--
		}
	}
	if unanswered > 0 && e.Crossed {
		answer := event.Message{From: last.To, To: last.From, Stage: messages[len(messages)-1].Stage + 1, Role: event.Answer}
		if e.Kind == event.Fault {
			answer.Bytes = pageMessage
		}
		messages = append(messages, answer)
	}
	return messages
}

// fetching returns a step in which a thread waits for so many pages.
func (s *script) fetching(t *thread, e *event.Event, pages uint64) step {
	wait := step{call: s.usage.pageFaults()}
	if s.hasFabric {
		wait.exchange = &exchange{own: int(e.Kernel), pages: pages, peer: t.peer}
	} else {
		wait.delay = float64(pages) * float64(s.costs.PageTransfer)
	}
	return wait
}
