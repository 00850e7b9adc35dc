package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*remap)(nil), errNoRoom{}) }

// Remap resizes or moves a range, and returns where it is then.
type Remap struct {
	Start, Size, NewSize uint64
	MayMove              bool
	// To is where it must go, or 0.
	To uint64
}

// mappedEnd is how far from Start there must be no hole. What is cut off is only unmapped, and what stays in place is not looked at.
func (r Remap) mappedEnd() uint64 {
	if r.To == 0 && r.NewSize <= r.Size {
		return r.Start + PageSize
	}
	return r.Start + min(r.Size, r.NewSize)
}

// Do may return ErrWait.
func (r Remap) Do(t *node.Task, ask *node.Ask, s *Space) (uint64, error) {
	a, err := s.reach(t, r.Start, false)
	if err != nil {
		return 0, err
	}
	if r.Start+r.Size <= a.end() && (r.To == 0 || arenaNumber(r.To) == a.number && r.To+r.NewSize <= a.end()) {
		if to, err := node.Do[uint64](t, ask, a.home(), &remap{Arena: a.pages.id, Remap: r}); err != (errNoRoom{}) {
			return to, err
		}
		*ask = node.Ask{}
	}
	return node.Do[uint64](t, ask, s.name.Home, &relocate{Space: s.name, Remap: r})
}

// errNoRoom is the answer of an arena that the range must leave, or grow beyond.
type errNoRoom struct{}

func (errNoRoom) Error() string { return "the arena has no room for the range" }

// remap is a Remap within one arena, served at its home.
type remap struct {
	Arena ObjectID
	Remap

	to    uint64
	after Aftermath
}

func (r *remap) Serve(t *node.Task) (any, error) {
	if r.after.begun() {
		return r.to, r.after.Wait(t)
	}
	a := Of(t.Node).arena(r.Arena)
	if err := a.lockToChange(t); err != nil {
		return nil, err
	}
	if err := a.callInSome(t, r.concerns); err != nil {
		return nil, err
	}
	to, err := r.destination(a)
	if err == nil {
		err = r.move(t, a, to)
	}
	if err != node.ErrWait {
		a.pages.line.Unlock(t)
	}
	if r.to = to; err == nil {
		err = r.after.Wait(t)
	}
	return to, err
}

// concerns reports whether a loan could make a difference. A lasting one stays mapped, and so leaves the search for room as it is.
func (r *remap) concerns(l loan) bool {
	return !l.Lasting || r.To != 0 || l.Pages.overlaps(spanOf(r.Start, r.Start+max(r.Size, PageSize)))
}

func (r *remap) destination(a *arena) (uint64, error) {
	end, newEnd := r.Start+r.Size, r.Start+r.NewSize
	switch {
	case !a.covers(r.Start, r.mappedEnd()):
		return 0, abi.EFAULT
	case len(a.mappings) >= MostMappings:
		return 0, abi.ENOMEM
	case r.To != 0:
		return r.To, nil
	case newEnd <= end || newEnd <= a.end() && len(a.within(end, newEnd)) == 0:
		return r.Start, nil
	case !r.MayMove && newEnd <= a.end():
		return 0, abi.ENOMEM
	}
	if to := a.gap(r.NewSize); r.MayMove && to != 0 {
		return to, nil
	}
	return 0, errNoRoom{}
}

func (r *remap) move(t *node.Task, a *arena, to uint64) error {
	end, kept := r.Start+r.Size, min(r.Size, r.NewSize)
	recall := recallRange{Object: r.Arena, Pages: returnPages, Mappings: true}
	// What is left behind, and what is newly covered. Either may be empty.
	left, covered := r.Start, to
	if to == r.Start {
		left, covered = left+kept, covered+kept
	}
	recall.Spans = [2]span{spanOf(left, end), spanOf(covered, to+r.NewSize)}
	if err := a.reclaim(t, recall, recall.Spans[1]); err != nil {
		return err
	}
	if to != r.Start {
		a.unmap(to, to+r.NewSize, &r.after)
		a.pages.drop(recall.Spans[1])
		a.shift(r.Start, r.Start+kept, to)
	}
	if left < end {
		a.unmap(left, end, &r.after)
		a.pages.drop(recall.Spans[0])
	}
	if r.NewSize > kept {
		a.insert(a.find(to+kept-1).part(to+kept, to+r.NewSize).retain(t.Node))
	}
	return nil
}

// shift moves the mappings of [start, end), and their frames, to a free range.
func (a *arena) shift(start, end, to uint64) {
	var mappings []*Mapping
	for _, m := range a.within(start, end) {
		moved := m.part(max(m.Start, start), min(m.End, end)).retain(a.node())
		moved.Start, moved.End = moved.Start-start+to, moved.End-start+to
		mappings = append(mappings, moved)
	}
	touched := a.touched.appendRuns(nil, spanOf(start, end))
	a.remove(start, end) // first, so that nothing counts twice
	for _, m := range mappings {
		a.insert(m)
	}
	for _, run := range touched {
		a.touchRuns(run.moved(start, to))
	}
	type placed struct {
		index uint64
		frame *frame
	}
	var frames []placed
	for index, p := range a.pages.pages.each(spanOf(start, end)) {
		if p.frame != nil {
			p.frame.refs++
			frames = append(frames, placed{index - start>>pageShift + to>>pageShift, p.frame})
		}
	}
	a.pages.drop(spanOf(start, end))
	for _, f := range frames {
		a.pages.setFrame(a.pages.pages.at(f.index), f.frame)
	}
}

// share gives a page of o, which this kernel owns, another reference to a frame.
func (o *Object) share(index uint64, f *frame) {
	f.refs++
	o.setFrame(o.pages.at(index), f)
}
