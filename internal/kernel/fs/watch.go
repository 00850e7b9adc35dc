package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// Watches of inotify and F_NOTIFY, and leases. Each belongs to a watcher, whose home is that of its descriptor and keeps
// its events. Every kernel has a copy of who watches what. While that is empty, calls know nothing of all this. Otherwise the
// kernel on which a call is made tells the watchers, and the call returns when they have been told (report.go).
//
// Invariant: a watch is on every kernel before the call that adds it returns. So a change that is made after that is told.

func init() { codec.Register((*setInterest)(nil), (*tellWatcher)(nil)) }

// Beside inotify's events, these two can be wanted.
const (
	renamedWithin = 1 << 28 // a name has been changed for another in the same directory
	aboutToOpen   = 1 << 27 // by a lease
)

// mostWatched bounds the files that are watched, across the chip.
const mostWatched = 1 << 17

// An interest is a watch as all kernels know it.
type interest struct {
	watcher node.Name
	mask    uint32
}

// A watcher takes events in at its home. What the caller must wait for, it adds to the round.
type watcher interface {
	take(t *node.Task, round *node.Round, e event)
}

// An event has happened to File, or to the Name in it.
type event struct {
	File         Ref
	Name         string
	Mask, Cookie uint32
	Unlinked     bool // that name has been removed
}

type watches struct {
	interests map[Ref][]interest
	kept      int // how many there are in all
	// volumes has all that has been wanted in each since nothing was watched.
	volumes map[Volume]uint32
	leases  bool // some have been among them
	// renamed is where open files were last found that have lost the name by which they were opened.
	renamed map[Ref]place
	// lost has the latest names that were taken from files which are homed here, and were not gone by then.
	lost map[Ref][]place
	// closed has the open files, named here, whose close a search has found and told (readers.go).
	closed map[node.Name]bool
	// calls counts those that must come back to their Report.
	calls int

	watchers map[node.Name]watcher     // homed here
	turns    map[node.Name]*node.Queue // of directories that are homed here (watchturn.go)
}

var watchPart = node.NewPart(func(*node.Node) *watches {
	return &watches{
		interests: map[Ref][]interest{}, volumes: map[Volume]uint32{}, renamed: map[Ref]place{}, lost: map[Ref][]place{}, closed: map[node.Name]bool{},
		watchers: map[node.Name]watcher{}, turns: map[node.Name]*node.Queue{},
	}
})

// WatchLeftovers is zero on a kernel once nothing is watched.
func WatchLeftovers(n *node.Node) int {
	w := watchPart.Of(n)
	return len(w.interests) + w.kept + len(w.watchers) + len(w.turns) + w.calls + count(n.Watching) + len(lookoutsPart.Of(n).all)
}

// CountWatchedCalls keeps Node.Watching set for so many more calls.
func CountWatchedCalls(n *node.Node, more int) {
	w := watchPart.Of(n)
	w.calls += more
	w.publish(n)
}

func (w *watches) publish(n *node.Node) {
	n.Watching = len(w.interests)+w.calls > 0
	if len(w.interests) == 0 {
		w.leases = false
		clear(w.volumes)
		clear(w.renamed)
		clear(w.lost)
		clear(w.closed)
	}
}

func (w *watches) wants(file Ref, mask uint32) bool {
	return slices.ContainsFunc(w.interests[file.key()], func(i interest) bool { return i.mask&mask != 0 })
}

// setInterest goes from a watcher's home to every kernel. A Mask of 0 ends the watches.
type setInterest struct {
	Watcher node.Name
	Files   []Ref
	Mask    uint32

	servers node.Round
}

func (r *setInterest) Serve(t *node.Task) (any, error) {
	if r.servers.Len() > 0 {
		return nil, r.servers.Wait()
	}
	w := watchPart.Of(t.Node)
	for _, file := range r.Files {
		file = file.key()
		rest := slices.DeleteFunc(w.interests[file], func(i interest) bool { return i.watcher == r.Watcher })
		if r.Mask != 0 {
			rest = append(rest, interest{r.Watcher, r.Mask})
			w.volumes[file.Volume] |= r.Mask
			w.leases = w.leases || r.Mask == aboutToOpen
		}
		w.kept += len(rest) - len(w.interests[file])
		w.interests[file] = rest
		if len(rest) == 0 {
			delete(w.interests, file)
		}
	}
	w.publish(t.Node)
	followWatched(t, &r.servers, r.Files)
	return nil, r.servers.Wait()
}

// watchCost is about how many bytes a watch takes at its watcher's home, and at most on each other kernel.
const watchCost = 256

// roomForWatch reports whether every kernel can keep one more. They all keep the same, so none need be asked.
func roomForWatch(n *node.Node) bool {
	w := watchPart.Of(n)
	return len(w.interests) < mostWatched && !slices.ContainsFunc(n.Config.Cores, func(c node.Core) bool {
		return c.MostBuffered() > 0 && uint64(w.kept)*watchCost >= c.MostBuffered()
	})
}

// announce adds to a round the requests that make a watch known.
func announce(t *node.Task, round *node.Round, watcher node.Name, file Ref, mask uint32) {
	for _, id := range t.Node.Everyone() {
		if failpoint.On(failpoint.AnnounceWatchLocally) && id != t.Node.ID {
			continue
		}
		round.Ask(t, id, &setInterest{Watcher: watcher, Files: []Ref{file}, Mask: mask})
	}
}

// withdraw does not wait, since a watcher drops the events that it no longer wants.
func withdraw(n *node.Node, watcher node.Name, files ...Ref) {
	for _, id := range n.Everyone() {
		n.Post(id, &setInterest{Watcher: watcher, Files: files})
	}
}

// tellWatcher brings the events of one call to a watcher's home.
type tellWatcher struct {
	Watcher node.Name
	Events  []event

	round node.Round
}

func (r *tellWatcher) Serve(t *node.Task) (any, error) {
	for _, e := range r.Events {
		if w := watchPart.Of(t.Node).watchers[r.Watcher]; w != nil {
			w.take(t, &r.round, e)
		}
	}
	r.Events = nil
	return nil, r.round.Wait()
}
