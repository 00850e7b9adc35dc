package proc

import (
	"cmp"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*changeDirectory)(nil), (*SetUmask)(nil), umask(0)) }

// directories keep alive the working directory and the root of a process's Attributes. Each is from an fs.Holding, and may be zero.
type directories struct {
	cwd, root  caps.Ticket
	namespaces *namespaceHolds // nil if it has never left the job's first
}

func (d *directories) fork() directories {
	child := directories{cwd: copyHold(&d.cwd), root: copyHold(&d.root)}
	if d.namespaces != nil {
		child.namespaces = new(namespaceHolds)
		for kind := range d.namespaces {
			child.namespaces[kind] = copyHold(&d.namespaces[kind])
		}
	}
	return child
}

func copyHold(hold *caps.Ticket) caps.Ticket {
	if hold.Cap == (caps.Cap{}) {
		return caps.Ticket{}
	}
	return hold.Copy()
}

// replaceHold gives the old one up. Only a watcher or an unmount can tell when that has had its effect, so only then is it left in closing.
func replaceHold(n *node.Node, hold *caps.Ticket, next caps.Ticket, mount *fs.MountName, closing *caps.Closing) {
	switch {
	case hold.Cap == caps.Cap{}:
	case n.Watching || mount != nil:
		closing.Add(n, *hold)
	default:
		hold.Drop(n)
	}
	*hold = next
}

// release may return ErrWait.
func (d *directories) release(t *node.Task, view *fs.Context, closing *caps.Closing) error {
	replaceHold(t.Node, &d.cwd, caps.Ticket{}, view.CwdMount, closing)
	replaceHold(t.Node, &d.root, caps.Ticket{}, view.RootMount, closing)
	if d.namespaces != nil {
		for kind := range d.namespaces {
			replaceHold(t.Node, &d.namespaces[kind], caps.Ticket{}, nil, closing)
		}
	}
	return closing.Wait(t)
}

// ChangeDirectory is chdir, or chroot, and uses up the hold. It may return ErrWait.
func (p *Process) ChangeDirectory(t *node.Task, ask *node.Ask, dir fs.Entered, isRoot bool) error {
	var request node.Request
	if !ask.Begun() {
		request = &changeDirectory{PID: p.PID, Entered: dir, IsRoot: isRoot}
	}
	return ask.Do(t, p.Home, request)
}

type changeDirectory struct {
	PID PID
	fs.Entered
	IsRoot bool

	passedOn bool
	sharers  node.Round
	done     bool
	closing  caps.Closing
}

func (r *changeDirectory) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if !r.passedOn {
		r.passedOn = true
		for _, pid := range p.fsSharers() {
			dir := fs.Entered{Dir: r.Dir, Mount: r.Mount, Hold: copyHold(&r.Hold)}
			r.sharers.Ask(t, t.Node.ID, &changeDirectory{PID: pid, Entered: dir, IsRoot: r.IsRoot, passedOn: true})
		}
	}
	if !r.done && (p == nil || len(p.tids) == 0) { // a sharer that has ended meanwhile
		if p != nil {
			p.line.Unlock(t)
		}
		replaceHold(t.Node, &r.Hold, caps.Ticket{}, r.Mount, &r.closing)
	} else if !r.done {
		if err := p.edit(t, func(a *Attributes) error { return r.apply(p, a) }); err != nil {
			return nil, err
		}
	}
	return nil, cmp.Or(r.closing.Wait(t), r.sharers.Wait())
}

func (r *changeDirectory) apply(p *Process, a *Attributes) error {
	if r.done = true; r.IsRoot {
		replaceHold(p.table.node, &p.directories.root, r.Hold, a.FS.RootMount, &r.closing)
		a.FS.SetRoot(&r.Entered)
	} else {
		replaceHold(p.table.node, &p.directories.cwd, r.Hold, a.FS.CwdMount, &r.closing)
		a.FS.SetCwd(&r.Entered)
	}
	return nil
}

// fsSharers lists the other processes that have the same working directory, root and umask.
func (p *Process) fsSharers() (pids []PID) {
	if p.sharesFS == 0 {
		return nil
	}
	for _, other := range p.table.Processes() {
		if other != p && other.sharesFS == p.sharesFS && !other.Dying() {
			pids = append(pids, other.PID)
		}
	}
	return pids
}

// Shares reports, at the home, whether another process has its descriptors or its working directory.
func (p *Process) Shares() bool { return p.Files.Shared() || len(p.fsSharers()) > 0 }

// SetUmask is umask, served at the home. It answers with the old mask, a uint64.
type SetUmask struct {
	PID     PID
	Mask    uint32
	own     node.Ask
	sharers node.Round
}

// Serve implements node.Request.
func (r *SetUmask) Serve(t *node.Task) (any, error) {
	if !r.own.Begun() {
		for _, pid := range Of(t.Node).processes[r.PID].fsSharers() {
			r.sharers.Ask(t, t.Node.ID, &change{PID: pid, Edit: umask(r.Mask)})
		}
	}
	old, err := Change(t, &r.own, r.PID, umask(r.Mask))
	return old, cmp.Or(err, r.sharers.Wait())
}

type umask uint32

func (mask umask) Apply(a *Attributes) (uint64, error) {
	old := a.FS.Umask
	a.FS.Umask = uint32(mask)
	return uint64(old), nil
}
