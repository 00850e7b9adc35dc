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
// on one has every kernel look. An open file may be moving with its process, so each kernel goes on looking as processes
// arrive, until all that was sent before the last one began has been delivered.
//
// Invariant: a reader that is there from the search's beginning to its end is seen.

func init() { codec.Register(watchReaders{}, origin{}) }

// An origin is the open file that a mapping was made from, which may since have been closed. Open is zero for the loader's.
type origin struct {
	File Ref
	Open node.Name
}

// named returns a name of the open file which, unlike its capability, stays the same when it moves.
func (f *regular) named(n *node.Node) node.Name {
	if f.name == nil {
		f.name = new(n.NewName())
	}
	return *f.name
}

// A lookout is one search, at one kernel.
type lookout struct {
	leased origin
	own    caps.Cap // the lease's, which has an Async and so does not move
	seen   bool
}

type lookouts struct{ all []*lookout }

var lookoutsPart = node.NewPart(func(*node.Node) *lookouts { return new(lookouts) })

func (r Ref) readersAreCounted() bool { return r.Volume.writable() && !r.inBase() }

func (l *lookout) look(n *node.Node) {
	var own caps.File
	if l.own.Home == n.ID {
		if d, err := caps.Find(n, l.own); err == nil {
			own = d.File()
		}
	}
	reads := func(d *caps.Description) bool {
		file, isRegular := d.File().(*regular)
		return isRegular && d.File() != own && file.opened.Ref == l.leased.File && !d.Cap.PathOnly
	}
	another := func(from any) bool {
		o, known := from.(origin)
		return known && o.File == l.leased.File && o.Open != l.leased.Open
	}
	l.seen = l.seen || caps.Some(n, reads) || vm.MapsFrom(n, another) || Runs != nil && Runs(n, l.leased.File)
}

// NoteArrival is told of each process that has arrived with its open files.
func NoteArrival(n *node.Node) {
	for _, l := range lookoutsPart.Of(n).all {
		l.look(n)
	}
}

// A readerSearch has the rounds of one search.
type readerSearch struct{ begin, flush, end node.Round }

// step returns EAGAIN if the file is open or mapped but through own, or is being run. Otherwise it returns ErrWait or nil.
func (s *readerSearch) step(t *node.Task, leased origin, own caps.Cap) error {
	everyone := t.Node.Everyone()
	if err := s.begin.AskAll(t, everyone, watchReaders{Leased: leased, Own: own}); err != nil {
		return err
	}
	if err := flushAll(t, &s.flush, everyone); err != nil {
		return err
	}
	if err := s.end.AskAll(t, everyone, watchReaders{Leased: leased, Own: own, End: true}); err != nil {
		return err
	}
	return firstError(&s.end)
}

type watchReaders struct {
	Leased origin
	Own    caps.Cap
	End    bool
}

func (r watchReaders) Serve(t *node.Task) (any, error) {
	here := lookoutsPart.Of(t.Node)
	if !r.End {
		l := &lookout{leased: r.Leased, own: r.Own}
		l.look(t.Node)
		here.all = append(here.all, l)
		return nil, nil
	}
	at := slices.IndexFunc(here.all, func(l *lookout) bool { return l.own == r.Own })
	here.all[at].look(t.Node) // a file may have been mapped here, and closed elsewhere before that kernel looked
	seen := here.all[at].seen
	here.all = slices.Delete(here.all, at, at+1)
	if seen {
		return nil, abi.EAGAIN
	}
	return nil, nil
}
