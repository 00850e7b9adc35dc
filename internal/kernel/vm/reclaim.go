package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*recallRange)(nil)) }

// fate is what becomes of the pages in a range that is recalled.
type fate uint8

const (
	leavePages   fate = iota // they stay where they are
	returnPages              // they come home
	discardPages             // they are not wanted
)

// A fence keeps page requests out of the ranges that are being reclaimed.
type fence struct {
	recall  recallRange
	holders node.Set
	// piece says that it is for a part of the ranges, and that more is to follow.
	piece bool
}

// mostInPiece bounds the pages that a reclaim or a relocate has on their way. No allowance counts those, and they are in three logs.
const mostInPiece = 1024

func (o *Object) fenced(index uint64) bool {
	return o.fence != nil && o.fence.recall.covers(index)
}

// prepare comes before a reclaim. It takes back the offers of its ranges, and the holes of a range that is
// to be occupied, and returns the holders of the mappings that it recalls.
func (a *arena) prepare(t *node.Task, recall recallRange, occupied span) (holders node.Set, err error) {
	if err := a.occupy(t, occupied); err != nil {
		return nil, err
	}
	for _, s := range recall.Spans {
		if s.First >= s.End {
			continue
		}
		if err := a.withdraw(t, s); err != nil {
			return nil, err
		}
		if recall.Mappings {
			holders.AddAll(a.holders(s.First<<pageShift, s.End<<pageShift))
		}
	}
	if failpoint.On(failpoint.SkipMappingHolder) {
		holders = holders[min(1, len(holders)):]
	}
	return holders, nil
}

// reclaim is prepare, and then Object.reclaim.
func (a *arena) reclaim(t *node.Task, recall recallRange, occupied span) error {
	holders, err := a.prepare(t, recall, occupied)
	if err != nil {
		return err
	}
	return a.pages.reclaim(t, recall, holders)
}

// reclaim recalls ranges, in one round, from the holders of their pages and from the given others.
// t must have its turn on o.line. When it returns nil, the home owns those pages, for this step.
//
// It never waits for a hold's time. Requests for single pages are abandoned wherever they have got to, and
// start again once the fence is down.
//
// If many pages must come home, most do so first, a piece at a time. The last round is for the whole ranges all the same.
func (o *Object) reclaim(t *node.Task, recall recallRange, others node.Set) error {
	for from := uint64(0); ; {
		if o.fence == nil {
			if o.lines == 0 && len(others) == 0 {
				return nil
			}
			if piece, found := o.nextPiece(&recall, from); found {
				o.raiseFence(recallRange{Object: o.id, Spans: [2]span{piece}, Pages: returnPages}, nil)
				o.fence.piece = true
			} else {
				o.raiseFence(recall, others)
			}
		}
		f := o.fence
		if err := o.line.Recall(t, f.holders, &f.recall); err != nil {
			return err
		}
		o.dropLines(f.recall)
		if len(f.holders) > 0 {
			t.Node.Spawn(wakeLater{&o.unfenced})
		}
		if o.fence, from = nil, f.recall.Spans[0].End; !f.piece {
			return nil
		}
	}
}

// nextPiece returns the first part of a recall's ranges, from a page on, that would bring mostInPiece pages home and leave more.
func (o *Object) nextPiece(recall *recallRange, from uint64) (_ span, found bool) {
	if recall.Pages != returnPages || o.away <= mostInPiece {
		return span{}, false
	}
	spans := recall.Spans
	if spans[1].First < spans[0].First {
		spans[0], spans[1] = spans[1], spans[0]
	}
	for _, s := range spans {
		count, rest := 0, s.within(span{from, everything.End})
		for index, p := range o.pages.each(rest) {
			if p.line == nil || !p.line.exclusive() || recall.Doomed.has(index) {
				continue
			}
			if count++; count > mostInPiece {
				return span{rest.First, index}, true
			}
		}
	}
	return span{}, false
}

// dropLines makes the home the owner of pages that no other kernel holds any more.
func (o *Object) dropLines(recall recallRange) {
	o.eachLine(recall, func(index uint64, p *page) {
		if p.line.exclusive() { // as the pages of a loan are, which end behind no fence
			o.noteAway(index, false)
		}
		p.line, p.mode = nil, absent
		o.countLines(-1)
	})
}

