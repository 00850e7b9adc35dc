package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The two barriers that order a live folder against all else that passes between the host and the chip.

func init() {
	codec.Register((*syncFolder)(nil), FolderReport{}, (*checkFolder)(nil), (*SyncFile)(nil))
}

// A Depth says how far changes are to have got.
type Depth uint8

const (
	// Visible changes can be seen by the host's programs. If the folder has no server, that is waited for while the volume is mounted.
	Visible Depth = iota
	// Durable ones are on the host's disk. Only a guest's call waits for a server for that.
	Durable
	// Final is Durable, but waits for a server as Visible does, and for what that finds has been missed.
	Final
)

// SyncFolders returns nil once all that was changed in some live folders before its first call has got to a depth.
// It then returns what there is to report, too. Its only error is ErrWait.
func SyncFolders(t *node.Task, round *node.Round, volumes []Volume, depth Depth) (all FolderReport, _ error) {
	TellOpenFiles(t.Node)
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: depth})
	}
	if err := round.Wait(); err != nil {
		return all, err
	}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		report, _ := answer.(FolderReport)
		all.Problems, all.Notes = append(all.Problems, report.Problems...), append(all.Notes, report.Notes...)
		all.Borrowed = append(all.Borrowed, report.Borrowed...)
	}
	return all, nil
}

// SyncForGuest is SyncFolders, to Durable, for a guest's call. It can be interrupted.
func SyncForGuest(t *node.Task, round *node.Round, volumes []Volume) error {
	TellOpenFiles(t.Node)
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: Durable, ForGuest: true})
	}
	if err := round.Wait(); err != nil {
		return err
	}
	return firstError(round)
}

// WritableFolders lists the live folders that a process can change.
func (c *Context) WritableFolders() (volumes []Volume) {
	if c.Mounts.isHosts() {
		volumes = append(volumes, c.Mounts.Root.Volume)
	}
	for _, m := range c.Mounts.all() {
		if v := m.Top.Volume; v.Kind == Live && !v.ReadOnly {
			volumes = append(volumes, v)
		}
	}
	return volumes
}

// A gathering has all that a folder's writers have changed put in its journal.
type gathering struct {
	begun bool
	round node.Round
	// closes asks the homes of the folder's busy programs whether those still are.
	closes node.Round
	// through is the last change once that is done.
	through uint64
	lead    node.LeadWait
}

func (a *gathering) step(t *node.Task, f *folder) error {
	if !a.begun {
		a.begun = true
		for _, id := range slices.Sorted(maps.Keys(f.writers)) {
			a.round.Ask(t, id, &flushFolder{Folder: f.volume().folder()})
		}
	}
	if err := a.round.Wait(); err != nil {
		return err
	}
	if a.closes.Len() == 0 && a.through == 0 {
		for _, file := range f.busy {
			a.closes.Ask(t, file.Home, &endWriting{File: Ref{f.volume(), file}})
		}
	}
	if err := a.closes.Wait(); err != nil {
		return err
	}
	// The guests' clock may be ahead. What the host does on hearing of the changes must not be dated before them.
	if a.through = cmp.Or(a.through, f.journal.last); a.through > f.dated {
		if err := a.lead.Step(t); err != nil {
			return err
		}
		f.dated = a.through
	}
	return nil
}

type syncFolder struct {
	Volume Volume
	Depth  Depth
	// File, if it is set, makes it fail if the host has refused bytes that the volume's job wrote there. The job's other folders then go first.
	File node.Name
	// Visiting is as in SyncVisited. ForGuest makes Durable wait for a server, and fail if the host's disk has.
	// Written says that the call cannot start again, so that only a fatal signal ends the wait.
	Visiting, ForGuest, Written bool
	// ForStragglers makes Visible go on waiting while the mount has only those.
	ForStragglers bool

	folder    *folder
	kin       *kinSync
	gathering gathering
	kept      node.Round
	left      node.Round
	gathered  bool
	holders   []*holder
	through   uint64
}

func (r *syncFolder) Serve(t *node.Task) (any, error) {
	answer, err := r.step(t)
	if file := gatewayPart.Of(t.Node).files.Look(r.File); err == nil && file != nil && slices.Contains(file.refusedFor, r.Volume.Mount) {
		return nil, file.refusal
	}
	return answer, err
}

