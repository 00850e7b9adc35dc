package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// Jobs wait while a folder has no server (folder_heartbeat.go), until the doubt of their locks is over (folder_inquest.go), and until the
// next server has caught up. Each kernel notes its opens, which show whom the loss of a removed file concerns (folder_nameless.go).

func init() { codec.Register(takeReads{}, reads{}, (*catchUp)(nil), (*relock)(nil)) }

const (
	// mostReads is how many a kernel keeps before it passes them on.
	mostReads = 1024
	// usualDelay is how long a change of the host's may take to arrive.
	usualDelay = 50 * node.Millisecond
)

type absence struct {
	// missed says that the chip may have missed changes for want of a server, and catchingUp counts the catchUps that are under way.
	missed     bool
	catchingUp int
	// doubted has the locks that the inquest is about. barred says that this one, or one of a kin's, keeps the folder out of reach.
	doubted map[node.Name]*doubtedLock
	inquest *inquest
	barred  bool
	// untrusted has the mounts that are kept out by themselves, and midCall those through which a call has come to wait for a server.
	untrusted, midCall []uint32
	// kin has, by mount, the other folders of its job.
	kin map[uint32][]Volume
	// kept says that the present server has locks which no job may want.
	kept bool
	// adrift has the files with no name that the next server may have kept, and what is to be reported if it has not.
	adrift map[node.Name][]blame
	// inherited are the files that the present server has kept, until it can be told which of them are still open.
	inherited []node.Name
	// times is that of the present server, or of the last, for the next to go on with.
	times foldermsg.Timeline
}

// A blame is a Problem that may have to be reported.
type blame struct {
	mount   uint32
	problem string
}

type mountRead struct {
	Mount uint32
	Date  int64 // by Now
}

// A readKey is of the opens of a file.
type readKey struct {
	File  node.Name
	Mount uint32
}

// readLog has the opens that no gateway has been told of, by gateway.
type readLog struct{ dates map[node.ID]map[readKey]int64 }

var readLogPart = node.NewPart(func(*node.Node) *readLog { return &readLog{map[node.ID]map[readKey]int64{}} })

// noteOpen follows an open that has succeeded, in any volume. One that still waits for a server loses nothing with the last.
func noteOpen(n *node.Node, file *Ref) {
	v := &file.Volume
	if v.Kind != Live {
		return
	}
	log := readLogPart.Of(n)
	if len(log.dates[v.Anchor]) >= mostReads {
		n.Tell(v.Anchor, log.take(v.Anchor))
	}
	if log.dates[v.Anchor] == nil {
		log.dates[v.Anchor] = map[readKey]int64{}
	}
	log.dates[v.Anchor][readKey{file.Inode, v.Mount}] = n.Now()
}

func (log *readLog) take(gateway node.ID) (r reads) {
	dates := log.dates[gateway]
	delete(log.dates, gateway)
	compare := func(a, b readKey) int {
		return cmp.Or(compareInodes(a.File, b.File), cmp.Compare(a.Mount, b.Mount))
	}
	for _, key := range slices.SortedFunc(maps.Keys(dates), compare) {
		r.Of, r.Dates = append(r.Of, key), append(r.Dates, dates[key])
	}
	return r
}

// reads go to the gateway's records, as a notice or as the answer to takeReads.
type reads struct {
	Of    []readKey
	Dates []int64
}

func (r reads) Deliver(n *node.Node, _ node.ID) { r.Install(n) }

func (r reads) Install(n *node.Node) {
	g := gatewayPart.Of(n)
	for i, key := range r.Of {
		if file := g.files.Get(key.File); file != nil && g.mounts[key.Mount] != nil {
			file.opens = g.withRead(file.opens, mountRead{key.Mount, r.Dates[i]})
		}
	}
}

// withRead keeps the last read of each mount that is left.
func (g *gateway) withRead(list []mountRead, read mountRead) []mountRead {
	read.Date = max(read.Date, lastRead(list, read.Mount))
	return append(slices.DeleteFunc(list, func(old mountRead) bool { return old.Mount == read.Mount || g.mounts[old.Mount] == nil }), read)
}

func lastRead(list []mountRead, mount uint32) int64 {
	if i := slices.IndexFunc(list, func(read mountRead) bool { return read.Mount == mount }); i >= 0 {
		return list[i].Date
	}
	return 0
}

type takeReads struct{}

func (takeReads) Serve(t *node.Task) (any, error) {
	stopKeepingFor(t.Node, t.From)
	TellOpenFiles(t.Node)
	return readLogPart.Of(t.Node).take(t.From), nil
}

// gatherReads goes before a server comes or goes.
func gatherReads(t *node.Task, f *folder, round *node.Round) error {
	return round.AskAll(t, f.users, takeReads{})
}

func (g *gateway) beginCatchingUp(n *node.Node, f *folder) {
	f.absence.missed = false
	f.absence.catchingUp++
	f.hold(n, slices.SortedFunc(maps.Keys(f.held), compareInodes))
	f.closeInherited(n)
	n.Spawn(&catchUp{folder: f})
}

// catchUp has a server that has come hold the locks as they are by now, and list and watch the directories that jobs have used.
type catchUp struct {
	folder *folder

	begun    bool
	left     []node.Name
	round    node.Round
	rollCall rollCall
}

func (r *catchUp) Serve(t *node.Task) (any, error) {
	const atOnce = 64
	n, g, f := t.Node, gatewayPart.Of(t.Node), r.folder
	if !r.begun {
		r.begun, r.left = true, g.directoriesToRelist(n, f)
		for _, file := range slices.SortedFunc(maps.Keys(f.locked), compareInodes) {
			r.round.Ask(t, n.ID, &relock{folder: f, file: file})
		}
	}
	for {
		if err := r.round.Wait(); err != nil {
			return nil, err
		}
		if r.round = (node.Round{}); len(r.left) == 0 || !f.reachable() {
			break
		}
		for ; len(r.left) > 0 && r.round.Len() < atOnce; r.left = r.left[1:] {
			r.round.Ask(t, n.ID, g.relister(f, r.left[0]))
		}
	}
	if err := r.rollCall.step(t, g, f); err != nil {
		return nil, err
	}
	if f.absence.catchingUp--; f.absence.catchingUp == 0 && f.reachable() {
		f.absence.midCall = nil
		for _, program := range f.busy { // which this server holds by now
			g.recordWriting(n, f, program, foldermsg.BeginsWriting)
		}
		if f.absence.kept {
			f.absence.kept = false
			g.ask(n, f, f.top, func(number uint64) any { return foldermsg.Hold{Question: number, Relocked: true} })
		}
	}
	g.changed.WakeAll()
	return nil, nil
}

// relock tells a server how the locks on one file stand. They may have been given up or weakened while it was out of reach.
type relock struct {
	folder *folder
	file   node.Name

	locking hostLocking
	stops   node.Round
}

func (r *relock) Serve(t *node.Task) (any, error) {
	g, f := gatewayPart.Of(t.Node), r.folder
	if r.stops.Len() > 0 {
		return nil, r.stops.Wait()
	}
	if err := r.locking.takeTurn(t, r.file); err != nil {
		return nil, err
	}
	err := r.locking.step(t, f, r.file, locksOn(t.Node, r.file), false)
	if err == node.ErrWait {
		return nil, err
	}
	if r.locking.end(t, r.file); err != nil && err != errAbsent {
		g.stopLockers(t, &r.stops, f, r.file, f.locked[r.file])
	}
	return nil, r.stops.Wait()
}
