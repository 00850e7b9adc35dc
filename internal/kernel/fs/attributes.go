package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// The grants of attributes.

func init() {
	codec.Register((*fetchAttributes)(nil), (*grantAttributes)(nil), recallAttributes{})
}

const (
	// attributesLimit bounds the grants that a kernel keeps.
	attributesLimit = 1 << 12
	// A file of at most smallFile bytes is granted whole, to whoever opens it for reading. contentLimit
	// bounds the bytes that a kernel keeps of them.
	smallFile    = 64 << 10
	contentLimit = 1 << 20
	// calmDirectory is how long a directory must have been left alone for its attributes to be granted.
	// Those who look at one are often about to change it.
	calmDirectory = node.Second
)

// want is how much of a file a call is going to need, and so is worth getting on the way.
type want uint8

const (
	wantName want = iota
	wantAttributes
	wantFetched // the attributes, of a file whose bytes are on the chip
	wantContent
	wantTimes     // the attributes, with times that are up to date
	wantProgram   // the attributes, or ETXTBSY if it is open for writing
	wantAsForRead // the attributes, with no wait for a host that never rests
)

// metBy reports whether a call can go by attributes that it has found without asking.
func (w want) metBy(a *Attributes) bool {
	return !(w == wantTimes && a.Storing || w == wantProgram && (a.Written || a.Packed) || w.needsBytes() && a.Unfetched || w != wantName && a.pagesLag() ||
		w != wantAsForRead && a.Restless)
}

func (w want) needsBytes() bool { return w == wantFetched || w == wantContent || w == wantProgram }

// peekAttributes returns a file's attributes if that takes no message.
func (s *state) peekAttributes(n *node.Node, f Node) (Attributes, bool) {
	a, ok := s.peekAsForRead(n, f)
	return a, ok && !a.Restless
}

// peekAsForRead is peekAttributes for a call that does not wait for a host that never rests.
func (s *state) peekAsForRead(n *node.Node, f Node) (Attributes, bool) {
	switch {
	case f.Volume.Kind == Image:
		return s.imageAttributes(n, f.Ref), true
	case f.Volume.computed():
		a := providers[f.Volume.Kind].Attributes(f.Inode.Serial)
		a.Links = 1
		a.Atime, a.Mtime, a.Ctime = n.Date(), n.Date(), n.Date()
		return a, true
	case f.Inode.Home == n.ID:
		if in := s.inodes.Look(f.Inode); in != nil {
			a := in.Attributes
			a.Restless = in.isRestless()
			return a, in.directory == nil || len(in.directory.changing) == 0
		}
		if f.inBase() && s.job(n, f.Volume) != nil {
			return treeAttributes(s.tree(n, f.Volume), f.Ref), true
		}
	default:
		if a, granted := s.attributes[f.Inode]; granted {
			return a, true
		}
		if f.inBase() && f.Type != abi.S_IFDIR {
			tree := s.tree(n, f.Volume)
			parent := Ref{f.Volume, f.Volume.baseInode(tree.Parent(f.node()))}
			if _, how := s.peek(n, parent, tree.Name(f.node())); how == asInBase {
				return treeAttributes(tree, f.Ref), true
			}
		}
	}
	return Attributes{}, false
}

// attributesOf returns a file's attributes, of which the times may be old, or ESTALE. It leaves ask ready for the next request.
func (s *state) attributesOf(t *node.Task, ask *node.Ask, f Node) (Attributes, error) {
	return s.acquire(t, ask, f, wantAttributes)
}

// acquire is attributesOf, for a call that may want more.
func (s *state) acquire(t *node.Task, ask *node.Ask, f Node, w want) (Attributes, error) {
	if f.Volume.computed() {
		return s.computedAttributes(t, ask, f)
	}
	if !ask.Begun() && f.Volume.checkIndex(t.Node) != nil {
		return Attributes{}, abi.EIO
	}
	noteDemand(t.Node, &f.Ref, w)
	// The home has no grant that a writer would recall, so an exec there takes its turn.
	if !ask.Begun() && !(w == wantProgram && f.Volume.writable() && s.inodes.Look(f.Inode) != nil) {
		if a, ok := s.peekAsForRead(t.Node, f); ok && w.metBy(&a) {
			a.setOwner(f.Volume.shown(a.owner()))
			return a, nil
		}
		if w == wantTimes && f.Inode.Home != t.Node.ID {
			s.scan.note(t.Node)
		}
	}
	g, err := s.askGrant(t, ask, &fetchAttributes{File: f.Ref, Want: w})
	if err != nil {
		return Attributes{}, err
	}
	g.Attributes.setOwner(f.Volume.shown(g.Attributes.owner()))
	return g.Attributes, nil
}

