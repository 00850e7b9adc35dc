package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/footprint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

func init() { codec.Register((*regular)(nil), WasCreated{}, (*followingOutput)(nil)) }

// regular is an open regular file. It is homed where it was opened, so its offset is too, until it moves
// with its process. It holds its inode.
type regular struct {
	handle
	owned ownedLocks
	// Once it has moved, the hold is still that of the kernel holder, so that it never lapses on the way.
	moved   bool
	holder  node.ID
	created bool         // by the open
	noExec  bool         // its mount was so when it was last mapped
	access  access       // which is counted where the hold is
	name    *node.Name   // nil until it is mapped or leased (readers.go)
	flush   *node.Ask    // see closeLive
	packed  caps.Luggage // between Leave and Arrive
	aliases *[]Alias     // that count it as open, or nil
}

// WasCreated is the Operation of F_CREATED_QUERY. Its answer is a bool.
type WasCreated struct{}

// Apply implements caps.Operation.
func (WasCreated) Apply(_ *node.Task, d *caps.Description) (any, error) {
	file, ok := regularOf(d)
	return ok && file.created && !d.Cap.Derived, nil
}

func unnamed(file Ref) *regular {
	return &regular{handle: handle{opened: opened{Node: Node{Ref: file, Type: abi.S_IFREG}}}}
}

func (f *regular) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if err := f.awaitTrust(t, c); err != nil {
		return nil, err
	} else if v := &f.opened.Volume; v.readsAppends(c.Flags) {
		return node.Do[[]byte](t, &c.Ask, v.Anchor, &readAppended{f.opened.Inode, c.Offset, size})
	}
	data, overwrites, err := part.Of(t.Node).read(t, c, f.opened.Node, size)
	if err == nil && (c.Series.Later || c.Series.Rest > 0 && len(data) == size) && f.opened.Volume.writable() {
		c.Version = &caps.Version{File: f.opened.Inode, Overwrites: overwrites}
	}
	return data, err
}

// Peek implements caps.Peeker, for a few bytes of a file that is homed here.
func (f *regular) Peek(n *node.Node, offset int64, size int) ([]byte, bool) {
	if f.opened.Inode.Home != n.ID || !f.opened.Volume.writable() || f.opened.Volume.Offline || !isTrusted(n, &f.opened.Volume) {
		return nil, false
	}
	in := part.Of(n).inodes.Look(f.opened.Inode)
	if in == nil || !in.hasObject() || in.Unfetched || in.isRestless() || offset >= in.Size {
		return nil, false
	}
	return in.object.Peek(offset, int(min(int64(size), in.Size-offset)))
}

// Trace implements caps.Peeker.
func (f *regular) Trace(n *node.Node, into *footprint.Footprint) {
	footprint.Add(into, f)
	if in := part.Of(n).inodes.Look(f.opened.Inode); in != nil && in.object != nil {
		footprint.Add(into, in)
		in.object.Trace(into, 0)
	}
}

// read uses the grants that it has, and fetches pages only while it has the attributes. Without those
// it has the home read, which a busy writer cannot starve.
//
// Invariant: all the bytes are taken in one step, so no write falls between them.
func (s *state) read(t *node.Task, c *caps.Call, file Node, size int) (_ []byte, overwrites uint32, _ error) {
	wanted, streams := size, false
	if !c.Ask.Begun() {
		if err := file.Volume.checkIndex(t.Node); err != nil {
			return nil, 0, err
		}
		if content, ok := s.contents[file.Inode]; ok && file.Volume.writable() {
			return window(content, c.Offset, size), inDoubt, nil
		}
		a, ok := s.peekAsForRead(t.Node, file)
		if a.Restless {
			if data, has := s.excerptOf(file.Inode).read(&file.Ref, c.Offset, size); has {
				return data, inDoubt, nil
			}
		} else if st := s.streamFor(t.Node, file.Inode, &a, c.Offset, size); st != nil {
			data, missing, err := s.readStream(t, st, file.Ref, a.Size, size)
			if missing == 0 {
				return data, a.Overwrites, err
			}
			wanted, streams = missing, true
		} else if ok && !a.Unfetched && (!a.isSmall() || file.Inode.Home == t.Node.ID) {
			err := awaitCopies(t, c, &a, size)
			if err == nil {
				data, err := s.readHere(t, &a, s.inodes.Look(file.Inode), c.Offset, size)
				return data, a.Overwrites, err
			} else if err == node.ErrWait {
				return nil, 0, err
			}
		}
	}
	g, err := s.askGrant(t, &c.Ask, &fetchAttributes{File: file.Ref, Want: wantContent, Offset: c.Offset, Size: wanted, Stretch: streams})
	if err != nil {
		return nil, 0, err
	}
	if overwrites = g.Attributes.Overwrites; g.Attributes.Restless { // an excerpt may be older than the grant
		overwrites = inDoubt
	}
	if g.Content != nil {
		return window(g.Content, c.Offset, size), overwrites, nil
	}
	return window(g.Data, 0, size), overwrites, nil
}

