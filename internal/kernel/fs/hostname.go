package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Where the client of a job that has the host's root finds a file that the job has open, or is opening.

func init() { codec.Register((*openHostFIFO)(nil), askHostID{}, HostID{}) }

// A HostName finds that path. Its zero value is ready.
type HostName struct {
	open    opened
	locator locator
	namer   Namer
	ask     node.Ask
	done    bool
	// Path is empty if the host has none. It is only where the chip last knew the file to be, so check the ID of what it leads to.
	Path string
	ID   HostID
	// Regular says that the file is one for ShareWithHost. Any other is a directory, or is only named by O_PATH.
	Regular bool
}

// Step is for a root description of the job with this view. Its only error is ErrWait.
func (h *HostName) Step(t *node.Task, d *caps.Description, view *Context) error {
	if h.open.Type == 0 {
		file := handleOf(d)
		if file == nil || d.Cap.Derived || d.Cap.Roams || file.opened.Volume != view.Root.Volume || file.opener != view.Job.Name() {
			return nil
		}
		_, isRegular := d.File().(*regular)
		if h.Regular = isRegular && !d.Cap.PathOnly; !h.Regular && !d.Cap.PathOnly && file.opened.Type != abi.S_IFDIR {
			return nil
		}
		h.open, h.namer.Mounts = file.opened, view.Mounts
	}
	if err := h.find(t); err != nil || h.Path == "" {
		return err
	}
	var err error
	if h.ID, err = node.Do[HostID](t, &h.ask, h.open.Volume.Anchor, askHostID{h.open.Inode}); err == node.ErrWait {
		return err
	} else if h.ID == (HostID{}) {
		h.Path = ""
	}
	return nil
}

// A HostID has the host's own numbers for a file, which a guest's stat may not show.
type HostID struct{ Device, Inode uint64 }

// askHostID answers with a HostID, which is zero if the host has yet to make the file. Serve it at the gateway.
type askHostID struct{ File node.Name }

func (r askHostID) Serve(t *node.Task) (any, error) {
	if file := gatewayPart.Of(t.Node).files.Look(r.File); file != nil {
		return HostID{file.seen.ID.Device, file.seen.ID.Inode}, nil
	}
	return HostID{}, nil
}

func (h *HostName) find(t *node.Task) error {
	if h.done || h.open.Type != abi.S_IFDIR && !h.open.mayMove() {
		return nil
	}
	path, err := h.open.presentPath(t, &h.locator, &h.namer)
	if err == node.ErrWait {
		return err
	}
	if h.done = true; err == nil && !h.namer.removed {
		h.Path = path
	}
	return nil
}

// OpenHostFIFO is set, in init, by package job. Its request is served at the job's anchor, and answers with a caps.Ticket.
var OpenHostFIFO func(job node.Name, path string, flags uint32, stat abi.Stat) node.Request

// openHostFIFO opens a FIFO of the host's root there, since any program of the host's may have the other end.
type openHostFIFO struct {
	job   node.Name
	name  HostName
	flags uint32
	stat  abi.Stat
	ask   node.Ask
}

// fifoRequest returns what opens a FIFO, and where.
func (p *Path) fifoRequest(n *node.Node, fifo Special) (node.ID, node.Request) {
	job := p.caller.Printer
	if !p.caller.Mounts.isHosts() || p.found.Volume.Kind != Live || job == (node.Name{}) || OpenHostFIFO == nil {
		return p.found.Inode.Home, OpenFIFO(fifo)
	}
	return n.ID, &openHostFIFO{job: job, name: HostName{open: p.opened(), namer: Namer{Mounts: p.caller.Mounts}}, flags: fifo.Flags, stat: fifo.Stat}
}

func (o *openHostFIFO) Serve(t *node.Task) (any, error) {
	if err := o.name.find(t); err != nil {
		return nil, err
	} else if o.name.Path == "" {
		return nil, abi.ENOENT
	}
	return node.Do[caps.Ticket](t, &o.ask, o.job.Home, OpenHostFIFO(o.job, o.name.Path, o.flags, o.stat))
}
