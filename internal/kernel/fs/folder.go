package fs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/machine"
)

// A live folder is a folder of the host's, of which the chip keeps a cache. Package foldermsg has the protocol with its server.
//
// The cache is made of ordinary shards and inodes, so other kernels use it by ordinary grants. All its directories are homed at
// the gateway, and so are the files that came from the host. A regular file that a guest makes is homed where it is made.
//
// This file has the gateway's state, and mounts. folder_naming.go says which folder a new job gets, and folder_terms.go which server.
// folder_server.go has the conversation with a server, and folder_journal.go the
// changes that go to it. folder_records.go says what the gateway knows of each file. Names are fetched in folder_list.go, folder_sparse.go and folder_ahead.go, brought
// up to date in folder_merge.go, written through in folder_names.go and folder_made.go, and put away as folder_shed.go, folder_evict.go, folder_dormant.go, folder_packed.go and folder_forget.go say. At a file's home, folder_edit.go
// notes what guests change, folder_flush.go writes that behind, and folder_fetch.go takes the host's version in.
// folder_sync.go orders all that against input and output, folder_locks.go has the locks,
// folder_open.go, folder_retained.go, folder_kept.go and folder_held.go the files that are open. folder_heartbeat.go says for how long the cache may be used,
// folder_pickup.go, folder_glean.go and folder_unlink.go what saves a build its trips, folder_stragglers.go what a job's processes keep when it has ended, folder_blocked.go what follows a server's loss, and
// folder_inquest.go and folder_absence.go what follows a server's return.

func init() {
	codec.Register(Volume{}, (*mountFolder)(nil), unmountFolder{}, noteDangling{}, noteXattr{}, noteOwner{})
}

// A gateway is a kernel's state for the accounts that it is the gateway of.
type gateway struct {
	folders []*folder
	mounts  map[uint32]*FolderReport
	// lastNumber is the last that was given to a folder or a mount. So a later job's mount has a greater one.
	lastNumber uint32

	files  shelf.Map[node.Name, *hostFile] // by inode
	inodes shelf.Map[hostKey, *inodeName]
	packed shelf.Map[hostKey, *packedListing]
	// packedNames counts the entries of those, and reserved is the room that is kept for listings on their way.
	packedNames int
	reserved    uint64
	sweep       *sweep // or nil

	// orphans are the directories that the host has taken away from where they were. They may turn up elsewhere.
	orphans []node.Name
	// cutFiles has all that are as in folder_refused.go.
	cutFiles []node.Name
	unheard  []unheardProblems
	cache    cacheQueue
	moves    *coherence.Line
	crowd    crowd
	// shifts outlast their folders. The last is of the latest job.
	shifts []knownShift
	// timelines outlast their accounts' folders. The last is the latest.
	timelines []commonTimeline

	// clock orders what is asked of servers and what is heard from them.
	clock uint64
	// passedOverAt is when it was last told of a change of a directory that has no record, and may be dormant.
	passedOverAt uint64
	inbox        []node.Request
	// inboxMovedAt is when its first request became that.
	inboxMovedAt int64
	// changed wakes all that wait for anything here.
	changed node.Queue
}

var gatewayPart = node.NewPart(func(*node.Node) *gateway {
	return &gateway{mounts: map[uint32]*FolderReport{}, moves: new(coherence.Line)}
})

