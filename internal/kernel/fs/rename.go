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

func init() { codec.Register((*moveFrom)(nil), (*moveTo)(nil), renamed{}) }

// A move is what a rename is to do.
type move struct {
	From, To place
	Flags    uint32
	// FromDir and ToDir say that the name ended in a slash.
	FromDir, ToDir bool
	// Above are the directories from each of the two up to the top. They are set only while the
	// volume's moves are held up.
	AboveFrom, AboveTo []node.Name
	Clearance          *clearance
	// OwnStake says that the caller's job has staked the old name. Its own mounts move with it, as on Linux.
	OwnStake bool
}

func (m *move) exchange() bool { return m.Flags&abi.RENAME_EXCHANGE != 0 }

// stamp is that of renamed.Moved[i].
func (m *move) stamp(i int) stamp {
	names := [...]Location{{m.From.Dir, m.From.Name}, {m.To.Dir, m.To.Name}}
	return stamp{names[i], names[1-i]}
}

// Rename moves the file to another name, with the flags of renameat2.
func (p *Path) Rename(t *node.Task, to *Path, flags uint32) error {
	for !p.isPublishing() && !to.isPublishing() {
		if err := p.stopRelying(t.Node, p.rename(t, to, flags)); err == nil {
			ofDirectory := p.more != nil && p.more.renamed != nil && p.more.renamed.OfDirectory
			to.notePublishable(t.Node, ofDirectory)
			p.notePublishable(t.Node, ofDirectory) // the old name has changed last
			break
		} else if !p.stale(err) {
			return err
		}
		*to = NewPath(to.caller, to.dirfd, to.whole, to.flags)
	}
	return cmp.Or(to.publish(t), p.publish(t))
}

func (p *Path) rename(t *node.Task, to *Path, flags uint32) (err error) {
	p.purpose = toChange
	if err := p.parent(t); err != nil {
		return err
	}
	if err := to.parent(t); err != nil {
		return err
	}
	switch {
	case p.dir.Volume != to.dir.Volume || !p.sharesMount(to, false):
		return abi.EXDEV
	case p.namesNoEntry(), to.namesNoEntry() && flags&abi.RENAME_NOREPLACE == 0:
		return abi.EBUSY
	case to.namesNoEntry():
		return abi.EEXIST
	case !p.mayChangeNames() || to.inReadOnlyMount():
		return abi.EROFS
	case p.isFixedMountPoint(), to.isFixedMountPoint():
		return p.renameMountPoint(t, to, flags)
	case p.tooLong() || to.tooLong():
		old, err := p.finder.lookup(t, &p.caller, p.dir, p.name, wantName)
		if err == nil && old.Type == 0 {
			return abi.ENOENT
		}
		return cmp.Or[error](err, abi.ENAMETOOLONG)
	}
	for _, side := range [...]*Path{p, to} {
		if covered, err := side.isMountPoint(t, true, true); err != nil {
			return err
		} else if covered {
			return p.renameMountPoint(t, to, flags)
		}
	}
	what := move{
		From: place{Dir: p.dir, Name: p.name}, To: place{Dir: to.dir, Name: to.name},
		Flags: flags, FromDir: p.rest != "", ToDir: to.rest != "", OwnStake: p.caller.Mounts.hasStaked(p.dir, p.name),
	}
	if p.more != nil && p.more.renamed != nil {
		return p.finishRename(t, &what)
	}
	err = p.rely(t, to, func() (err error) {
		what.Clearance, err = p.mayRename(t, to, &what)
		return err
	})
	if err != nil {
		return err
	}
	done, err := p.changeNames(t, what)
	if err != nil {
		return err
	}
	if done == (renamed{}) { // the names stand for one file. A publication would spare the next calls theirs
		p.progress().homeKnows, to.progress().homeKnows = true, true
	}
	for i, file := range done.Moved {
		if part.Of(t.Node).stampHere(t.Node, file, what.stamp(i)) {
			done.Moved[i] = node.Name{}
		}
	}
	if done == (renamed{}) {
		return nil
	}
	p.progress().renamed = new(done)
	return p.finishRename(t, &what)
}

