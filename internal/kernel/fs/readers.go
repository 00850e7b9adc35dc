package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// Nobody counts who reads, maps or runs a file of the image or of a job's base, since every build would pay for that. So a write lease
// on one has every kernel look, and so does a watched close or unmapping, which is told only if it was the last. An open file or a mapping may be
// moving, so each kernel goes on looking as they arrive, until all that was sent before the last one began has been delivered.
//
// Invariant: a reader that is there from the search's beginning to its end is seen.

func init() { codec.Register(watchReaders{}, origin{}, (*tellIfClosed)(nil)) }

// An origin is the open file that a mapping was made from, whose descriptors may since have been closed.
type origin struct {
	Subject Subject
	// Open names it, and unlike its capability stays the same when it moves.
	Open   node.Name
	Writes bool
}

func (f *regular) origin(n *node.Node) origin {
	if f.name == nil {
		f.name = new(n.NewName())
	}
	return origin{f.opened.subject(), *f.name, f.access == writing}
}

func (o origin) file() Ref { return o.Subject.file.Ref }

// closeIsWanted may err towards yes: in a writable volume the file may be in another directory by now.
func (o origin) closeIsWanted(n *node.Node) bool {
	w, file, mask := watchPart.Of(n), o.file(), closeEvent(o.Writes)
	return w.wants(file, mask) || w.wants(o.Subject.at.Dir, mask) || file.Volume.writable() && w.volumes[file.Volume.key()]&mask != 0
}

// MappingArrived implements vm.Origin.
func (o origin) MappingArrived(n *node.Node) {
	for _, l := range lookoutsPart.Of(n).all {
		l.seen = l.seen || l.matches(o)
	}
}

// MappingLeft implements vm.Origin.
func (o origin) MappingLeft(n *node.Node) (node.ID, node.Request) {
	if !o.closeIsWanted(n) {
		return n.ID, nil
	}
	return o.Open.Home, &tellIfClosed{Origin: o}
}

// tellIfClosed tells the watchers of a close, unless a mapping or a descriptor is left. Whatever goes last begins one after it has gone,
// so the close is told. All those of one open file are served by one kernel, so it is told once.
type tellIfClosed struct {
	Origin origin

	search  readerSearch
	decided bool
	report  Report
}

func (r *tellIfClosed) Serve(t *node.Task) (any, error) {
	if !r.decided {
		err := r.search.step(t, sought{Origin: r.Origin})
		if err == node.ErrWait {
			return nil, err
		}
		r.decided = true
		if w := watchPart.Of(t.Node); err == nil && len(w.interests) > 0 && !w.closed[r.Origin.Open] {
			w.closed[r.Origin.Open] = true
			r.report.Used(r.Origin.Subject, closeEvent(r.Origin.Writes))
		}
	}
	return nil, r.report.Step(t)
}

// sought is what a search looks for: for a lease, every other open of the same file, and otherwise the Origin itself.
type sought struct {
	Origin   origin
	ForLease bool
}

func (s sought) matches(from vm.Origin) bool {
	o, known := from.(origin)
	return known && o.file() == s.Origin.file() && (o.Open != s.Origin.Open) == s.ForLease
}

// A lookout is one search, at one kernel.
type lookout struct {
	sought
	search node.Name
	seen   bool
}

type lookouts struct{ all []*lookout }

var lookoutsPart = node.NewPart(func(*node.Node) *lookouts { return new(lookouts) })

func (r Ref) readersAreCounted() bool { return r.Volume.writable() && !r.inBase() }

func (l *lookout) look(n *node.Node) {
	reads := func(d *caps.Description) bool {
		file, isRegular := regularOf(d)
		if !isRegular || file.opened.Ref != l.Origin.file() || d.Cap.PathOnly {
			return false
		}
		same := file.name != nil && *file.name == l.Origin.Open
		return same != l.ForLease
	}
	l.seen = l.seen || caps.Some(n, reads) || vm.MapsFrom(n, l.matches) || l.ForLease && Runs != nil && Runs(n, l.Origin.file())
}

// NoteArrival is told of each process that has arrived with its open files.
func NoteArrival(n *node.Node) {
	for _, l := range lookoutsPart.Of(n).all {
		l.look(n)
	}
}

// A readerSearch has the rounds of one search.
type readerSearch struct {
	name              node.Name
	begin, flush, end node.Round
}

// step returns EAGAIN if what is sought is found. Otherwise it returns ErrWait or nil.
func (s *readerSearch) step(t *node.Task, what sought) error {
	if s.name == (node.Name{}) {
		s.name = t.Node.NewName()
	}
	everyone := t.Node.Everyone()
	if err := s.begin.AskAll(t, everyone, watchReaders{Search: s.name, Sought: what}); err != nil {
		return err
	}
	if err := flushAll(t, &s.flush, everyone); err != nil {
		return err
	}
	if err := s.end.AskAll(t, everyone, watchReaders{Search: s.name, End: true}); err != nil {
		return err
	}
	return firstError(&s.end)
}

type watchReaders struct {
	Search node.Name
	Sought sought
	End    bool
}

func (r watchReaders) Serve(t *node.Task) (any, error) {
	here := lookoutsPart.Of(t.Node)
	if !r.End {
		l := &lookout{sought: r.Sought, search: r.Search}
		l.look(t.Node)
		here.all = append(here.all, l)
		return nil, nil
	}
	at := slices.IndexFunc(here.all, func(l *lookout) bool { return l.search == r.Search })
	here.all[at].look(t.Node) // a file may have been mapped here, and closed elsewhere before that kernel looked
	seen := here.all[at].seen
	here.all = slices.Delete(here.all, at, at+1)
	if seen {
		return nil, abi.EAGAIN
	}
	return nil, nil
}
