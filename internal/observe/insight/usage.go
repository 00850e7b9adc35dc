package insight

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

// usage adds up what the job did, with threads where the kernels put them. Times are in nanoseconds.
type usage struct {
	busy         []float64 // by core
	instructions []uint64
	programs     map[string]*Program
	calls        map[string]*Call
	pages        map[pageKey]*wantedPage
	timeline     *timeline
	bill         bill
	traffic      trafficBill
}

const (
	// mostNames bounds the programs, and the calls, that are told apart. The rest are counted as others.
	mostNames = 10_000
	others    = "(others)"
	// With mostPages, the half that were wanted least are forgotten.
	mostPages     = 20_000
	mostAddresses = 16 // in one
)

type pageKey struct {
	program string
	address uint64
}

type wantedPage struct {
	Page
	kernels   []uint16
	addresses map[uint64]int
	wanted    uint64       // most
	files     []MappedFile // when that was
}

func newUsage(d config.Description, timeline io.Writer) *usage {
	return &usage{
		busy: make([]float64, d.Kernels()), instructions: make([]uint64, d.Kernels()), timeline: newTimeline(d, timeline),
		programs: map[string]*Program{}, calls: map[string]*Call{}, pages: map[pageKey]*wantedPage{},
		bill: bill{pages: map[pageKey]*billedPage{}}, traffic: newTrafficBill(d),
	}
}

func bounded[V any](m map[string]*V, name string) string {
	if m[name] == nil && len(m) >= mostNames {
		return others
	}
	return name
}

func (u *usage) program(name string) *Program {
	name = bounded(u.programs, name)
	return entry(u.programs, name, Program{Name: name})
}

func (u *usage) pageFaults() *Call { return entry(u.calls, PageFault, Call{Name: PageFault}) }

// countCall returns the row to which an event's waits are to be added, or nil.
func (u *usage) countCall(e *event.Event) *Call {
	var c *Call
	if e.Faults > 0 || e.Kind == event.Fault {
		c = u.pageFaults()
		c.Count += int(max(e.Faults, 1))
	}
	if e.Kind == event.Call {
		name := bounded(u.calls, nameOf(e))
		c = entry(u.calls, name, Call{Name: name})
		c.Count++
	} else if e.Kind != event.Fault {
		return nil
	}
	if e.Crossed {
		c.Crossed++
	}
	return c
}

func (u *usage) countFault(l *layout, e *event.Event) {
	if len(u.pages) >= mostPages {
		for _, p := range slices.SortedFunc(maps.Values(u.pages), lessWanted)[:mostPages/2] {
			delete(u.pages, pageKey{p.Program, p.Address})
		}
	}
	addr := e.Args[0]
	key := pageKey{l.path, addr &^ (image.PageSize - 1)}
	p := entry(u.pages, key, wantedPage{Page: Page{Program: key.program, Address: key.address}})
	if p.Waits++; p.addresses == nil {
		p.addresses = map[uint64]int{}
	}
	if i, found := slices.BinarySearch(p.kernels, e.Kernel); !found {
		p.kernels = slices.Insert(p.kernels, i, e.Kernel)
	}
	if len(p.addresses) >= mostAddresses {
		maps.DeleteFunc(p.addresses, func(other uint64, _ int) bool { return other != p.wanted && other != addr })
	}
	if p.addresses[addr]++; p.addresses[addr] > p.addresses[p.wanted] {
		p.wanted, p.files = addr, l.files
	}
}

func lessWanted(a, b *wantedPage) int {
	return cmp.Or(a.Waits-b.Waits, cmp.Compare(b.Address, a.Address))
}

// countSpan takes a span, for some of which the thread has waited for shared pages.
func (u *usage) countSpan(core int, instructions uint64, stalled float64, s span) {
	if stalled > 0 {
		entry(u.calls, sharedPages, Call{Name: sharedPages}).Seconds += stalled / 1e9
	}
	u.busy[core] += s.end - s.start - stalled
	u.instructions[core] += instructions
	u.timeline.add(core, s)
}
