package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A rename goes to the shard of the old name, which claims it, and from there to the shard of the new
// one, which decides. The old name stays claimed, and so unseen, until the answer is back: nobody can
// see both names, or neither.

func init() { codec.Register((*moveFrom)(nil), (*moveTo)(nil)) }

// A move is what a rename is to do.
type move struct {
	From, To place
	Flags    uint32
	// FromDir and ToDir say that the name ended in a slash.
	FromDir, ToDir bool
	// Above are the directories from each of the two up to the top. They are set only while the
	// volume's moves are held up.
	AboveFrom, AboveTo []node.Name
}

func (m *move) exchange() bool { return m.Flags&abi.RENAME_EXCHANGE != 0 }

// Rename moves the file to another name, with the flags of renameat2.
func (p *Path) Rename(t *node.Task, to *Path, flags uint32) error {
	if err := p.parent(t); err != nil {
		return err
	}
	if err := to.parent(t); err != nil {
		return err
	}
	switch {
	case p.dir.Volume != to.dir.Volume:
		return abi.EXDEV
	case p.namesNoEntry(), to.namesNoEntry() && flags&abi.RENAME_NOREPLACE == 0:
		return abi.EBUSY
	case to.namesNoEntry():
		return abi.EEXIST
	case !p.dir.Volume.writable():
		return abi.EROFS
	case p.tooLong() || to.tooLong():
		old, err := p.finder.lookup(t, &p.caller, p.dir, p.name, wantName)
		if err == nil && old.Type == 0 {
			return abi.ENOENT
		}
		return cmp.Or[error](err, abi.ENAMETOOLONG)
	}
	what := move{
		From: place{Dir: p.dir, Name: p.name}, To: place{Dir: to.dir, Name: to.name},
		Flags: flags, FromDir: p.rest != "", ToDir: to.rest != "",
	}
	if !p.ask.Begun() && part.Of(t.Node).moveBorrowed(t.Node, &what) {
		return nil
	}
	replaced, err := p.move(t, what)
	if err != nil {
		return err
	}
	return dropLink(t, &p.more.second, p.dir.Volume.node(replaced))
}

func (p *Path) move(t *node.Task, what move) (replaced Entry, err error) {
	for m := p.progress(); ; p.ask = (node.Ask{}) {
		if err := m.backoff.wait(t); err != nil {
			return Entry{}, err
		}
		if m.holdsMoves {
			replaced, err = node.Do[Entry](t, &p.ask, movesHome(t.Node, p.dir.Volume), &moveDirectory{Move: what})
		} else {
			replaced, err = what.start(t, &p.ask)
		}
		switch err {
		case errMoves:
			m.holdsMoves = true
		case errBusy:
			m.backoff.start(t.Node)
		default:
			return replaced, err
		}
	}
}

func (m move) start(t *node.Task, ask *node.Ask) (Entry, error) {
	return changePlace[Entry](t, ask, m.From.Dir, m.From.Name, func(at place) node.Request {
		m.From, m.To.Dropped = at, part.Of(t.Node).dropName(m.To.Dir, m.To.Name)
		return &moveFrom{Move: m}
	})
}

// moveFrom is a rename at the old name. It answers with the file that lost a name, if one did.
type moveFrom struct {
	Move move

	claim claim
	to    node.Ask
}

func (r *moveFrom) Serve(t *node.Task) (any, error) {
	replaced, err := r.step(t)
	return replaced, r.claim.release(t, err)
}

func (r *moveFrom) step(t *node.Task) (Entry, error) {
	c, m := &r.claim, &r.Move
	if err := m.claimFrom(t, c); err != nil {
		return Entry{}, err
	}
	moved := c.slot.entry
	if err := m.mayLeave(moved); err != nil || m.compare() == 0 {
		return Entry{}, err
	}
	if err := c.prepare(t, true); err != nil {
		return Entry{}, err
	}
	old, err := changePlace[Entry](t, &r.to, m.To.Dir, m.To.Name, func(at place) node.Request {
		next := &moveTo{Move: *m, Moved: moved}
		next.Move.To = at
		return next
	})
	switch {
	case err != nil:
		return Entry{}, err
	case old.Inode == moved.Inode: // two links to one file: POSIX says to do nothing
		return Entry{}, nil
	case m.exchange():
		c.set(t, old)
		return Entry{}, nil
	}
	if !m.changesParent() && m.To.Name == stem(m.From.Name) {
		c.shard.noteOwn(t, moved)
	}
	c.set(t, Entry{})
	return old, nil
}

