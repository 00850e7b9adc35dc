package vm

import (
	"bytes"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// How much is mapped, for limits and /proc, and what is resident, for mincore. Only an arena's home knows either.

func init() {
	codec.Register(measureArena{}, Measured{}, (*measureSpace)(nil), (*listResident)(nil), listFilled{}, endLimitedChange{})
}

// Totals are the sizes of some mappings, in bytes. The first thread's stack is mapped to its limit from the
// start, where Linux would let it grow. So it counts only as far down as it has been touched, in Size and in Stack.
type Totals struct {
	Size, Stack, Locked uint64
	StackMapped         uint64
	// Private is what is not shared, and Data what of that can be written.
	Private, Data uint64
	// Code is what can be executed and not written.
	Code uint64
}

func (sum *Totals) add(other Totals) {
	sum.Size, sum.Stack, sum.StackMapped = sum.Size+other.Size, sum.Stack+other.Stack, sum.StackMapped+other.StackMapped
	sum.Locked, sum.Private, sum.Data = sum.Locked+other.Locked, sum.Private+other.Private, sum.Data+other.Data
	sum.Code += other.Code
}

func (a *arena) totals(start, end uint64) (sum Totals) {
	for _, m := range a.within(start, end) {
		to, isStack := min(m.End, end), m.isFirstStack()
		from := min(max(a.shownStart(m), start), to)
		size := to - from
		if m.Prot&(riscv.Execute|riscv.Write) == riscv.Execute {
			sum.Code += size
		}
		if m.Marks&Locked != 0 {
			sum.Locked += size
		}
		if sum.Size += size; isStack {
			sum.Stack, sum.StackMapped = sum.Stack+size, sum.StackMapped+to-max(m.Start, start)
		} else if !m.Shared {
			sum.Private += size
			if m.Prot&riscv.Write != 0 {
				sum.Data += size
			}
		}
	}
	return sum
}

func (m *Mapping) isFirstStack() bool { return m.Start >= StackTop-MaxStack && m.End <= StackTop }

// shownStart is where a mapping would begin on Linux.
func (a *arena) shownStart(m *Mapping) uint64 {
	if m.isFirstStack() && m.Marks&GrowsDown == 0 {
		return min(max(m.Start, a.stackFloor()), m.End)
	}
	return m.Start
}

// FirstStack is how much stack Linux gives a new program, with short arguments.
const FirstStack = 132 << 10

// stackFloor is where the first thread's stack would begin on Linux.
func (a *arena) stackFloor() uint64 {
	for index := range a.pages.pages.each(spanOf(StackTop-MaxStack, StackTop-FirstStack)) {
		return index << pageShift
	}
	return StackTop - FirstStack
}

// Totals is Measure for a space that no thread has used yet.
func (s *Space) Totals() (sum Totals) {
	for _, a := range s.arenas {
		sum.add(a.totals(0, Top))
	}
	return sum
}

// Measured has the totals of a space, and of a range in it.
type Measured struct {
	All, Within Totals
	// Private and Files are the bytes of the whole space that are resident, on whatever kernels.
	Private, Files uint64
}

// Resident is all that is.
func (m Measured) Resident() uint64 { return m.Private + m.Files }

// Measure adds up a space and the range [start, end), from any kernel that knows it. It may return ErrWait.
func (s *Space) Measure(t *node.Task, ask *node.Ask, start, end uint64) (Measured, error) {
	return node.Do[Measured](t, ask, s.name.Home, &measureSpace{Space: s.name, Start: start, End: end})
}

// MeasureToChange is Measure for a change that a limit bounds. Such changes go one at a time, so that each
// is held to what the last has left. After the answer, the caller must call EndLimitedChange.
func (s *Space) MeasureToChange(t *node.Task, ask *node.Ask, start, end uint64) (Measured, error) {
	return node.Do[Measured](t, ask, s.name.Home, &measureSpace{Space: s.name, Start: start, End: end, ToChange: true})
}

// EndLimitedChange lets the next one begin.
func (s *Space) EndLimitedChange() { s.memory.node.Tell(s.name.Home, endLimitedChange{s.name}) }

type endLimitedChange struct{ Space node.Name }

func (e endLimitedChange) Deliver(n *node.Node, _ node.ID) {
	if s := Of(n).spaces[e.Space]; s != nil {
		waiting := s.limitedChange
		s.limitedChange = nil
		waiting.WakeAll()
	}
}

type measureSpace struct {
	ToChange   bool
	Space      node.Name
	Start, End uint64
	round      node.Round
	sum        Measured
}

func (r *measureSpace) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		s := Of(t.Node).spaces[r.Space]
		if s == nil { // its process has ended
			return Measured{}, nil
		} else if r.ToChange && s.limitedChange != nil {
			return nil, s.limitedChange.Wait(t)
		} else if r.ToChange {
			s.limitedChange = new(node.Queue)
		}
		for _, a := range s.arenas {
			if request := (measureArena{a.pages.id, r.Start, r.End}); a.pages.atHome() && !a.lends(everything) {
				r.sum.add(request.of(a))
			} else {
				r.round.Ask(t, a.home(), request)
			}
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	for i := range r.round.Len() {
		answer, _ := r.round.Answer(i)
		r.sum.add(answer.(Measured))
	}
	return r.sum, nil
}

func (m *Measured) add(other Measured) {
	m.All.add(other.All)
	m.Within.add(other.Within)
	m.Private, m.Files = m.Private+other.Private, m.Files+other.Files
}

type measureArena struct {
	Arena      ObjectID
	Start, End uint64
}

func (r measureArena) of(a *arena) Measured {
	return Measured{a.totals(0, Top), a.totals(r.Start, r.End), uint64(a.pages.frames+a.pages.away) * PageSize, uint64(a.filePages()) * PageSize}
}

func (r measureArena) Serve(t *node.Task) (any, error) {
	if a := Of(t.Node).arena(r.Arena); a != nil {
		if err := a.callIn(t, everything); err != nil {
			return nil, err
		}
		return r.of(a), nil
	}
	return Measured{}, nil
}

// Residency returns a byte for each page of [start, end) as far as that lies in one arena, which is 1 if
// the page is in memory. It may return ErrWait.
func (s *Space) Residency(t *node.Task, ask *node.Ask, start, end uint64) ([]byte, error) {
	a, err := s.reach(t, start, false)
	if err != nil {
		return nil, err
	}
	return node.Do[[]byte](t, ask, a.home(), &listResident{Arena: a.pages.id, Start: start, End: min(end, a.end())})
}

type listResident struct {
	Arena      ObjectID
	Start, End uint64

	resident []byte
	// files asks the home of each file that is mapped, and places has where in resident each answer goes.
	files  node.Round
	places []uint64
}

// Serve leaves out only the pages that were never touched, of memory that has no name. A file with one is always in memory, holes and all.
func (r *listResident) Serve(t *node.Task) (any, error) {
	if r.resident == nil {
		a := Of(t.Node).arena(r.Arena)
		if err := a.callIn(t, spanOf(r.Start, r.End)); err != nil {
			return nil, err
		}
		r.survey(t, a)
	}
	if err := r.files.Wait(); err != nil {
		return nil, err
	}
	for i, place := range r.places {
		answer, _ := r.files.Answer(i)
		filled, _ := answer.([]byte)
		for page, is := range filled {
			r.resident[place+uint64(page)] |= is
		}
	}
	return r.resident, nil
}

func (r *listResident) survey(t *node.Task, a *arena) {
	whole := spanOf(r.Start, r.End)
	r.resident = a.pages.filled(t.Node, whole)
	for _, m := range a.within(r.Start, r.End) {
		from, to := max(m.Start, r.Start), min(m.End, r.End)
		switch place := from>>pageShift - whole.First; {
		case m.populated() || !m.anonymous() && (!m.Source.unnamed() || m.Source.Object == ObjectID{}):
			copy(r.resident[place:], bytes.Repeat([]byte{1}, int((to-from)>>pageShift)))
		case !m.anonymous():
			r.places = append(r.places, place)
			r.files.Ask(t, m.Source.Object.home, listFilled{m.Source.Object, spanOf(m.Offset+from-m.Start, m.Offset+to-m.Start)})
		}
	}
}

// filled has a byte for each page, which is 1 if some kernel has it or it shows a file's base.
func (o *Object) filled(n *node.Node, s span) []byte {
	filled := make([]byte, s.End-s.First)
	n.Charge(len(filled))
	for index := s.First; index < min(s.End, o.basePages); index++ {
		filled[index-s.First] = 1
	}
	for index, p := range o.pages.each(s) {
		if p.frame != nil || p.line != nil {
			filled[index-s.First] = 1
		}
	}
	return filled
}

type listFilled struct {
	File  ObjectID
	Pages span
}

func (r listFilled) Serve(t *node.Task) (any, error) {
	if o := File(t.Node, r.File); o != nil {
		return o.filled(t.Node, r.Pages), nil
	}
	return nil, nil
}