// A folder lasts while it has a server or a mount.
type folder struct {
	name   foldermsg.Folder
	number uint32
	top    node.Name
	mounts int
	// outlived says that a process has changed it, or kept something open, while it had a server and no job. All its changes are then promised, and it lasts while anything is open.
	outlived bool
	// stragglers counts, by mount, the jobs that have left processes with it. settled has the mounts that have had their last report.
	stragglers map[uint32]int
	settled    map[uint32]bool
	// path is the host's for it, as the last job gave that.
	path   string
	naming naming
	// terms are by mount, and offers by server.
	terms  map[uint32]foldermsg.Terms
	offers map[machine.Peer]*offer

	// servers are in the order in which they came. The first serves.
	servers                           []machine.Peer
	privileged, bound, lingers, keeps bool
	questions                         []*question
	// leftAt is when it was last reachable.
	leftAt    int64
	heartbeat heartbeat
	// anchors are those of its mounts' jobs, and blocked the mounts whose anchors have been told that they wait for a server.
	anchors map[uint32]node.ID
	blocked []uint32
	// partial is the beginning of a Listing that comes in parts, and partialNames counts the entries that have come.
	partial      *foldermsg.Listing
	partialNames int
	// batch has those that wait for the next.
	batch []*listingMerge
	// toldInUse is as in the last Idle.
	toldIdle, toldInUse bool
	// watched says that it has a watchdog, and silent how many pings have been sent since the server was last heard.
	watched bool
	silent  int
	journal journal
	// sendTimer is set while something waits to be sent, and delayed is the size of that.
	sendTimer *sendTimer
	delayed   int

	// directories are those that have been listed for it, and packed the listings that it has a share in.
	directories []node.Name
	packed      []hostKey
	listers     map[node.Name]*lister
	fetchers    map[node.Name]*fetcher
	walk        treeWalk
	favourites  []hostName // see favour
	// held counts the kernels that have each file open. holders are on their way to say so, and tracing counts the tracers.
	// holds has the last holder of each, until that has closed it.
	held    map[node.Name]int
	holds   map[node.Name]*holder
	holders []*holder
	tracing int
	// traced has the last lister that a tracer has started for each directory, while there are tracers.
	traced map[node.Name]*lister
	// keepers are the kernels that may keep each file: see folder_kept.go.
	keepers map[node.Name]node.Set
	// closed has the files that linger, the oldest first.
	closed         []closedFile
	hasLingerTimer bool
	// retention is nil while its server has been offered nothing.
	retention *retention
	// followed are the files that guests watch, as far as its server has been told.
	followed map[node.Name]bool
	// writers are the kernels that may have changes to flush, each with the serial of its enrolment.
	writers map[node.ID]uint64
	// busy are the programs that its server has been told are open for writing.
	busy []node.Name
	// written are the files whose bytes have been flushed since the folder was last idle.
	written []node.Name
	// resending counts the files that are being flushed anew because the server has asked for that, and resent is the last change of those that have been.
	resending int
	resent    uint64
	// races has the changes of names that have met ESTALE since one was made.
	races map[[2]hostName]race
	// dated is the last change whose time is known to have come.
	dated uint64
	// space is as the server last said.
	space foldermsg.Space
	// restless is as the server last said.
	restless map[foldermsg.FileID]bool
	excerpts excerptLoan
	// demands are by class of names: see folder_pickup.go.
	demands [classCount]demand
	// users are the kernels that have looked names up in it.
	users node.Set
	// locked has the files on which its server has last been known to hold locks, and for whom.
	locked  map[node.Name][]locker
	absence absence
	// strays are as in folder_numbers.go. straysKept is how many were left when they were last sifted.
	strays     map[uint64]node.Name
	straysKept int
}

// A folderKey names a folder across the chip.
type folderKey struct {
	Gateway node.ID
	Number  uint32
}

func (a folderKey) compare(b folderKey) int {
	return cmp.Or(cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.Number, b.Number))
}

func (v Volume) folder() folderKey { return folderKey{v.Anchor, v.Number} }

// volume is for what the gateway does in the folder on behalf of no job.
func (f *folder) volume() Volume {
	return Volume{Kind: Live, Anchor: f.top.Home, Number: f.number, Top: f.top.Serial, Device: f.name.Top.Device, Privileged: f.privileged, Bound: f.bound}
}

// folder returns nil for one that is no more.
func (g *gateway) folder(number uint32) *folder {
	for _, f := range g.folders {
		if f.number == number {
			return f
		}
	}
	return nil
}

func (g *gateway) find(name foldermsg.Folder) *folder {
	for _, f := range g.folders {
		if f.name == name {
			return f
		}
	}
	return nil
}

// open finds or makes a folder.
func (g *gateway) open(n *node.Node, name foldermsg.Folder) *folder {
	if f := g.find(name); f != nil {
		if top := g.files.Look(f.top); top != nil && g.recognise(f, &foldermsg.Stat{ID: name.Top, Mode: abi.S_IFDIR}) == (node.Name{}) {
			g.inodes.Set(top.key(), &inodeName{f.top}) // a file of another disk has had its id meanwhile
		}
		return f
	}
	g.lastNumber++
	f := &folder{
		name: name, number: g.lastNumber, journal: journal{name: n.Random()},
		listers: map[node.Name]*lister{}, fetchers: map[node.Name]*fetcher{}, writers: map[node.ID]uint64{}, locked: map[node.Name][]locker{},
		held: map[node.Name]int{}, holds: map[node.Name]*holder{}, terms: map[uint32]foldermsg.Terms{}, offers: map[machine.Peer]*offer{},
		anchors: map[uint32]node.ID{}, followed: map[node.Name]bool{}, keepers: map[node.Name]node.Set{},
		stragglers: map[uint32]int{}, settled: map[uint32]bool{},
	}
	top := &foldermsg.Stat{ID: name.Top, Mode: abi.S_IFDIR | 0o700, Links: 2}
	if f.top = g.recognise(f, top); f.top == (node.Name{}) {
		f.top = g.addFile(n, f, top)
	}
	g.folders = append(g.folders, f)
	return f
}