// claimFrom locks the old name, at its shard.
func (m *move) claimFrom(t *node.Task, c *claim) error {
	if m.To.Dropped {
		part.Of(t.Node).noteDropped(t, m.To)
		m.To.Dropped = false
	}
	return c.lock(t, m.From)
}

// compare orders the new name against the old.
func (m *move) compare() int {
	return cmp.Or(compareInodes(m.To.Dir.Inode, m.From.Dir.Inode), cmp.Compare(m.To.Name, m.From.Name))
}

func (m *move) changesParent() bool { return m.From.Dir != m.To.Dir }

// mayLeave refuses what it can without knowing what is at the new name.
func (m *move) mayLeave(moved Entry) error {
	switch {
	case !moved.exists():
		return abi.ENOENT
	case m.compare() == 0:
		return m.mayArrive(moved, moved)
	case moved.isDir() && m.changesParent() && m.AboveTo == nil:
		return errMoves
	}
	return nil
}

// mayArrive has the other refusals, in Linux's order.
func (m *move) mayArrive(moved, old Entry) error {
	above := old.Inode == m.From.Dir.Inode || slices.Contains(m.AboveFrom, old.Inode)
	switch {
	case old.exists() && m.Flags&abi.RENAME_NOREPLACE != 0:
		return abi.EEXIST
	case !old.exists() && m.exchange():
		return abi.ENOENT
	case slices.Contains(m.AboveTo, moved.Inode), above && m.exchange():
		return abi.EINVAL
	case above:
		return abi.ENOTEMPTY
	case old.isDir() && m.changesParent() && m.AboveFrom == nil:
		return errMoves // it may be further above
	case m.FromDir && !moved.isDir(), m.ToDir && !m.exchange() && !moved.isDir(), m.ToDir && m.exchange() && !old.isDir():
		return abi.ENOTDIR
	case old.exists() && !m.exchange():
		return mayReplace(old, moved.isDir())
	}
	return nil
}

// moveTo is a rename at the new name. It answers with what was there.
type moveTo struct {
	Move  move
	Moved Entry

	claim   claim
	remove  node.Ask
	done    bool
	old     Entry
	parents [2]node.Ask
}

func (r *moveTo) Serve(t *node.Task) (any, error) {
	var err error
	if !r.done {
		err = r.replace(t)
	}
	if r.done {
		err = r.setParents(t)
	}
	return r.old, r.claim.release(t, err)
}

func (r *moveTo) replace(t *node.Task) error {
	c, m := &r.claim, &r.Move
	if err := c.lockSecond(t, m.To, m.compare() < 0); err != nil {
		return err
	}
	r.old = c.slot.entry
	if err := m.mayArrive(r.Moved, r.old); err != nil {
		return cmp.Or(c.mayAdd(t), err) // that the directory is gone comes first
	}
	if r.old.Inode == r.Moved.Inode {
		return nil
	}
	if err := c.prepare(t, true); err != nil {
		return err
	}
	if !r.old.exists() {
		if err := c.mayAdd(t); err != nil {
			return err
		}
	} else if r.old.isDir() && !m.exchange() {
		dir := Ref{m.To.Dir.Volume, r.old.Inode}
		if err := r.remove.Do(t, dir.Inode.Home, &removeDirectory{Dir: dir}); err != nil {
			return err
		}
	}
	c.set(t, r.Moved)
	r.done = true
	return nil
}

// setParents changes the ".." of what has moved, while both names are still claimed.
func (r *moveTo) setParents(t *node.Task) error {
	err := reparent(t, &r.parents[0], r.Moved, r.Move.To)
	if r.Move.exchange() {
		err = cmp.Or(reparent(t, &r.parents[1], r.old, r.Move.From), err)
	}
	return err
}

func reparent(t *node.Task, ask *node.Ask, moved Entry, to place) error {
	if !moved.isDir() {
		return nil
	}
	_, err := changePlace[any](t, ask, Ref{to.Dir.Volume, moved.Inode}, "..", func(at place) node.Request {
		return &setParent{At: at, Parent: parentEntry(to.Dir, to.Name)}
	})
	if err == node.ErrWait {
		return err
	}
	return nil // it can be gone only if its job has ended
}
