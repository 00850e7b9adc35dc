package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*pathOnly)(nil), (*computed)(nil), (*Query)(nil), identify{}, opened{}, (*EditOpen)(nil), (*truncateAndDerive)(nil), (*GetSeals)(nil), Inspect{}, Inspected{})
}

// opened tells what a capability opens.
type opened struct {
	Node
	// Dir and Name are where it was when it was opened. Name is empty if it was nowhere, and for a FIFO, of
	// which only the volume is known.
	Dir  Ref
	Name string
	// Since is as in a Sighting.
	Since int64
	Mount *MountName
	// Printer is the job whose output goes before the changes to it (silence.go). It is zero outside live folders.
	Printer node.Name
	// These are set only by identify.
	Cap  caps.Cap
	Path string
}

// A handle is what every open file of the tree has.
type handle struct {
	caps.Inert
	opened opened
	// mountUsers count it, if it has a Mount (mount_use.go).
	mountUsers *mountUsers
	// opener is its job, if that had no table (mount_adopt.go).
	opener node.Name
}

// pathOnly is what O_PATH opens, unless that is a regular file.
type pathOnly struct{ handle }

type treeFile interface{ base() *handle }

func (h *handle) base() *handle { return h }

// handleOf returns nil for a file that is not of the tree.
func handleOf(d *caps.Description) *handle {
	if file, ok := d.File().(treeFile); ok {
		return file.base()
	}
	return nil
}

// awaitTrust lets a call through that has begun already, or that is a later part of a long one.
func (h *handle) awaitTrust(t *node.Task, c *caps.Call) error {
	if h.opened.Volume.Kind != Live || c.Ask.Begun() || c.Series.Later {
		return nil
	}
	return awaitTrust(t, &h.opened.Volume)
}

func (h *handle) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) {
	if err := h.awaitTrust(t, c); err != nil {
		return abi.Stat{}, err
	}
	if c.ForCopy && h.opened.Type == abi.S_IFREG {
		a, err := part.Of(t.Node).acquire(t, &c.Ask, h.opened.Node, wantAsForRead)
		return a.stat(h.opened.Ref), err
	}
	return part.Of(t.Node).statOf(t, &c.Ask, h.opened.Node)
}

// identify is the Operation whose answer is an opened.
type identify struct {
	// ForName has a FIFO answer as a file of the tree, which a walk must not take it for.
	ForName bool
}

func (op identify) Apply(_ *node.Task, d *caps.Description) (any, error) {
	open := opened{Node: Node{Type: foreign}}
	if h := handleOf(d); h != nil {
		open = h.opened
		d.Tether()
	} else if fifo := fifoOf(d); fifo != nil && op.ForName {
		open = fifo.handle.opened
	} else if fifo != nil {
		open.Dir.Volume = fifo.handle.opened.Volume
	}
	open.Cap, open.Path = d.Cap, d.Path()
	return open, nil
}

// EditOpen is the Operation that edits an open file's inode.
type EditOpen struct {
	Edit Edit
	// ByPath says that the capability was named in a path. Its rights then count only if it is lent.
	ByPath bool

	ask, printed node.Ask
	call         caps.Call
}

// A Resizable is a regular file that is not of the tree: a job's output.
type Resizable interface {
	// EditSpace applies a Resize, an *Allocate or a PunchHole, within the Call's Limit.
	EditSpace(t *node.Task, c *caps.Call, e Edit) error
	// EditInode applies any other Edit, as EditUnnamed does.
	EditInode(t *node.Task, e Edit) error
}

// A HostInode is another such file, which cannot be resized: a job's stdin.
type HostInode interface {
	EditOnHost(t *node.Task, c *caps.Call, e Edit) error
}

// editsSpace reports whether an Edit is one for EditSpace, and returns its limit.
func editsSpace(e Edit) (limit caps.SizeLimit, is bool) {
	switch e := e.(type) {
	case Resize:
		return e.Limit, true
	case *Allocate:
		return e.Limit, true
	}
	_, is = e.(PunchHole)
	return limit, is
}

// Apply implements caps.Operation.
func (e *EditOpen) Apply(t *node.Task, d *caps.Description) (any, error) {
	if err := e.refusal(d); err != nil {
		return nil, err
	}
	file, resizable := d.File().(Resizable)
	if limit, ofSpace := editsSpace(e.Edit); resizable && ofSpace {
		e.call.Limit = limit
		return nil, file.EditSpace(t, &e.call, e.Edit)
	} else if resizable {
		return nil, file.EditInode(t, e.Edit)
	} else if file, onHost := d.File().(HostInode); onHost {
		return nil, file.EditOnHost(t, &e.call, e.Edit)
	}
	if h := handleOf(d); h != nil {
		return e.applyTo(t, &h.opened)
	} else if fifo := fifoOf(d); fifo != nil {
		return e.applyTo(t, &fifo.handle.opened)
	} else if file, ok := d.File().(Unnamed); ok {
		return nil, EditUnnamed(t, file.Inode(), e.Edit)
	}
	return nil, abi.EPERM
}

func (e *EditOpen) applyTo(t *node.Task, file *opened) (any, error) {
	if !e.ask.Begun() && file.Volume.writable() {
		if err := file.awaitOutput(t, &e.printed); err != nil {
			return nil, err
		} else if err := awaitTrust(t, &file.Volume); err != nil {
			return nil, err
		}
		if readOnly, err := file.restricted(t, abi.MS_RDONLY); readOnly || err != nil {
			return nil, cmp.Or[error](err, abi.EROFS)
		}
	}
	return edit[any](t, &e.ask, file.Ref, e.Edit)
}