func (s *state) computedAttributes(t *node.Task, ask *node.Ask, f Node) (Attributes, error) {
	a, _ := s.peekAttributes(t.Node, f)
	home, request := providers[f.Volume.Kind].Owner(t.Node, f.Inode.Serial)
	if request == nil {
		return a, nil
	}
	file, err := node.Do[cred.File](t, ask, home, request)
	if err != node.ErrWait {
		*ask = node.Ask{}
	}
	a.setOwnership(file)
	return a, err
}

// askGrant always asks, and leaves ask ready for the next request.
func (s *state) askGrant(t *node.Task, ask *node.Ask, r *fetchAttributes) (*grantAttributes, error) {
	if !ask.Begun() {
		s.asking++
	}
	g, err := node.Do[*grantAttributes](t, ask, r.File.Inode.Home, r)
	if err != node.ErrWait {
		s.asking--
		*ask = node.Ask{}
	}
	return g, err
}

// statOf is attributesOf for a file that is open, or is the working directory.
func (s *state) statOf(t *node.Task, ask *node.Ask, f Node) (abi.Stat, error) {
	a, err := s.acquire(t, ask, f, wantTimes)
	if err == abi.ESTALE && f.Type != abi.S_IFREG {
		a, err = Attributes{Mode: f.Type | 0o755}, nil // nothing held it: a walk has only passed through it
	}
	return a.stat(f.Ref), err
}

// fetchAttributes asks for a grant, and for Size bytes of a regular file that go with it.
type fetchAttributes struct {
	File   Ref
	Want   want
	Offset int64
	Size   int
	// Stretch asks that those bytes be part of the grant.
	Stretch bool

	begun     bool
	polls     node.Round
	lull      node.Lull
	collected bool
	stores    node.Ask
	census    *census
	printers  *printersWait
	excerpt   node.Ask
	check     node.Ask
	fetch     node.Ask
	// fetched says that a request which needs no bytes has waited for them once.
	fetched bool
}

func (r *fetchAttributes) Serve(t *node.Task) (any, error) {
	n, s := t.Node, part.Of(t.Node)
	if r.fetch.Begun() {
		if err := r.fetch.Do(t, n.ID, nil); err == node.ErrWait || err != nil && !r.fetched {
			return nil, err
		}
		r.fetch = node.Ask{}
	}
	got, err := r.awaitRestless(t)
	if err != nil {
		return nil, err
	}
	r.begun = true
	in, err := s.inode(n, r.File)
	if err != nil {
		return nil, err
	}
	if in.directory != nil && !r.collected {
		if err := in.collect(t, r.File, &r.polls); err != nil && r.File.isTop() && in.hasLostShard(t, &r.lull) {
			return &grantAttributes{Attributes: in.Attributes}, nil // see publish.go
		} else if err != nil {
			return nil, err
		}
		r.collected = true
	}
	if err := in.line.Lock(t); err != nil {
		return nil, err
	}
	if got != nil {
		defer s.endTurn(t, r.File.Inode, in)
		g := in.grant(t, r.File, wantAttributes)
		g.Data, g.Excerpt = window(got.Data, r.Offset-got.Offset, r.Size), in.live.excerpt
		return g, nil
	}
	if needsBytes := r.Want.needsBytes() || r.Size > 0; in.Unfetched && needsBytes || in.pagesLag() && !r.fetched {
		r.fetched = !needsBytes
		s.endTurn(t, r.File.Inode, in)
		if err := r.fetch.Do(t, n.ID, &fetchBytes{File: r.File}); err == node.ErrWait {
			return nil, err
		}
		return r.Serve(t)
	}
	if r.Want == wantTimes {
		if err := in.collectStores(t, r.File.Inode, &r.stores); err != nil {
			return nil, err
		}
	}
	if r.Want == wantProgram && (r.census != nil || in.mayBeWritten(n, r.File.Inode)) {
		if err := in.refuseIfWritten(t, allocate(&r.census), r.File); err != nil {
			return nil, s.failTurn(t, r.File.Inode, in, err)
		}
	}
	if r.Want == wantProgram && in.Packed { // those who have been granted the pack can go on reading that until the next change
		if !n.CanRead(in.Content) {
			return nil, s.failTurn(t, r.File.Inode, in, abi.EIO)
		}
		in.pages(n)
	}
	var data []byte
	if !in.grantsContent(r.Want) || !in.mayGrant(t) { // or else the grant has all its bytes
		if data, err = s.readHere(t, &in.Attributes, in, r.Offset, r.Size); err == node.ErrWait {
			return nil, err
		}
	}
	defer s.endTurn(t, r.File.Inode, in)
	if err != nil {
		return nil, err
	}
	g := in.grant(t, r.File, r.Want)
	if r.Stretch && !in.Mapped && !in.isRestless() && len(data) > 0 {
		g.StretchEnd, in.streamed = r.Offset+int64(len(data)), min(in.streamed+uint32(len(data)), timesStreamed*mostCopied)
	}
	// An open's neighbours may have been fetched with it, since they were granted.
	if g.Data = data; (r.Want == wantAttributes || r.Want == wantTimes || r.Want == wantContent && r.Size == 0) && in.live != nil && t.From != n.ID {
		g.Neighbours = s.neighboursOf(t, r.File)
	} else if r.Want.needsBytes() && in.live != nil && t.From != n.ID {
		g.Neighbours = s.companionsOf(t, r.File)
	}
	return g, nil
}

