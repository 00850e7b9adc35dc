package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A change of a folder waits for the job's earlier output, by a descriptor, a mapping or a path (lock_output.go).
// But changes are many. So the anchor grants a kernel the job's silence, which says that the client has written all, and a print recalls that.
// spec/silence is the model.
//
// Invariant: when a print returns, no kernel has the job's silence from before it, and each file that the job's mappings could store to has been write-protected.

func init() {
	codec.Register((*awaitSilence)(nil), silenceGrant{}, (*endSilence)(nil), (*silenceTimer)(nil), silenceLapsed{}, (*silenceRecall)(nil), (*hushTimer)(nil), (*protectFile)(nil))
}

// silenceTerm is how long a grant lasts. So a print waits for no kernel that the job has long left. One that has left NoOutput
// lasts for silenceInUse from its last use, since a script may do little but wait for its compilers.
const silenceTerm, silenceInUse = flushPeriod, node.Second

// Beside a thread that prints without rest there would be no grant, and each write would wait for the client. So those two take turns: prints
// wait for up to longestHush while the client catches up, and for writersTurn from the grant. That only delays prints, as the model may.
const longestHush, writersTurn = 100 * node.Millisecond, 10 * node.Millisecond

// silences has the grants that a kernel holds, and those that it has given as an anchor, by job.
type silences struct {
	held  map[node.Name]*heldSilence
	given map[node.Name]*givenSilence
}

var silencesPart = node.NewPart(func(*node.Node) *silences {
	return &silences{map[node.Name]*heldSilence{}, map[node.Name]*givenSilence{}}
})

type heldSilence struct {
	// serial is 0 once the grant is ending.
	serial uint64
	left   OutputLeft
	until  int64
	ending int // counts the endSilences that are under way
	// stored are the files, homed here, that have been unprotected under it.
	stored []node.Name
}

type givenSilence struct {
	serials   map[node.ID]uint64
	recalling bool
	recalled  node.Queue
	// Prints wait until hushedUntil.
	hushedUntil int64
}

// awaitOutput returns nil, ErrWait or ERESTARTNOINTR. It comes before a change of the file.
func (o *opened) awaitOutput(t *node.Task, ask *node.Ask) error {
	if !ask.Begun() && !o.mustAwaitOutput(t.Node) {
		return nil
	}
	return ask.Do(t, o.Printer.Home, &awaitSilence{Job: o.Printer})
}

func (o *opened) mustAwaitOutput(n *node.Node) bool {
	return o.Printer != node.Name{} && useSilence(n, o.Printer) == LaterOutput
}

// useSilence returns what this kernel knows to be left of a job's output.
func useSilence(n *node.Node, job node.Name) OutputLeft {
	held := silencesPart.Of(n).held[job]
	if held == nil {
		return LaterOutput
	} else if held.left == NoOutput {
		held.until = n.Now() + silenceInUse
	}
	return held.left
}

// storerOf returns the job whose mappings an edit lets store to a folder's file, or zero.
func storerOf(e Edit) node.Name {
	switch e := e.(type) {
	case grantStores:
		return e.Printer
	case share:
		if e.MayStore {
			return e.Printer
		}
	}
	return node.Name{}
}

// admitStores comes in the step that applies an update. If it returns a request, the update must give its turn up, and have the job's anchor serve that first.
func (r *update) admitStores(n *node.Node) *awaitSilence {
	job := storerOf(r.Edit)
	if job == (node.Name{}) || r.live == nil || r.live.refusal != nil {
		return nil
	}
	held := silencesPart.Of(n).held[job]
	if held == nil || held.serial == 0 || held.left == LaterOutput && !r.live.awaitedOutput {
		r.live.awaitedOutput = true
		return &awaitSilence{Job: job, Stores: true}
	}
	if !slices.Contains(held.stored, r.File.Inode) {
		held.stored = append(held.stored, r.File.Inode)
	}
	return nil
}

// awaitSilence is answered once the job's earlier output has been written, and with a grant if it has printed nothing since.
type awaitSilence struct {
	Job node.Name
	// Stores says that it is for a mapping. That cannot begin again, and needs a grant in any case, so as to hear of the next print.
	Stores bool
	// ForPath has it wait for a client that lags, and hush no print.
	ForPath bool

	output node.Ask
	late   bool
	// hushed says that the job has printed during a first wait, and that this is the second.
	hushed bool
}

func (r *awaitSilence) Serve(t *node.Task) (any, error) {
	n, all := t.Node, silencesPart.Of(t.Node).given
	left, err := node.Do[OutputLeft](t, &r.output, n.ID, AwaitOutput(r.Job, Awaiting{Restarts: !r.Stores, UnlessLagging: !r.ForPath}))
	given, ahead := all[r.Job], left == LaterOutput
	recalling := given != nil && given.recalling
	switch {
	case err != nil, r.ForPath && left != NoOutput, !r.Stores && (ahead && r.hushed || recalling):
		return nil, err
	case recalling:
		r.late = true
		return nil, given.recalled.Wait(t)
	case given == nil:
		given = &givenSilence{serials: map[node.ID]uint64{}}
		all[r.Job] = given
	}
	if ahead && !r.Stores {
		r.hushed, r.output, given.hushedUntil = true, node.Ask{}, n.Now()+longestHush
		n.Spawn(&hushTimer{job: r.Job})
		return r.Serve(t)
	} else if r.hushed {
		given.hushedUntil = min(given.hushedUntil, n.Now()+writersTurn)
		n.Spawn(&hushTimer{job: r.Job})
	}
	given.serials[t.From] = n.NewName().Serial
	if r.late {
		left = LaterOutput
	}
	return silenceGrant{r.Job, given.serials[t.From], left}, nil
}

