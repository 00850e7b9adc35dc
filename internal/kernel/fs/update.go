package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// How an Edit gets to its inode, and what is recalled before it is applied.

func init() { codec.Register((*update)(nil)) }

// Edit changes the file's inode.
func (p *Path) Edit(t *node.Task, e Edit) error {
	p.purpose = toChange
	_, p.rewrites = e.(Resize)
	for {
		if err := p.find(t, wantName); err != nil {
			return err
		}
		err := p.mayEdit(t, e)
		if err == nil {
			err = p.readyName(t)
		}
		if err == nil && p.via != (caps.Cap{}) {
			_, err = caps.DoCap[any](t, &p.ask, p.via, &EditOpen{Edit: e, ByPath: true})
		} else if err == nil {
			_, err = edit[any](t, &p.ask, p.found.Ref, e)
		}
		if !p.stale(err) {
			return err
		}
	}
}

// Edited is the answer of an Edit that has succeeded.
func (p *Path) Edited(t *node.Task) any {
	answer, _ := node.Do[any](t, &p.ask, t.Node.ID, nil)
	return answer
}

func (p *Path) mayEdit(t *node.Task, e Edit) error {
	_, resize := e.(Resize)
	switch {
	case resize && p.found.Type == abi.S_IFDIR:
		return abi.EISDIR
	case resize && p.found.Type != abi.S_IFREG:
		return abi.EINVAL
	case p.found.Volume.writable() && p.restricted(abi.MS_RDONLY):
		return abi.EROFS
	case resize:
		return p.require(t, abi.W_OK, wantAttributes)
	}
	return nil
}

// edit has an Edit applied, once for each ask.
func edit[Answer any](t *node.Task, ask *node.Ask, file Ref, e Edit) (Answer, error) {
	var none Answer
	if !file.Volume.writable() {
		return none, editUnwritable(t, ask, file, e)
	}
	if _, maps := e.(share); file.Volume.ReadOnly && !maps {
		return none, abi.EROFS
	}
	var request node.Request
	if !ask.Begun() {
		if file.inBase() && file.Volume.checkIndex(t.Node) != nil {
			return none, abi.EIO
		}
		s := part.Of(t.Node)
		s.dropAttributes(t.Node, file.Inode)
		request = &update{File: file, Edit: e, Dropped: s.asking == 0}
	}
	return node.Do[Answer](t, ask, file.Inode.Home, request)
}

func editUnwritable(t *node.Task, ask *node.Ask, file Ref, e Edit) error {
	if file.Volume.Kind != Dev {
		return abi.EROFS
	}
	if home, request := askTerminal(t.Node, file.Inode.Serial, e); request != nil {
		return ask.Do(t, home, request)
	}
	if times, ok := e.(SetTimes); ok && times.touches() {
		return nil // a device's times are always now
	}
	return abi.EROFS
}

// update carries an Edit to the inode's home.
type update struct {
	File    Ref
	Edit    Edit
	Dropped bool // as in a place

	expose, stores node.Ask
	exposing       image.Node // the name that expose is for, unless that is the first
	mappings       *search
	census         *census
	live           *liveUpdate
	printers       *printersWait
	begun          bool       // it is past those
	telling        node.Round // the shards of a directory, once its group for children has changed
}

func (r *update) Serve(t *node.Task) (any, error) {
	n, s := t.Node, part.Of(t.Node)
	if !r.begun && r.File.Volume.Kind == Live && movesBytes(r.Edit) {
		if err := awaitPrinters(t, &r.File, &r.printers); err != nil {
			return nil, err
		}
		r.begun = true
	}
	if r.expose.Begun() && r.exposeBaseNames(t) == node.ErrWait {
		return nil, node.ErrWait // it has claimed the name, and must let go of it even if the job has ended
	}
	if err := r.live.resume(t); err != nil {
		return nil, err
	} else if r.live != nil && r.live.after.Begun() {
		return r.live.answer, r.live.after.Do(t, n.ID, nil)
	}
	if err := r.telling.Wait(); err != nil {
		return nil, err
	}
	in, err := s.inode(n, r.File)
	if err != nil {
		return nil, err
	}
	if r.telling.Len() > 0 {
		return r.finish(t, in, nil, nil)
	}
	if r.Dropped {
		in.line.Remove(t.From)
		r.Dropped = false
	}
	if in.hidden {
		if r.exposeBaseNames(t) == node.ErrWait { // any other error says that the name is gone
			return nil, node.ErrWait
		}
		in.hidden = false
	}
	if err := r.recallOwnership(t, in); err != nil {
		return nil, err
	}
	if err := in.line.Lock(t); err != nil {
		return nil, err
	}
	if long := s.inTheWay(r.File.Inode, r.Edit); long != nil {
		s.endTurn(t, r.File.Inode, in)
		return nil, long.waiters.Wait(t)
	}
	if paused := in.pauseFor(r); paused != nil {
		s.endTurn(t, r.File.Inode, in)
		return nil, paused.waiters.Wait(t)
	}
	if first := r.admit(n, in); first != nil {
		return r.yieldTo(t, in, n.ID, first)
	}
	if in.isOverwrittenBy(r.Edit) {
		in.Overwrites |= 1
	}
	if err := r.recall(t, in); err != nil {
		return nil, s.failTurn(t, r.File.Inode, in, err)
	}
	if first := r.admitStores(n); first != nil {
		return r.yieldTo(t, in, first.Job.Home, first)
	}
	oldGroup := in.groupForChildren()
	answer, err := r.apply(t, in)
	if err == node.ErrWait {
		return nil, err
	}
	in.endOwnershipTurn(t)
	if chunk, ok := r.Edit.(*write); ok && chunk.Series != (caps.Series{}) {
		s.noteChunk(n, r.File.Inode, chunk, err)
	}
	if err == nil && in.kept {
		s.noteTouched(n, r.File)
	}
	if group := in.groupForChildren(); group != oldGroup && len(in.directory.changing) > 0 {
		return nil, r.telling.AskAll(t, in.directory.changing, &changeGroup{Tell: tellGroup{r.File.Inode, group}})
	}
	return r.finish(t, in, answer, err)
}