func (r *syncFolder) step(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if r.folder = cmp.Or(r.folder, g.folder(r.Volume.Number)); r.folder == nil {
		return nil, nil
	}
	f, j := r.folder, &r.folder.journal
	if r.File != (node.Name{}) {
		if err := r.awaitKin(t, g); err != nil {
			return nil, err
		}
	}
	if !r.gathered && r.Depth == Final && g.syncStragglers(t, f, &r.left) != nil {
		return nil, node.ErrWait
	}
	if !r.gathered && r.Depth == Final && r.kept.Len() == 0 {
		for _, file := range slices.SortedFunc(maps.Keys(f.keepers), compareInodes) {
			f.recallKept(t, &r.kept, file)
		}
	}
	if err := r.kept.Wait(); err != nil {
		return nil, err
	}
	if !r.gathered && !r.Volume.ReadOnly {
		if err := r.gathering.step(t, f); err != nil {
			return nil, err
		} else if r.File != (node.Name{}) && !g.joinSync(t.Node, f, Ref{r.Volume, r.File}) {
			return nil, g.changed.Wait(t)
		}
		r.through = j.last
	}
	if r.Visiting && f.isDeserted() {
		if j.synced >= max(r.through, f.resent) && f.resending == 0 {
			return nil, nil
		}
		return deserted{}, nil
	}
	if !r.gathered {
		r.gathered, r.holders = true, slices.Clone(f.holders)
		if r.Depth == Final && f.mounts == 1 {
			g.closeAhead(t.Node, f)
		}
	}
	if f.sendTimer != nil && (j.sent < max(r.through, f.resent) || slices.ContainsFunc(r.holders, (*holder).isDue)) {
		g.send(t.Node, f)
	}
	if r.Depth == Visible && slices.ContainsFunc(r.holders, (*holder).isDue) {
		return nil, g.changed.Wait(t)
	}
	reached := j.heard // what an earlier server has answered, a reboot may have undone
	if r.through = max(r.through, f.resent); r.Depth >= Durable {
		f.askSync(t.Node, r.through)
		reached = j.synced
	}
	report, done := g.mounts[r.Volume.Mount], reached >= r.through && f.resending == 0
	switch {
	case r.ForGuest && !done && j.synced < j.failedThrough:
		return nil, j.failure
	case r.ForGuest && !done && !f.reachable() && r.Written && !t.Killed():
		return nil, g.awaitReturn(t, f, r.Volume.Mount)
	case r.ForGuest && !done && !f.reachable():
		return nil, g.awaitServer(t, f, &r.Volume)
	case r.Depth == Durable && report != nil && (done || !f.reachable()):
		return FolderReport{Problems: slices.Clone(report.Problems)}, nil
	case r.Depth != Durable && report == nil && !(r.ForStragglers && g.isUsed(f, r.Volume.Mount)), r.Depth == Durable && !f.reachable(), r.Depth < Final && done:
		return nil, nil
	case !done || !f.reachable() || f.absence.catchingUp > 0:
		return nil, g.changed.Wait(t)
	}
	g.tellUnheard(f, report)
	f.settled[r.Volume.Mount] = true
	return FolderReport{slices.Clone(report.Problems), slices.Clone(report.Notes), slices.Clone(report.Borrowed)}, nil
}

// A Syncer is a file of the host's that is not of the tree: a job's output.
type Syncer interface {
	Sync(t *node.Task, c *caps.Call) error
}

// SyncFile is the Operation of fsync. It is Inspect, and also saves a Syncer, or makes the changes to a live folder Durable.
type SyncFile struct {
	ask  node.Ask
	call caps.Call
}

// Apply implements caps.Operation.
func (op *SyncFile) Apply(t *node.Task, d *caps.Description) (any, error) {
	if file, ok := d.File().(Syncer); ok {
		err := file.Sync(t, &op.call)
		if err != nil {
			return nil, err
		}
	}
	if h := handleOf(d); h != nil && h.opened.Volume.Kind == Live {
		if err := op.ask.Do(t, h.opened.Volume.Anchor, &syncFolder{Volume: h.opened.Volume, Depth: Durable, ForGuest: true, File: h.opened.Inode}); err != nil {
			return nil, err
		}
	}
	return Inspect{}.Apply(t, d)
}

// syncWrite follows a write, for the sake of O_SYNC and O_DSYNC.
func (f *regular) syncWrite(t *node.Task, c *caps.Call) error {
	v := f.opened.Volume
	if v.Kind != Live || c.Flags&abi.O_DSYNC == 0 || c.Series.Rest > 0 {
		return nil
	}
	if c.State == nil {
		c.State = new(SyncFile)
	}
	err := c.State.(*SyncFile).ask.Do(t, v.Anchor, &syncFolder{Volume: v, Depth: Durable, ForGuest: true, Written: true, File: f.opened.Inode})
	if err == abi.ERESTARTNOINTR { // its process is ending
		return abi.EIO
	}
	return err
}

// CheckFolders returns nil once the chip has all that the host had changed in some live folders before its first call.
// It waits for their servers while they are mounted. Its only error is ErrWait.
func CheckFolders(t *node.Task, round *node.Round, volumes []Volume) error {
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &checkFolder{Folder: v.Number, Mount: v.Mount})
	}
	return round.Wait()
}

