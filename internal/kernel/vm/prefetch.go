package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

func init() { codec.Register((*batch)(nil)) }

// How far a fault asks beyond the page that it needs, in pages.
const (
	// A file is usually read in order, and read copies take nothing from other readers.
	fileReadAhead = 16
	// Otherwise it asks for more each time that a fault comes just where the last one's pages ended.
	mostRun = 128
	// A linker reads an archive in no order, but in the end most of it. So once a kernel has one in densePart of
	// the pages that it may read of a file, each fault brings an aligned block. That at most multiplies what it has paid.
	densePart, denseBlock = 16, 256
)

// streams remembers the last few runs of faults on consecutive pages.
type streams struct {
	recent [8]stream
	oldest int
}

// A stream last faulted at first, and asked for ahead pages more.
type stream struct {
	first pageKey
	ahead uint64
}

// advance notes a fault, and returns how many pages to ask for after it.
func (s *streams) advance(key pageKey, least uint64) uint64 {
	for i := range s.recent {
		r := &s.recent[i]
		if r.first.Object != key.Object || key.Index < r.first.Index || key.Index > r.first.Index+r.ahead+1 {
			continue
		}
		if key.Index <= r.first.Index+r.ahead {
			return 0 // it is on its way, or has been taken away again
		}
		r.first, r.ahead = key, min(4*r.ahead+2, mostRun)
		return r.ahead
	}
	s.recent[s.oldest], s.oldest = stream{key, least}, (s.oldest+1)%len(s.recent)
	return least
}

// begin notes that a block is asked for, and reports whether it is not on its way already.
func (s *streams) begin(id ObjectID, block span) bool {
	whole := stream{pageKey{id, block.First}, block.End - block.First - 1}
	if slices.Contains(s.recent[:], whole) {
		return false
	}
	s.recent[s.oldest], s.oldest = whole, (s.oldest+1)%len(s.recent)
	return true
}

// neighbourhood returns the pages to ask for around a fault, for a thread that has made so many on pages
// that this kernel never had. One that keeps doing so has left its memory behind, or is filling memory
// that it mapped elsewhere.
//
// Other threads may be at work a few pages away. So a block is asked for only once a part of it is here, and else a half of it.
func neighbourhood(o *Object, index uint64, coldFaults int) (near span) {
	const least, heldPart = 8, 4
	for size := uint64(1) << min(coldFaults/4, 8); size >= least; size /= 2 {
		if near = alignedAround(index, size); o.held(near)*heldPart >= near.length() {
			break
		}
	}
	return near
}

// held counts the pages of s that this kernel has been granted or has written.
func (o *Object) held(s span) (count int) {
	for _, p := range o.pages.each(s) {
		if p.mode != absent || p.frame != nil {
			count++
		}
	}
	return count
}

// fetch asks for a page that t needs now, and for those within bounds that it will probably need soon:
// the next ones of a stream, or else those of near that were never taken from this kernel.
func (m *Memory) fetch(t *node.Task, key pageKey, write bool, bounds, near span) error {
	if o := m.object(key.Object); o != nil {
		p := o.pages.get(key.Index)
		if request := p.partnerRequest(key, write); request != nil && m.node.Switches.Use(tuning.Pairs) {
			return t.Fetch(p.partner, request)
		}
	}
	demand := m.request(key, write, false)
	if o := m.object(key.Object); o != nil && write {
		p := o.pages.get(key.Index)
		demand.Shuns, demand.Counts = p.is(pageCentral), p.is(pageCounted)
	}
	if err := t.Fetch(key.Object.home, demand); err != node.ErrWait {
		return err
	}
	least := uint64(0)
	if key.Object.isFile() && !write {
		least = fileReadAhead
	}
	o, run := m.object(key.Object), uint64(0)
	if least > 0 && o != nil && o.frames > fileReadAhead && uint64(o.frames)*densePart >= bounds.End-bounds.First && !o.pages.get(key.Index).is(pageLost) {
		first := key.Index &^ (denseBlock - 1)
		if near = (span{first, first + denseBlock}); !m.streams.begin(key.Object, near) {
			near = span{}
		}
	} else if run = m.streams.advance(key, least); run > 0 {
		near = span{key.Index, key.Index + 1 + run}
	}
	var wanted []uint64
	for index := max(near.First, bounds.First); index < min(near.End, bounds.End); index++ {
		if index != key.Index && (run > 0 || o == nil || !o.pages.get(index).is(pageLost)) {
			wanted = append(wanted, index)
		}
	}
	m.guess(key.Object, wanted, write)
	return node.ErrWait
}

// guess asks for those of some pages that are not here, in as few messages as it can. Nothing waits for them.
func (m *Memory) guess(id ObjectID, pages []uint64, write bool) {
	var ahead batch
	together := acquireRun{Object: id, Write: write}
	for _, index := range pages {
		switch next := (pageKey{id, index}); {
		case m.has(next, modeFor(write)):
		case id.home == m.node.ID || write && m.has(next, shared) || !m.node.Switches.Use(tuning.Runs):
			ahead.add(id.home, m.request(next, write, true))
		default:
			together.Pages = append(together.Pages, index)
		}
	}
	if len(together.Pages) > 0 {
		m.node.Spawn(&runFetch{run: together})
	}
	ahead.start(m.node)
}

// A batch asks for many grants at once. They leave together, and so cost each home one commit.
type batch struct {
	homes    []node.ID
	requests []node.Request
	round    node.Round
}

func (b *batch) add(home node.ID, r node.Request) {
	b.homes, b.requests = append(b.homes, home), append(b.requests, r)
}

func (b batch) start(n *node.Node) {
	if len(b.requests) > 0 {
		n.Spawn(&batch{homes: b.homes, requests: b.requests})
	}
}

func (b *batch) Serve(t *node.Task) (any, error) {
	for i := b.round.Len(); i < len(b.requests); i++ {
		b.round.Ask(t, b.homes[i], b.requests[i])
	}
	return nil, b.round.Wait()
}