// yieldTo gives the turn up, and begins again once a request has been served.
func (r *update) yieldTo(t *node.Task, in *inode, home node.ID, first node.Request) (any, error) {
	part.Of(t.Node).endTurn(t, r.File.Inode, in)
	if err := r.live.before.Do(t, home, first); err == node.ErrWait {
		return nil, err
	}
	return r.Serve(t)
}

func (r *update) apply(t *node.Task, in *inode) (any, error) {
	if in.live != nil {
		return r.applyLive(t, in)
	}
	if in.volume != 0 {
		return in.applyWithinQuota(t, r.Edit)
	}
	return r.Edit.apply(t, in)
}

// finish ends the turn, and returns what the edit did.
func (r *update) finish(t *node.Task, in *inode, answer any, err error) (any, error) {
	part.Of(t.Node).endTurn(t, r.File.Inode, in)
	if err != nil || !r.flushesAtOnce(t.Node, in) {
		return answer, err
	}
	r.live.answer = answer
	return answer, r.live.after.Do(t, t.Node.ID, &flushFile{File: r.File.Inode})
}

// recall takes the attributes back. If the edit is sure to cut pages off, that is done now, so that a
// kernel that holds both is asked once.
func (r *update) recall(t *node.Task, in *inode) error {
	if r.live != nil && r.live.refusal != nil {
		return nil
	} else if r.live != nil && mayReachHost(r.Edit) {
		if err := awaitEnrolment(t, r.File.Volume.folder()); err != nil {
			return err
		}
	}
	if _, setsTimes := r.Edit.(SetTimes); setsTimes {
		if err := in.collectStores(t, r.File.Inode, &r.stores); err != nil {
			return err
		}
	}
	if e, ok := r.Edit.(AddSeals); ok && e.Seals&abi.F_SEAL_WRITE != 0 && in.Mapped && in.sealable() {
		if err := in.refuseIfMapped(t, r.File.Inode, &r.stores, allocate(&r.mappings)); err != nil {
			return err
		}
	}
	recall := recallAttributes{r.File.Inode}
	e, resizes := r.Edit.(Resize)
	if e.ByName && in.isProgram() {
		if err := r.recallRunners(t, in); err != nil {
			return err
		}
	}
	if resizes && !e.GrowOnly && e.Size < in.Size && in.object != nil && in.Seals&abi.F_SEAL_SHRINK == 0 {
		if err := in.object.Truncate(t, e.Size, in.line.Holders(), recall); err != nil {
			return err
		}
		for _, id := range slices.Clone(in.line.Holders()) {
			in.line.Remove(id)
		}
	}
	return in.line.Change(t, recall)
}

// recallRunners returns nil once the file is not running, and no kernel could start it without asking.
func (r *update) recallRunners(t *node.Task, in *inode) error {
	if r.census == nil {
		if err := in.line.Change(t, recallAttributes{r.File.Inode}); err != nil {
			return err
		}
	}
	return in.refuseIfRun(t, allocate(&r.census), r.File)
}

// exposeBaseNames goes through all that the file has in the base, since a kernel may take it to be unchanged under any of them.
func (r *update) exposeBaseNames(t *node.Task) error {
	v := r.File.Volume
	tree := part.Of(t.Node).tree(t.Node, v)
	for {
		at := cmp.Or(r.exposing, r.File.node())
		_, err := changePlace[any](t, &r.expose, Ref{v, v.baseInode(tree.Parent(at))}, tree.Name(at),
			func(p place) node.Request { return &exposeName{At: p} })
		if err == node.ErrWait || tree.NextName(at) == image.Root {
			return err
		}
		r.exposing, r.expose = tree.NextName(at), node.Ask{}
	}
}

// allocate returns a part of a request that few have, and makes it if need be.
func allocate[T any](part **T) *T {
	if *part == nil {
		*part = new(T)
	}
	return *part
}