func (e *EditOpen) refusal(d *caps.Description) error {
	_, inTree := d.File().(*regular)
	_, resizable := d.File().(Resizable)
	_, isInherited := d.File().(*inherited)
	isRegular := inTree || resizable || isInherited
	mayWrite := d.Cap.Rights.Has(caps.MayWrite) || e.ByPath && (!d.Cap.Lent() || d.Cap.Dormant.Has(caps.MayWrite))
	switch e.Edit.(type) {
	case Resize:
		if !mayWrite || !isRegular {
			return abi.EINVAL
		}
	case *Allocate, PunchHole:
		if !mayWrite {
			return abi.EBADF
		} else if !isRegular && isPipe(d) {
			return abi.ESPIPE
		} else if !isRegular {
			return abi.ENODEV
		}
	case AddSeals:
		if !mayWrite {
			return abi.EPERM
		} else if !inTree {
			return abi.EINVAL
		}
	}
	return nil
}

// GetSeals is the Operation whose answer is a file's seals, a uint8.
type GetSeals struct{ ask node.Ask }

// Apply implements caps.Operation.
func (g *GetSeals) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, ok := d.File().(*regular)
	if !ok || !file.opened.Volume.writable() || file.opened.inBase() {
		return nil, abi.EINVAL
	}
	a, err := part.Of(t.Node).attributesOf(t, &g.ask, file.opened.Node)
	return a.Seals, err
}

// Inspect is the Operation of advice about caching, which has only to check the file. Its answer is Inspected.
type Inspect struct{}

// Inspected is what is known of an open file with no message to its inode's home.
type Inspected struct {
	// Type is 0 for a socket or the like, which is not of the tree.
	Type uint32
	// Stored says that it is a regular file or a directory, and not of /proc or the like.
	Stored, Readable bool
	// Direct says that it can have O_DIRECT, as pipes can too.
	Direct bool
}

// Apply implements caps.Operation.
func (Inspect) Apply(_ *node.Task, d *caps.Description) (any, error) {
	file := Inspected{Readable: d.Cap.Rights.Has(caps.MayRead)}
	if h := handleOf(d); h != nil {
		file.Type = h.opened.Type
		file.Stored = (file.Type == abi.S_IFREG || file.Type == abi.S_IFDIR) && !h.opened.Volume.computed()
		file.Direct = file.Stored && file.Type == abi.S_IFREG && h.opened.Volume.Kind != Anonymous
	} else if _, distant := d.File().(caps.Distant); distant {
		file.Type, file.Stored, file.Direct = abi.S_IFREG, true, true
	} else if isPipe(d) {
		file.Type = abi.S_IFIFO
	}
	return file, nil
}

// isPipe takes a job's streams for pipes too.
func isPipe(d *caps.Description) bool {
	switch d.File().(type) {
	case caps.Framed, caps.Unmoved, interface{ Terminal() }:
		return false
	case caps.Poller, caps.Sided:
		return true
	}
	return false
}

// computed is a Provider's regular file. It is made anew whenever it is read from the start.
type computed struct {
	handle
	// These say who opened it.
	pid  int32
	job  Volume
	pids cred.NamespaceID
	by   *cred.Credentials
	text []byte
	made bool
	// version is that of an Addressed file, when it was opened.
	version uint64
}

// What it costs to make a text, and each of its bytes: far more than to copy one.
const textTicks, textByteTicks = 10_000, 16

func (f *computed) Size(*node.Task, *caps.Call) (int64, error) { return 0, nil }

// addressed returns nil for a text.
func (f *computed) addressed() Addressed {
	if p, ok := providers[f.opened.Volume.Kind].(Addressed); ok && p.IsAddressed(f.opened.Inode.Serial) {
		return p
	}
	return nil
}

func (f *computed) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if p := f.addressed(); p != nil {
		return p.Access(t, f.query(c), f.opened.Inode.Serial, f.version, c.Offset, size, nil)
	}
	if c.Offset == 0 || !f.made || c.State != nil {
		text, err := providers[f.opened.Volume.Kind].Read(t, f.query(c), f.opened.Inode.Serial)
		if err != nil {
			return nil, err
		}
		t.Node.Ticks += textTicks + textByteTicks*uint64(len(text))
		if f.forget(t.Node); !caps.Reserve(t.Node, len(text)) {
			return nil, abi.ENOMEM
		}
		f.text, f.made = text, true
	}
	return window(f.text, c.Offset, size), nil
}

// Write takes a whole text at a time, wherever the offset is.
func (f *computed) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if p := f.addressed(); p != nil {
		written, err := p.Access(t, f.query(c), f.opened.Inode.Serial, f.version, c.Offset, len(data), data)
		return len(written), err
	}
	return len(data), providers[f.opened.Volume.Kind].Write(t, f.query(c), f.opened.Inode.Serial, data)
}

func (f *computed) query(c *caps.Call) *Query {
	if c.State == nil {
		c.State = &Query{PID: f.pid, Job: f.job, PIDs: f.pids, Credentials: f.by}
	}
	return c.State.(*Query)
}

func (f *computed) forget(n *node.Node) {
	caps.Unreserve(n, len(f.text))
	f.text, f.made = nil, false
}

func (f *computed) Close(t *node.Task, c *caps.Call) error {
	f.forget(t.Node)
	f.leaveMount(t.Node)
	return f.handle.Close(t, c)
}

// window is at most size bytes of data, from offset on.
func window(data []byte, offset int64, size int) []byte {
	data = data[min(offset, int64(len(data))):]
	size = min(size, len(data))
	return data[:size:size]
}