// awaitCopies returns nil if this kernel is the file's home, or has every page of a read. It fetches them in order. If one
// that it has fetched is missing, the error is not ErrWait, and the home must read.
func awaitCopies(t *node.Task, c *caps.Call, a *Attributes, size int) error {
	if !a.hasObject() || a.Object.Home() == t.Node.ID {
		return nil
	}
	missing, found := vm.FirstMissing(t.Node, a.Object, c.Offset, min(c.Offset+int64(size), a.Size))
	if !found {
		return nil
	}
	if fetched, ok := c.State.(int64); ok && missing <= fetched {
		return abi.EAGAIN
	}
	c.State = missing
	return vm.FetchCopy(t, a.Object, a.Size, missing)
}

// readHere reads a file whose attributes are known. in is nil unless it is homed here.
func (s *state) readHere(t *node.Task, a *Attributes, in *inode, offset int64, size int) ([]byte, error) {
	size = int(min(int64(size), a.Size-offset))
	switch {
	case size <= 0:
		return nil, nil
	case !t.Node.CanRead(a.Content):
		return nil, abi.EIO
	}
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	var err error
	if !a.hasObject() {
		size = t.Node.Disk.ReadAt(a.Content, s.buffer, int64(a.PackPage)*image.PageSize+offset)
	} else if in != nil {
		size, err = in.object.ReadAt(t, s.buffer, offset)
	} else {
		size, err = vm.ReadObject(t, a.Object, a.Size, s.buffer, offset)
	}
	return s.buffer[:size:size], err
}

// followingOutput is the state of a write that has had to ask about the job's output, until its edit begins.
type followingOutput struct{ ask node.Ask }

func (f *regular) followOutput(t *node.Task, c *caps.Call) error {
	if c.Ask.Begun() || c.Series.Later || c.State == nil && !f.opened.mustAwaitOutput(t.Node) {
		return nil
	} else if c.State == nil {
		c.State = new(followingOutput)
	}
	return f.opened.awaitOutput(t, &c.State.(*followingOutput).ask)
}

func (f *regular) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if err := f.followOutput(t, c); err != nil {
		return 0, err
	} else if err := f.awaitTrust(t, c); err != nil {
		return 0, err
	}
	var w *write
	if !c.Ask.Begun() {
		c.State = nil
		w = &write{Offset: c.Offset, Append: c.Flags&abi.O_APPEND != 0, Data: data, Limit: c.Limit, Series: c.Series, By: c.Caller.Credentials}
	}
	offset, err := edit[int64](t, &c.Ask, f.opened.Ref, w)
	if err == node.ErrWait && w != nil && f.opened.Inode.Home == t.Node.ID {
		w.Data = slices.Clone(data)
	}
	if err == nil {
		err = f.syncWrite(t, c)
	}
	if err != nil {
		return 0, err
	}
	c.Offset = offset
	return allowed(len(data), offset, c.Limit), nil
}

func (f *regular) Size(t *node.Task, c *caps.Call) (int64, error) {
	if err := f.awaitTrust(t, c); err != nil {
		return 0, err
	}
	a, err := part.Of(t.Node).attributesOf(t, &c.Ask, f.opened.Node)
	return a.Size, err
}

