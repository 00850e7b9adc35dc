package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*changeDirectory)(nil)) }

// directories keep alive the working directory and the root of a process's Attributes. Each is from an fs.Holding, and may be zero.
type directories struct{ cwd, root caps.Ticket }

func (d *directories) fork() directories { return directories{copyHold(&d.cwd), copyHold(&d.root)} }

func copyHold(hold *caps.Ticket) caps.Ticket {
	if hold.Cap == (caps.Cap{}) {
		return caps.Ticket{}
	}
	return hold.Copy()
}

// replaceHold gives the old one up. Only a watcher can tell when that has had its effect, so only then is it left in closing.
func replaceHold(n *node.Node, hold *caps.Ticket, next caps.Ticket, closing *caps.Closing) {
	switch {
	case hold.Cap == caps.Cap{}:
	case n.Watching:
		closing.Add(n, *hold)
	default:
		hold.Drop(n)
	}
	*hold = next
}

// release may return ErrWait.
func (d *directories) release(t *node.Task, closing *caps.Closing) error {
	replaceHold(t.Node, &d.cwd, caps.Ticket{}, closing)
	replaceHold(t.Node, &d.root, caps.Ticket{}, closing)
	return closing.Wait(t)
}

// ChangeDirectory is chdir, or chroot, and uses up hold. It may return ErrWait.
func (p *Process) ChangeDirectory(t *node.Task, ask *node.Ask, dir fs.Ref, hold caps.Ticket, isRoot bool) error {
	var request node.Request
	if !ask.Begun() {
		request = &changeDirectory{PID: p.PID, Dir: dir, IsRoot: isRoot, Hold: hold}
	}
	return ask.Do(t, p.Home, request)
}

type changeDirectory struct {
	PID    PID
	Dir    fs.Ref
	IsRoot bool
	Hold   caps.Ticket

	done    bool
	closing caps.Closing
}

func (r *changeDirectory) Serve(t *node.Task) (any, error) {
	if p := Of(t.Node).processes[r.PID]; !r.done {
		if err := p.edit(t, func(a *Attributes) error { return r.apply(p, a) }); err != nil {
			return nil, err
		}
	}
	return nil, r.closing.Wait(t)
}

func (r *changeDirectory) apply(p *Process, a *Attributes) error {
	hold := &p.directories.cwd
	if r.done = true; r.IsRoot {
		a.FS.Root, hold = new(r.Dir), &p.directories.root
	} else {
		a.FS.Cwd = r.Dir
	}
	replaceHold(p.table.node, hold, r.Hold, &r.closing)
	return nil
}