// checkFolder answers with a foldermsg.Checked.
type checkFolder struct {
	Folder uint32
	// Mount, unless it is 0, is the one on whose behalf a server is waited for.
	Mount uint32
	// Visiting makes it answer with deserted, if the folder is. Copying does so too for a server that has been away for long.
	Visiting, Copying bool

	folder *folder
	check  hostCheck
}

func (r *checkFolder) Serve(t *node.Task) (any, error) {
	if r.folder = cmp.Or(r.folder, gatewayPart.Of(t.Node).folder(r.Folder)); r.folder == nil {
		return nil, abi.ENOENT
	}
	checked, err := r.check.step(t, r.folder)
	if err == errAbsent && r.Visiting && (r.folder.isDeserted() || r.Copying && r.folder.isLongAway(t)) {
		return deserted{}, nil
	}
	if g := gatewayPart.Of(t.Node); err == errAbsent && g.mounts[r.Mount] != nil {
		r.check = hostCheck{gathering: r.check.gathering}
		return nil, g.awaitServer(t, r.folder, &Volume{Mount: r.Mount})
	} else if err == errAbsent {
		return foldermsg.Checked{Space: r.folder.space}, nil
	}
	return checked, err
}

func (g *gateway) askCheck(n *node.Node, f *folder, starts bool) *question {
	return g.ask(n, f, f.top, func(number uint64) any {
		return foldermsg.Check{Question: number, Names: g.favouriteNames(f), Starts: starts}
	})
}

// A hostCheck is a Check. It flushes first, since the host's version of a file is overlooked while the chip has changes to it.
type hostCheck struct {
	// starts says that it is the first of a job.
	starts    bool
	gathering gathering
	question  *question
	followUp  followUp
}

func (c *hostCheck) step(t *node.Task, f *folder) (checked foldermsg.Checked, _ error) {
	if err := c.gathering.step(t, f); err != nil {
		return checked, err
	}
	if c.question == nil {
		c.question = gatewayPart.Of(t.Node).askCheck(t.Node, f, c.starts)
	}
	if err := c.question.wait(t); err != nil {
		return checked, err
	}
	checked = c.question.answer.(foldermsg.Checked)
	f.space = checked.Space
	if err := c.followUp.step(t, f); err != nil {
		return checked, err
	} else if !f.reachable() {
		return checked, errAbsent
	}
	return checked, nil
}

// A followUp comes after the answer to a Check or a Lock. It waits for the questions that what the server has reported has led to.
type followUp struct {
	stage    int
	holders  []*holder
	listers  []*lister
	fetchers []*fetcher
}

func (w *followUp) step(t *node.Task, f *folder) error {
	if w.stage == 0 && f.absence.catchingUp > 0 { // a new server reports nothing of a directory until it has listed it
		return gatewayPart.Of(t.Node).changed.Wait(t)
	}
	return w.awaitQuestions(t, f)
}

// awaitQuestions is step without the wait for a catchUp.
func (w *followUp) awaitQuestions(t *node.Task, f *folder) error {
	g := gatewayPart.Of(t.Node)
	changed := &g.changed
	if w.stage == 0 {
		w.stage, w.holders = 1, g.beginComparing(t.Node, f)
	}
	if slices.ContainsFunc(w.holders, (*holder).isDue) {
		return changed.Wait(t)
	}
	if w.stage == 1 {
		w.stage, w.holders, w.listers = 2, nil, inOrder(f.listers)
	}
	if w.stage == 2 && f.tracing > 0 || slices.ContainsFunc(w.listers, (*lister).isUnderWay) {
		return changed.Wait(t)
	}
	if w.stage == 2 {
		w.stage, w.fetchers = 3, inOrder(f.fetchers)
	}
	if slices.ContainsFunc(w.fetchers, func(r *fetcher) bool { return r.forOpenFile && !r.done }) {
		return changed.Wait(t)
	}
	return nil
}

func inOrder[T any](byInode map[node.Name]T) (all []T) {
	for _, inode := range slices.SortedFunc(maps.Keys(byInode), compareInodes) {
		all = append(all, byInode[inode])
	}
	return all
}

// addHostUsage fills in the counts of a live folder, which are the host's.
func addHostUsage(t *node.Task, ask *node.Ask, v Volume, st *abi.Statfs) error {
	checked, err := node.Do[foldermsg.Checked](t, ask, v.Anchor, &checkFolder{Folder: v.Number, Mount: v.Mount})
	space := checked.Space
	st.Blocks, st.Free, st.Available = space.Size/abi.BlockSize, space.Free/abi.BlockSize, space.Available/abi.BlockSize
	if st.Files, st.FreeFiles = space.Files, space.FreeFiles; v.ReadOnly {
		st.Flags |= abi.ST_RDONLY
	}
	return err
}