// A hushTimer lets the prints go on.
type hushTimer struct{ job node.Name }

func (r *hushTimer) Serve(t *node.Task) (any, error) {
	all := silencesPart.Of(t.Node).given
	if given := all[r.job]; given != nil {
		if t.Node.Now() < given.hushedUntil {
			return nil, t.WakeAt(given.hushedUntil)
		}
		given.recalled.WakeAll()
		given.endIfUnused(all, r.job, t.Node.Now())
	}
	return nil, nil
}

func (g *givenSilence) endIfUnused(all map[node.Name]*givenSilence, job node.Name, now int64) {
	if len(g.serials) == 0 && !g.recalling && now >= g.hushedUntil {
		delete(all, job)
		g.recalled.WakeAll()
	}
}

type silenceGrant struct {
	Job    node.Name
	Serial uint64
	Left   OutputLeft
}

func (g silenceGrant) Install(n *node.Node) {
	all := silencesPart.Of(n).held
	if all[g.Job] == nil {
		all[g.Job] = new(heldSilence)
	}
	held := all[g.Job]
	held.serial, held.left, held.until = g.Serial, g.Left, n.Now()+silenceTerm
	useSilence(n, g.Job)
	n.Spawn(&silenceTimer{grant: silenceLapsed{g.Job, g.Serial}})
}

// endSilence takes a kernel's grant away.
type endSilence struct {
	Job node.Name

	held  *heldSilence
	round node.Round
}

func (r *endSilence) Serve(t *node.Task) (any, error) {
	all := silencesPart.Of(t.Node).held
	if r.held == nil {
		if r.held = all[r.Job]; r.held == nil {
			return nil, nil
		}
		r.held.serial, r.held.left, r.held.ending = 0, LaterOutput, r.held.ending+1
		for _, file := range r.held.stored {
			r.round.Ask(t, t.Node.ID, &protectFile{file: file})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	if r.held.ending--; r.held.ending == 0 && r.held.serial == 0 {
		delete(all, r.Job)
	}
	return nil, nil
}

// protectFile has the next store to a file ask its home.
type protectFile struct {
	file   node.Name
	stores node.Ask
}

func (r *protectFile) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	in := s.inodes.Get(r.file)
	if in == nil {
		return nil, nil
	}
	if err := in.line.Lock(t); err != nil {
		return nil, err
	} else if err := in.collectStores(t, r.file, &r.stores); err == node.ErrWait {
		return nil, err
	}
	s.endTurn(t, r.file, in)
	return nil, nil
}

type silenceTimer struct {
	grant silenceLapsed
	end   node.Ask
}

func (r *silenceTimer) Serve(t *node.Task) (any, error) {
	n, job := t.Node, r.grant.Job
	switch held := silencesPart.Of(n).held[job]; {
	case r.end.Begun():
	case held == nil || held.serial != r.grant.Serial:
		return nil, nil
	case n.Now() < held.until:
		return nil, t.WakeAt(held.until)
	}
	if err := r.end.Do(t, n.ID, &endSilence{Job: job}); err != nil {
		return nil, err
	}
	n.Tell(job.Home, r.grant)
	return nil, nil
}

// silenceLapsed may cross a later grant.
type silenceLapsed struct {
	Job    node.Name
	Serial uint64
}

func (l silenceLapsed) Deliver(n *node.Node, from node.ID) {
	all := silencesPart.Of(n).given
	if given := all[l.Job]; given != nil && !given.recalling && given.serials[from] == l.Serial {
		delete(given.serials, from)
		given.endIfUnused(all, l.Job, n.Now())
	}
}

// A Breaking is the recall that a print needs. Its zero value is over.
type Breaking struct{ given *givenSilence }

// BeginPrint returns nil if a job may add to its output in this step, and otherwise ErrWait. The call must then wait for the Breaking, and
// nothing in the chip may show the print meanwhile. It is for the job's anchor, and waits for no guest, nor long for a client.
func BeginPrint(t *node.Task, job node.Name) (Breaking, error) {
	given := silencesPart.Of(t.Node).given[job]
	switch {
	case given == nil || given.recalling:
	case t.Node.Now() < given.hushedUntil:
		return Breaking{}, given.recalled.Wait(t)
	default:
		given.recalling = true
		t.Node.Spawn(&silenceRecall{job: job})
	}
	return Breaking{given}, nil
}

// Wait returns nil or ErrWait.
func (b Breaking) Wait(t *node.Task) error {
	if b.given != nil && b.given.recalling {
		return b.given.recalled.Wait(t)
	}
	return nil
}

type silenceRecall struct {
	job   node.Name
	round node.Round
}

func (r *silenceRecall) Serve(t *node.Task) (any, error) {
	all := silencesPart.Of(t.Node).given
	given := all[r.job]
	for _, id := range slices.Sorted(maps.Keys(given.serials))[r.round.Len():] {
		r.round.Ask(t, id, &endSilence{Job: r.job})
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	delete(all, r.job)
	given.recalling = false
	given.recalled.WakeAll()
	return nil, nil
}