func (o *Object) raiseFence(recall recallRange, others node.Set) {
	o.fence = &fence{recall: recall, holders: slices.Clone(others)}
	o.eachLine(recall, func(index uint64, p *page) {
		if line := p.line; len(line.passers) > 0 {
			o.fence.holders.AddAll(line.passers)
			o.fence.recall.Promises = append(o.fence.recall.Promises, promise{line.Holders()[0], index, line.ownerEpoch})
		}
		o.fence.holders.AddAll(p.line.Abandon())
		o.enter(index, p, lineFenced)
	})
}

func (o *Object) eachLine(recall recallRange, visit func(uint64, *page)) {
	if recall.Pages == leavePages {
		return
	}
	for _, s := range recall.Spans {
		for index, p := range o.pages.each(s) {
			if p.line != nil {
				visit(index, p)
			}
		}
	}
}

// wakeLater is a task of its own so that whoever asked for a page or a range has a step before the others
// take it away again. It ends before the kernel can be saved, so it may point at a field.
type wakeLater struct{ queue *node.Queue }

func (w wakeLater) Serve(*node.Task) (any, error) {
	w.queue.WakeAll()
	return nil, nil
}

// recallRange is served by a holder. It takes effect in its last step, so when the home has the answer no
// thread there can use what was recalled.
type recallRange struct {
	Object   ObjectID
	Spans    [2]span // mremap needs two
	Pages    fate
	Mappings bool
	Cuts     bool
	// Vacate says that the range is being unmapped, and may be kept as a hole (vacancy.go).
	Vacate bool
	// Doomed pages are discarded, whatever Pages says.
	Doomed   span
	Promises []promise
	// Also, if set, is another recall, which never waits. It is served in the same step, and gives the answer.
	Also node.Request
	// Patient lets an access that has just been granted a page of the first span use it first. Otherwise
	// a loop of reads or writes at a file's home could keep a mapping of it from ever being used,
	// and so could a loop of mprotect (retry.go).
	Patient  bool
	deadline int64
}

// patience bounds a recall's wait for a pin, whose thread may itself be waiting for the fence.
const patience = 2 * node.Millisecond

func (r *recallRange) Serve(t *node.Task) (any, error) {
	m, now := Of(t.Node), t.Node.Now()
	if r.Patient {
		if r.deadline == 0 {
			r.deadline = max(now, m.stakedUntil(r.Object, r.Spans[0])) + patience
		}
		if now < r.deadline && (slices.ContainsFunc(m.holds.held, r.pinned) || m.stakedUntil(r.Object, r.Spans[0]) > now) {
			m.holds.released.Wait(t)
			return nil, t.WakeAt(r.deadline)
		}
	}
	if o := m.object(r.Object); o != nil {
		if err := r.settlePairs(t, o); err != nil {
			return nil, err
		}
		if err := r.clearChains(t, o); err != nil {
			return nil, err
		}
		r.giveUp(t, o)
	}
	if r.Also != nil {
		return r.Also.Serve(t)
	}
	return nil, nil
}

func (r *recallRange) covers(index uint64) bool {
	return r.Pages != leavePages && (r.Spans[0].has(index) || r.Spans[1].has(index))
}

func (r *recallRange) pinned(h *hold) bool {
	return h.pins > 0 && h.page.Object == r.Object && r.Spans[0].has(h.page.Index)
}

func (r *recallRange) giveUp(t *node.Task, o *Object) {
	for _, s := range r.Spans {
		if s.First == s.End {
			continue
		}
		if r.Mappings {
			a := o.arena()
			if a.remove(s.First<<pageShift, s.End<<pageShift); r.Vacate {
				a.vacancies.learn(s)
			}
		}
		if r.Pages == returnPages {
			for index, p := range o.pages.each(s) {
				if p.mode == owned && p.frame != nil && !r.Doomed.has(index) {
					t.Node.Tell(r.Object.home, returnedPage{pageKey{r.Object, index}, significant(p.frame.page()), o.storedAt})
					t.Node.Counters.PageTransfers++
				}
			}
		}
		if r.Pages != leavePages {
			o.drop(s)
		}
	}
	if r.Cuts && o.knowsCuts {
		o.flush(everything)
		o.cuts, o.knowsCuts = nil, false
	}
	if r.Object.isFile() && !o.knowsCuts && o.blank() {
		o.memory.forgetFile(r.Object)
	}
}

// blank reports that this kernel holds no page of o.
func (o *Object) blank() bool {
	for _, p := range o.pages.each(everything) {
		if p.mode != absent {
			return false
		}
	}
	return true
}