// renameMountPoint is a rename in which either name has something mounted on it, so that nothing can change.
func (p *Path) renameMountPoint(t *node.Task, to *Path, flags uint32) error {
	moved, err := p.lookAtLast(t)
	if err != nil {
		return err
	}
	old, err := to.lookAtLast(t)
	exchange := flags&abi.RENAME_EXCHANGE != 0
	switch {
	case err != nil:
		return err
	case moved.Type == 0, old.Type == 0 && exchange:
		return abi.ENOENT
	case old.Type != 0 && flags&abi.RENAME_NOREPLACE != 0:
		return abi.EEXIST
	case misplacesSlash(p.rest != "", to.rest != "", exchange, moved.Type, old.Type):
		return abi.ENOTDIR
	case p.dir == to.dir && p.name == to.name:
		return nil
	}
	intoItself, err := to.isBeneath(t, moved)
	if err != nil {
		return err
	}
	switch ontoAncestor, err := p.isBeneath(t, old); {
	case err != nil:
		return err
	case intoItself, ontoAncestor && exchange:
		return abi.EINVAL
	case ontoAncestor:
		return abi.ENOTEMPTY
	case old.Type == 0 || exchange:
		return abi.EBUSY
	}
	return cmp.Or[error](mayReplace(Entry{Type: old.Type}, moved.Type == abi.S_IFDIR), abi.EBUSY)
}

// misplacesSlash reports whether a name ends in a slash that stands for, or would be given to, a file that is no directory.
func misplacesSlash(from, to, exchange bool, moved, old uint32) bool {
	if exchange && to && old != abi.S_IFDIR {
		return true
	}
	return moved != abi.S_IFDIR && (from || to && !exchange)
}

// renamed has the files that a rename has given another name, and the one that it has left with one less.
type renamed struct {
	Moved       [2]node.Name
	Replaced    Entry
	OfDirectory bool
}

func (p *Path) changeNames(t *node.Task, what move) (renamed, error) {
	if !p.ask.Begun() {
		if done, dealt, err := p.moveBorrowed(t, &what); dealt || err != nil {
			if dealt && t.Node.Watching {
				p.ask.Settle(done) // for NameTurn.Renamed
			}
			return done, err
		}
	}
	return p.move(t, what)
}

// stampHere moves a file's ctime if that takes no message, as for one that this kernel has just made.
func (s *state) stampHere(n *node.Node, file node.Name, e stamp) bool {
	in := s.alone(file)
	if in != nil {
		in.noteRename(n, e)
	}
	return in != nil
}

// finishRename tells the inodes, side by side. One that has gone meanwhile need not know.
func (p *Path) finishRename(t *node.Task, what *move) error {
	m := p.more
	waiting := dropLink(t, &m.second, p.dir.Volume.node(m.renamed.Replaced), Location{what.To.Dir, what.To.Name})
	for i, file := range m.renamed.Moved {
		if file == (node.Name{}) {
			continue
		}
		if _, err := edit[any](t, &m.stamps[i], Ref{p.dir.Volume, file}, what.stamp(i)); err == node.ErrWait {
			waiting = err
		}
	}
	return waiting
}

func (p *Path) move(t *node.Task, what move) (answer renamed, err error) {
	for m := p.progress(); ; p.ask = (node.Ask{}) {
		if err := m.backoff.wait(t); err != nil {
			return renamed{}, err
		}
		if m.holdsMoves {
			answer, err = node.Do[renamed](t, &p.ask, movesHome(t.Node, p.dir.Volume), &moveDirectory{Move: what})
		} else {
			answer, err = what.start(t, &p.ask)
		}
		switch err {
		case errMoves:
			m.holdsMoves = true
		case errBusy:
			m.backoff.start(t.Node)
		default:
			return answer, err
		}
	}
}