// tidy follows whatever may have left a folder with no use.
func (g *gateway) tidy(n *node.Node, f *folder) {
	switch j := &f.journal; {
	case f.mounts > 0:
	case len(f.servers) == 0:
		if j.synced >= j.promised && f.naming.chosen == 0 && !((f.outlived || f.lingers) && len(f.held) > 0) {
			g.close(n, f)
		}
	case j.synced < j.last:
		f.askSync(n, j.last)
		g.send(n, f)
	case !f.toldIdle || f.toldInUse != (len(f.held) > 0):
		f.toldIdle, f.toldInUse, f.outlived = true, len(f.held) > 0, len(f.held) > 0
		f.endRetention(n)
		j.appends.trim(n, 0)
		g.dropWrittenPages(n, f)
		g.dropOrphans(n)
		n.TellClient(f.servers[0], foldermsg.Idle{InUse: f.toldInUse})
	}
}

// close forgets a folder. Changes that are left are those of jobs that were discarded.
func (g *gateway) close(n *node.Node, f *folder) {
	g.folders = slices.DeleteFunc(g.folders, func(other *folder) bool { return other == f })
	for j := &f.journal; j.answered < j.last; {
		g.takeResult(n, f, &foldermsg.Result{Number: j.answered + 1})
	}
	f.journal.dropThrough(n, f.journal.last)
	f.journal.appends.trim(n, 0)
	for _, name := range slices.SortedFunc(maps.Keys(f.followed), compareInodes) {
		g.endAdrift(n, f, name)
	}
	g.forgetFolder(n, f)
	for _, name := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
		if g.endSparing(name) {
			g.release(n, name)
		}
	}
	g.pump(n)
}

// A FolderReport is what the user of a job has to be told of one of its folders. See foldermsg.Result.
type FolderReport struct {
	Problems, Notes []string
	// Borrowed has the tops of the folders that have been served through another mount than the job's own.
	Borrowed []foldermsg.FileID
}

// mostReported bounds each of those lists.
const mostReported = 1000

func addLine(lines *[]string, line string) {
	switch {
	case line == "" || len(*lines) > mostReported || slices.Contains(*lines, line):
	case len(*lines) == mostReported:
		*lines = append(*lines, "and more of the like")
	default:
		*lines = append(*lines, line)
	}
}

// report tells the mount's job, unless that has been forgotten. For what that has left running, see folder_stragglers.go.
func (g *gateway) report(mount uint32, problem, note string) {
	if problem != "" {
		g.passOn(mount, problem)
	}
	if r := g.mounts[mount]; r != nil {
		addLine(&r.Problems, problem)
		addLine(&r.Notes, note)
	}
}

// MountFolder returns a volume through which a job sees a live folder, with all that the host has changed until now.
// It must be given to UnmountFolder. While there is no server it waits, and can be interrupted. EXDEV stands for foldermsg.ErrOtherMounts.
// program, if it is set, is a clean path from the top of a sparse folder, which the job is likely to look up next.
func MountFolder(t *node.Task, round *node.Round, name foldermsg.Folder, terms foldermsg.Terms, hostPath, program string, readOnly bool, owner cred.Owner) (Volume, error) {
	if err := round.AskAll(t, node.Set{node.ID(name.Account.Gateway(t.Node.Kernels()))}, &mountFolder{Folder: name, Terms: terms, Path: hostPath, Program: program}); err != nil {
		return Volume{}, err
	}
	answer, err := round.Answer(0)
	v, _ := answer.(Volume)
	v.ReadOnly, v.Owner = readOnly || terms.View.ReadOnly, owner
	return v, err
}

type mountFolder struct {
	Folder  foldermsg.Folder
	Terms   foldermsg.Terms
	Path    string
	Program string

	mount uint32
	check hostCheck
}

func (r *mountFolder) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	f := g.open(n, r.Folder)
	if r.mount == 0 {
		g.lastNumber++
		r.mount, f.toldIdle, f.path = g.lastNumber, false, r.Path
		g.mounts[r.mount] = new(FolderReport)
		f.mounts++
		f.anchors[r.mount] = t.From
		f.setTerms(n, r.mount, r.Terms)
		g.askEarly(n, f, r.Program)
	}
	r.check.starts = true
	_, err := r.check.step(t, f)
	if err == errAbsent {
		r.check = hostCheck{gathering: r.check.gathering}
		err = g.awaitServer(t, f, &Volume{Mount: r.mount})
	} else if err == nil && !f.servesView(r.Terms.View) {
		err = abi.EXDEV
	} else if err == nil {
		g.noteIfBorrowed(f, r.mount)
		g.noteIfShifted(f, r.mount)
	}
	v := f.volume()
	v.Mount = r.mount
	if err != nil && err != node.ErrWait {
		UnmountFolder(n, v)
	}
	return v, err
}

