package check

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// Promise is one of those in docs/promises.md.
type Promise string

// The promises.
const (
	Saved     Promise = "1 (saved, and seen everywhere)"
	Withdrawn Promise = "2 (no use after unmap or revoke)"
	OnePlace  Promise = "3 (one place, intact)"
	Majority  Promise = "4 (a minority stops)"
	CarriesOn Promise = "5 (the rest carries on, and all resumes)"
	Streams   Promise = "6 (no gap and no repeat)"
	Live      Promise = "7 (folders are live)"
)

// stopsWithin is how long the minority side of a cut may go on.
const stopsWithin = 2 * time.Second

// Violation is a broken promise, or one that could not be shown to be kept.
type Violation struct {
	Promise Promise
	What    string
	// Culprit, if there is one, is among the Evidence.
	Culprit  *Call
	Evidence []*Call
}

func (v Violation) String() string { return fmt.Sprintf("promise %s: %s", v.Promise, v.What) }

// Verify checks a history against every promise. The search for an order of one object's calls may take
// so long, and it is a violation if that is not enough.
func Verify(h *History, search time.Duration) (found []Violation) {
	byAgent := h.byAgent()
	byObject := map[Object][]*Call{}
	var objects []Object
	for _, c := range h.Calls {
		if c.Object.Kind != "" {
			if byObject[c.Object] == nil {
				objects = append(objects, c.Object)
			}
			byObject[c.Object] = append(byObject[c.Object], c)
		}
	}
	for _, o := range objects {
		found = append(found, verifyRights(o, byObject[o])...)
		found = append(found, verifyOrder(o, byObject[o], search)...)
	}
	for id, calls := range byAgent {
		found = append(found, verifyThread(h, h.Agents[id], calls)...)
	}
	for _, f := range h.Faults {
		found = append(found, verifyFault(h, f, byAgent)...)
	}
	for _, look := range h.Looks {
		if look.Wrong != "" {
			found = append(found, Violation{Promise: Live, What: look.Wrong})
		}
	}
	for _, round := range h.Rounds {
		if round.Wrong != "" {
			what := fmt.Sprintf("%q, from %v to %v, went wrong: %s", round.Command, round.Start, round.End, round.Wrong)
			found = append(found, Violation{Promise: Saved, What: what})
		}
	}
	for _, what := range h.Trouble {
		found = append(found, Violation{Promise: CarriesOn, What: what, Evidence: unanswered(h.Calls)})
	}
	if lost := unanswered(h.Calls); len(lost) > 0 && len(h.Trouble) == 0 {
		found = append(found, Violation{CarriesOn, "a call was never answered", lost[0], lost})
	}
	return found
}

func unanswered(calls []*Call) []*Call {
	return slices.DeleteFunc(slices.Clone(calls), (*Call).answered)
}

// verifyThread follows one agent, and returns the first thing that went wrong with it.
func verifyThread(h *History, a Agent, calls []*Call) []Violation {
	place := -1
	for i, c := range calls {
		broke := func(p Promise, format string, args ...any) []Violation {
			return []Violation{{p, a.Name + " " + fmt.Sprintf(format, args...), c, calls[max(0, i-20):min(len(calls), i+5)]}}
		}
		if c.Op == Move && c.succeeded() {
			place = int(c.In)
		}
		switch {
		case !c.answered():
		case c.Op == Stray:
			return broke(Streams, "sent a reply that nobody asked for: its output was repeated, or it runs twice")
		case int(c.Number) != i:
			return broke(Streams, "answered request %d where %d was due", c.Number, i)
		case int(c.Serial) != i:
			return broke(OnePlace, "counted %d earlier replies, and had sent %d", c.Serial, i)
		case c.Damage != 0:
			return broke(OnePlace, "found %d of its registers and words of memory changed", c.Damage)
		case !a.Roams && place >= 0 && int(c.CPU) != place:
			return broke(OnePlace, "ran on CPU %d, though it was last moved to CPU %d", c.CPU, place)
		case c.Op == Move && c.Err == syscall.EAGAIN:
			return broke(OnePlace, "was refused a move after %v", c.End-c.Start)
		case c.Op == Push && c.Err == syscall.EAGAIN:
		case c.Object.Kind == "" && c.Err != 0:
			return broke(Saved, "could not %s: %v", c.Op, c.Err)
		}
	}
	return nil
}

// verifyFault checks that the isolated stopped and the spared did not. A call that was sent before the
// time was up may have been saved in time and answered late, so only later ones count.
func verifyFault(h *History, f Fault, byAgent [][]*Call) (found []Violation) {
	for id, a := range h.Agents {
		if !slices.Contains(f.Isolated, a.Via) {
			continue
		}
		if late := changesBetween(byAgent[id], f.Start+stopsWithin, f.End); len(late) > 0 {
			what := fmt.Sprintf("%s changed state %v into %q", a.Name, late[len(late)-1].Start-f.Start, f.What)
			found = append(found, Violation{Majority, what, late[0], late})
		}
	}
	for _, id := range f.Spared {
		if calls := byAgent[id]; len(changesBetween(calls, f.Start, f.End)) == 0 {
			what := fmt.Sprintf("%s got nothing done in the %v of %q", h.Agents[id].Name, f.End-f.Start, f.What)
			at := firstAfter(calls, f.Start)
			found = append(found, Violation{CarriesOn, what, nil, calls[max(0, at-5):min(len(calls), at+5)]})
		}
	}
	return found
}

// changesBetween lists the state changes of one agent that both began and ended in a stretch of time.
func changesBetween(calls []*Call, from, to time.Duration) (changes []*Call) {
	for _, c := range calls[firstAfter(calls, from):] {
		if c.End > to {
			break
		}
		if c.succeeded() && c.Op.changesState() {
			changes = append(changes, c)
		}
	}
	return changes
}

func firstAfter(calls []*Call, t time.Duration) int {
	i, _ := slices.BinarySearchFunc(calls, t, func(c *Call, t time.Duration) int { return int(c.Start - t) })
	return i
}