func (m move) start(t *node.Task, ask *node.Ask) (renamed, error) {
	return changePlace[renamed](t, ask, m.From.Dir, m.From.Name, func(at place) node.Request {
		m.From, m.To.Dropped = at, part.Of(t.Node).dropName(m.To.Dir, m.To.Name)
		return &moveFrom{Move: m}
	})
}

// moveFrom is a rename at the old name. Its answer is a renamed.
type moveFrom struct {
	Move move

	claim claim
	to    node.Ask
}

func (r *moveFrom) Serve(t *node.Task) (any, error) {
	answer, err := r.step(t)
	return answer, r.claim.release(t, err)
}

func (r *moveFrom) step(t *node.Task) (renamed, error) {
	c, m := &r.claim, &r.Move
	given := m.To.Name
	err := m.claimFrom(t, c)
	if m.compare() == 0 && !m.exchange() { // where case is ignored, the rename may be for the spelling
		m.To.Name = given
	}
	if err != nil {
		return renamed{}, err
	}
	moved := c.slot.entry
	if err := m.mayLeave(moved); err != nil || m.compare() == 0 {
		return renamed{}, err
	}
	if err := c.prepare(t, true); err != nil {
		return renamed{}, err
	}
	if err := mayUnhook(t.Node, m.From, m.OwnStake); err != nil && !r.to.Begun() {
		return renamed{}, err
	}
	old, err := changePlace[Entry](t, &r.to, m.To.Dir, m.To.Name, func(at place) node.Request {
		next := &moveTo{Move: *m, Moved: moved}
		next.Move.To = at
		return next
	})
	switch {
	case err != nil:
		return renamed{}, err
	case old.Inode == moved.Inode: // two links to one file: POSIX says to do nothing
		return renamed{}, nil
	case m.exchange():
		c.set(t, old)
		return renamed{Moved: [2]node.Name{moved.Inode, old.Inode}, OfDirectory: moved.isDir() || old.isDir()}, nil
	}
	if m.changesParent() || m.To.Name == stem(m.From.Name) || !c.shard.hasShare(t.Node, m.To.Name) {
		c.shard.noteOwn(t, moved)
	}
	c.set(t, Entry{})
	return renamed{Moved: [2]node.Name{moved.Inode}, Replaced: old, OfDirectory: moved.isDir()}, nil
}

// claimFrom locks the old name, at its shard.
func (m *move) claimFrom(t *node.Task, c *claim) error {
	if m.To.Dropped {
		part.Of(t.Node).noteDropped(t, m.To)
		m.To.Dropped = false
	}
	if err := c.awaitNames(t, &m.From, &m.To); err != nil {
		return err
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
	case misplacesSlash(m.FromDir, m.ToDir, m.exchange(), moved.Type, old.Type):
		return abi.ENOTDIR
	}
	refusal := m.Clearance.refusal(moved, old)
	if old.exists() && !m.exchange() && (refusal == nil || refusal == abi.EACCES && m.Clearance.Late) {
		return cmp.Or(mayReplace(old, moved.isDir()), refusal)
	}
	return refusal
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
	host    *nameChange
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
	r.host = cmp.Or(r.host, m.onHost(r.Moved, r.old))
	if !r.old.exists() {
		if err := c.mayAdd(t); err != nil {
			return err
		}
	} else if err := mayUnhook(t.Node, m.To, false); err != nil && !r.remove.Begun() {
		return err
	} else if r.old.isDir() && !m.exchange() {
		dir := Ref{m.To.Dir.Volume, r.old.Inode}
		if err := r.remove.Do(t, dir.Inode.Home, &removeDirectory{Dir: dir, At: m.To, Host: r.host}); err != nil {
			return err
		}
	}
	if err := r.host.step(t); err != nil {
		return err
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