// grant answers with the attributes, and lists the asker as their holder unless they will not last.
func (in *inode) grant(t *node.Task, r Ref, w want) *grantAttributes {
	g := &grantAttributes{Attributes: in.Attributes}
	g.Attributes.Written, g.Attributes.Streamed, g.Attributes.Restless = in.mayBeWritten(t.Node, r.Inode), in.streams(), in.isRestless()
	if g.Attributes.Idle = in.isIdle(); in.pagesLag() {
		g.Attributes.Size = min(in.Size, in.object.Size())
	}
	if r.inBase() && in.hasObject() && in.isProgram() {
		in.shownTo.Add(t.From)
	}
	if in.mayGrant(t) {
		in.line.Add(t.From)
		g.Inode = r.Inode
		if in.grantsContent(w) {
			g.Content = make([]byte, in.Size)
			if _, err := in.object.ReadAt(t, g.Content, 0); err != nil {
				panic("a file that nobody can store to has a page away from its home")
			}
		}
	}
	return g
}

func (in *inode) grantsContent(w want) bool {
	return w == wantContent && in.isSmall() && !in.isRestless()
}

// mayGrant reports whether the asker can keep the attributes that it is told.
func (in *inode) mayGrant(t *node.Task) bool {
	d := in.directory
	return t.From != t.Node.ID && (d == nil || len(d.changing) == 0 && t.Node.Now()-d.stamped >= calmDirectory)
}

// volunteerAttributes grants a file's attributes unasked, if it can be done in this step.
func (s *state) volunteerAttributes(t *node.Task, r Ref, w want) *grantAttributes {
	if in := s.grantable(t.Node, r); in != nil && !in.line.Holders().Has(t.From) {
		return in.grant(t, r, w)
	}
	return nil
}

// grantable returns a file's inode if that is here, and nothing is being done to it.
func (s *state) grantable(n *node.Node, r Ref) *inode {
	if r.Inode.Home != n.ID {
		return nil
	}
	if in, err := s.inode(n, r); err == nil && !in.line.Busy() && in.Links > 0 && !in.isRestless() {
		return in
	}
	return nil
}

type grantAttributes struct {
	Inode      node.Name // zero if they are good only for once
	Attributes Attributes
	Content    []byte      // all of a small file, as part of the grant
	Data       []byte      // what was to be read, unless there is Content
	StretchEnd int64       // if not 0, Data is part of the grant, and ends there
	Excerpt    *excerpt    // part of the grant, or nil
	Neighbours *grantNames // see grantNeighbours
}

func (g *grantAttributes) Install(n *node.Node) {
	if g.Neighbours != nil {
		g.Neighbours.Install(n)
	}
	if g.Inode == (node.Name{}) {
		return
	}
	s := part.Of(n)
	if len(s.attributes) >= attributesLimit {
		clear(s.attributes)
		if s.scan.underWay(n) { // it is lookups that bring them back in bulk
			s.views, s.viewWeight = map[node.Name]*view{}, 0
		}
	}
	s.attributes[g.Inode] = g.Attributes
	if g.Excerpt != nil {
		s.excerpts[g.Inode] = g.Excerpt
	}
	if g.StretchEnd != 0 {
		s.installStretch(g.Inode, stretch{g.Data, g.StretchEnd})
	}
	if g.Content == nil {
		return
	}
	if s.contentBytes > contentLimit {
		s.forgetContents()
	}
	s.contentBytes += len(g.Content) - len(s.contents[g.Inode])
	s.contents[g.Inode] = g.Content
}

func (s *state) forgetContents() { s.contents, s.contentBytes = map[node.Name][]byte{}, 0 }

type recallAttributes struct{ Inode node.Name }

func (r recallAttributes) Serve(t *node.Task) (any, error) {
	if part.Of(t.Node).forgetAttributes(r.Inode) {
		return stillOpen{r.Inode, t.Node.ID}, nil
	}
	return nil, nil
}