// Map shows immutable content if the file cannot change, or is a library: that needs no grants, and its code is translated
// once for all kernels. Any other mapping must follow later writes and truncates.
func (f *regular) Map(t *node.Task, c *caps.Call) (_ vm.Source, err error) {
	if err := f.awaitTrust(t, c); err != nil {
		return vm.Source{}, err
	}
	if !c.Ask.Begun() {
		noExec, err := f.opened.restricted(t, abi.MS_NOEXEC)
		if err != nil {
			return vm.Source{}, err
		}
		f.noExec = noExec
	}
	if c.State == nil && !c.MayStore {
		a, err := part.Of(t.Node).acquire(t, &c.Ask, f.opened.Node, wantFetched)
		if err == nil && !t.Node.CanRead(a.Content) {
			return vm.Source{}, abi.EIO
		}
		isReady := a.hasObject() && (a.Shown || f.opened.Volume.Kind != Live)
		if err != nil || isReady || !f.opened.Volume.writable() || !c.Shared && c.Library && a.ownContent() != (image.Hash{}) {
			source := f.source(&a)
			if !a.hasObject() && !f.opened.readersAreCounted() {
				source.Origin = f.origin(t.Node)
			}
			return source, err
		}
	}
	c.State = true
	a, err := edit[Attributes](t, &c.Ask, f.opened.Ref, share{c.MayStore, f.opened.Printer})
	source := f.source(&a)
	if c.MayStore {
		source.Unprotect, source.Expected = unprotect{f.opened.Ref, f.opened.Printer}, err == nil && a.maySealWrites()
	}
	return source, err
}

func (f *regular) source(a *Attributes) vm.Source {
	source := vm.Source{Content: a.ownContent(), Object: a.Object, Path: f.opened.Name, File: f.opened.mapped()}
	source.Device, source.Inode = a.deviceIn(f.opened.Volume), cmp.Or(a.Number, f.opened.number())
	if a.Seals&writeSeals != 0 {
		source.Denied = riscv.Write
	}
	if f.noExec {
		source.Denied |= riscv.Execute
	}
	return source
}

func (f *regular) Close(t *node.Task, c *caps.Call) error {
	f.leaveAliases(t.Node)
	if f.leaveMount(t.Node); f.opened.Volume.Kind == Live && f.access == writing {
		return f.closeLive(t, c)
	}
	return f.close(t, c)
}

func (f *regular) close(t *node.Task, c *caps.Call) error {
	if t.Node.Watching && !c.Ask.Begun() || c.State != nil {
		return f.closeWatched(t, c)
	}
	drop := dropHold{File: f.opened.Ref, Access: f.access}
	if f.moved { // a lease that is asked for after the close must not find the file open
		return c.Ask.Do(t, f.holder, drop)
	}
	drop.apply(t.Node)
	return nil
}

func (f *regular) release(n *node.Node, drop dropHold) {
	if f.moved {
		n.Post(f.holder, drop)
	} else {
		drop.apply(n)
	}
}

// keep gives a Source of the file a Right that keeps it open, with one reference.
func (f *regular) keep(n *node.Node, source vm.Source) vm.Source {
	f.useMount(n, false, false)
	ticket := caps.NewRoot(n, f, abi.O_RDWR, source.Path)
	ticket.Redeem(n)
	source.Right = ticket.Cap
	return source
}

// Full reports that the kernel is home to as many files as it will be.
// Those that a gateway only caches do not count.
func Full(n *node.Node) bool { return part.Of(n).inodes.Len()-part.Of(n).cached >= capacity(n) }

// AwaitInode returns nil if the kernel can be home to one more file, or ErrWait, or ENOSPC.
func AwaitInode(t *node.Task) error {
	if Full(t.Node) {
		return abi.ENOSPC
	}
	return vm.Of(t.Node).AwaitRoom(t, inodeOverhead)
}

// HasRoomForAnonymous goes before NewAnonymous. A mapping does not wait for the pool, so the core's memory bounds them, as it does other tables.
func HasRoomForAnonymous(n *node.Node) bool {
	return !Full(n) && uint64(part.Of(n).anonymous) < n.Self().Memory/inodeOverhead
}

// NewAnonymous makes the backing of a shared anonymous mapping. It is freed with the last reference to
// its Right, of which it comes with one.
func NewAnonymous(n *node.Node, size int64) vm.Source {
	made, in := Ref{Volume{Kind: Anonymous}, n.NewName()}, newInode(n, abi.S_IFREG|0o777)
	in.Links, in.opens, in.Size, in.anonymous = 0, 1, size, true
	part.Of(n).anonymous++
	part.Of(n).inodes.Set(made.Inode, in)
	return unnamed(made).keep(n, vm.Source{Object: in.pages(n).ID(), Transient: true, Path: "/dev/zero (deleted)", Device: made.Volume.device(), Inode: made.number()})
}