// UnmountFolder ends a job's use of a live folder. A process that outlives the job has the folder for as long as the chip does.
func UnmountFolder(n *node.Node, v Volume) { n.Tell(v.Anchor, unmountFolder{v.Number, v.Mount}) }

type unmountFolder struct{ Folder, Mount uint32 }

func (u unmountFolder) Deliver(n *node.Node, _ node.ID) {
	g := gatewayPart.Of(n)
	f := g.folder(u.Folder)
	delete(g.mounts, u.Mount)
	if f.mounts--; f.mounts == 0 {
		f.endLingering(n, nil)
	}
	f.unblock(n, u.Mount)
	delete(f.anchors, u.Mount)
	delete(f.settled, u.Mount)
	f.setTerms(n, u.Mount, foldermsg.Terms{})
	g.takeCutFiles(n, f)
	if f.absence.barred || len(f.absence.untrusted) > 0 {
		g.reviewBars(n)
	}
	g.tidy(n, f)
	g.changed.WakeAll()
}

// In a live folder, all that no guest has given away belongs to the user of whichever job looks. Its inode has cred.NoID for that.

// shown returns an owner as the volume's job sees it.
func (v *Volume) shown(o cred.Owner) cred.Owner {
	return v.exchange(o, cred.Owner{UID: cred.NoID, GID: cred.NoID}, v.Owner)
}

// stored undoes shown.
func (v *Volume) stored(o cred.Owner) cred.Owner {
	return v.exchange(o, v.Owner, cred.Owner{UID: cred.NoID, GID: cred.NoID})
}

func (v *Volume) exchange(o, from, to cred.Owner) cred.Owner {
	if v.Kind == Live && o.UID == from.UID {
		o.UID = to.UID
	}
	if v.Kind == Live && o.GID == from.GID {
		o.GID = to.GID
	}
	return o
}

// A folderLink is the symbolic link in a live folder that a walk has last followed.
type folderLink struct {
	link Ref
	// rest is the length of the path that came after it.
	rest int
}

// tellIfDangling follows a name that was not found. The user is told if a link of the host's has led there, out of the job's folders.
func (p *Path) tellIfDangling(n *node.Node) {
	if p.more == nil || p.more.folderLink == nil || p.dir.Volume.Kind == Live || p.caller.Mounts.isHosts() {
		return
	}
	if l := p.more.folderLink; len(p.rest) >= l.rest {
		n.Tell(l.link.Volume.Anchor, noteDangling{l.link})
	}
}

type noteDangling struct{ Link Ref }

func (d noteDangling) Deliver(n *node.Node, _ node.ID) {
	g, v := gatewayPart.Of(n), d.Link.Volume
	if f, link := g.folder(v.Number), g.files.Look(d.Link.Inode); f != nil && link != nil && link.isTheHosts() {
		g.report(v.Mount, "", fmt.Sprintf("the link %q leads to %q, which is outside the job's folders, so the job finds nothing there: add it with --mount",
			g.describe(f, d.Link.Inode), link.target))
	}
}

// noteXattr tells the user of an extended attribute that stays on the chip.
type noteXattr struct {
	File Ref
	Name string
}

func (x noteXattr) Deliver(n *node.Node, _ node.ID) {
	g, v := gatewayPart.Of(n), x.File.Volume
	if f := g.folder(v.Number); f != nil && g.files.Look(x.File.Inode) != nil {
		g.report(v.Mount, "", fmt.Sprintf("the extended attribute %s of %s was not set on the host: only those in the namespace \"user\" are",
			x.Name, g.describe(f, x.File.Inode)))
	}
}

// noteOwner tells a user who could have given a file away on the host that the job has not.
type noteOwner struct{ Mount uint32 }

func (o noteOwner) Deliver(n *node.Node, _ node.ID) {
	gatewayPart.Of(n).report(o.Mount, "", "the job gave files of its folder other owners, which Rookery does not do on the host")
}

// folderLeftovers is zero on a kernel once no folder is served or mounted.
func folderLeftovers(n *node.Node) int {
	g, w := gatewayPart.Of(n), writerPart.Of(n)
	return len(g.folders) + len(g.mounts) + g.files.Len() + g.inodes.Len() + g.packed.Len() + cacheOverhead(n) + len(g.inbox) + len(w.dirty) + len(w.enrolments) + w.naming +
		len(openFilesPart.Of(n).counts) + len(retainedPart.Of(n).in)
}
