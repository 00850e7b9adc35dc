package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A place is a name in a writable directory, as a request names it.
type place struct {
	Dir  Ref
	Name string
	// Dropped says that the sender has given up its grants of the name, and has none on the way. That
	// saves recalling them from the very kernel that waits for the change.
	Dropped bool
}

// changePlace has a request served by the shard of a name. build makes it, once for each attempt.
func changePlace[Answer any](t *node.Task, ask *node.Ask, dir Ref, name string, build func(place) node.Request) (Answer, error) {
	return changePlaceWith[Answer](t, ask, nil, dir, name, build)
}

// changePlaceWith is changePlace for a request that takes an escort along, if that has yet to set out.
// Later messages may then overtake the request, so it cannot say that the name's grants have been dropped.
func changePlaceWith[Answer any](t *node.Task, ask *node.Ask, escort *caps.Escort, dir Ref, name string, build func(place) node.Request) (Answer, error) {
	s := part.Of(t.Node)
	for {
		var home node.ID
		var request node.Request
		if !ask.Begun() {
			home = s.route(t.Node, dir, name)
			request = build(place{dir, name, s.dropName(dir, name) && !escort.IsIdle()})
			s.giveBackFor(t.Node, lender{dir.Inode, home}, name, request)
		}
		answer, err := caps.DoEscorted[Answer](t, ask, escort, home, request)
		if err != errSpread {
			return answer, err
		}
		s.noteSpread(dir)
		*ask = node.Ask{}
	}
}

// A claim is a task's turn at one name, at the name's shard. A change goes through lock, prepare, set
// and release; whoever calls lock must get to release.
type claim struct {
	shard     *shard
	slot      *slot
	class     *class // set once prepare has begun
	recalled  bool   // the class has been
	prepared  bool
	announces bool // see announce.go
	report    node.Ask
	names     listWait
}

// lock returns nil when it is t's turn. The slot then shows the name as it is.
func (c *claim) lock(t *node.Task, p place) error {
	if c.slot == nil {
		if err := c.join(t, p); err != nil {
			return err
		}
	}
	if err := c.slot.line.Lock(t); err != nil {
		return err
	}
	if c.slot.dormant != nil { // a call's second claim does not wait for names
		return wakeIn(t.Node, p.Dir, p.Name)
	}
	loan := c.shard.lentWith(t.Node, c.slot.name)
	if loan == nil {
		return nil
	}
	c.shard.recall(t.Node, loan)
	return c.shard.waits.Wait(t)
}

// lockSecond is lock for a call that holds another name. If that sorts after this one it must give way, since
// whoever has this one may be waiting for it.
func (c *claim) lockSecond(t *node.Task, p place, givesWay bool) error {
	err := c.lock(t, p)
	if err == node.ErrWait && c.slot != nil && givesWay {
		return errBusy
	}
	return err
}

func (c *claim) join(t *node.Task, p place) error {
	n := t.Node
	sh, err := part.Of(n).shard(n, p.Dir)
	switch {
	case err != nil:
		return err
	case sh.phase == moving:
		return sh.waits.Wait(t)
	case !sh.hasShare(n, p.Name):
		return errSpread
	}
	if p.Dir.Volume.Kind == Live && isUnknown(n, sh, p.Name) {
		return errBusy
	}
	c.shard, c.slot = sh, sh.slot(n, p.Name)
	if c.slot.claims++; c.slot.claims == 1 {
		sh.claimed = append(sh.claimed, c.slot)
	}
	if p.Dropped {
		part.Of(n).noteDropped(t, p)
	}
	return nil
}

// noteDropped strikes the sender off the holders of a name, if that is homed here.
func (s *state) noteDropped(t *node.Task, p place) {
	sh := s.shards.Get(p.Dir.Inode)
	if sh == nil || sh.phase == moving || !sh.readers.Has(t.From) {
		return
	}
	sh.class(classOf(p.Name)).line.Remove(t.From)
	if sl := sh.slots.byName.Get(p.Name); sl != nil {
		sl.line.Remove(t.From)
		sh.tidy(sl)
	}
}

// prepare recalls every grant that covers the name, and has the directory's inode recall its own if
// the change is one that shows there. All of that goes side by side.
func (c *claim) prepare(t *node.Task, shows bool) error {
	if c.prepared {
		return nil
	}
	sh, sl := c.shard, c.slot
	if c.class == nil {
		c.class = sh.class(sl.class)
		c.class.changing++
	}
	waiting := false
	if !c.recalled && !c.class.line.Unused() {
		if c.recalled = c.class.line.Change(t, recallName{sh.dir.Inode, sl.name}) == nil; c.recalled {
			c.class.line.Unlock(t)
		}
		waiting = !c.recalled
	}
	if len(sl.line.Holders()) > 0 && sl.line.Change(t, recallName{sh.dir.Inode, sl.name}) != nil {
		waiting = true
	}
	if shows && (!sh.reported || c.report.Begun()) {
		// Any other error means that the directory is gone, which mayAdd finds out.
		if c.report.Do(t, sh.dir.Inode.Home, &reportChange{Dir: sh.dir}) == node.ErrWait {
			return node.ErrWait
		}
		sh.reported = true
	}
	if waiting {
		return node.ErrWait
	}
	c.prepared = true
	return nil
}

// isAsGoodAsPrepared reports whether prepare would have nothing to wait for.
func (c *claim) isAsGoodAsPrepared() bool {
	return c.shard.reported && len(c.slot.line.Holders()) == 0 && c.shard.class(c.slot.class).line.Unused()
}

// mayAdd returns nil if the directory can take a new name in this step.
func (c *claim) mayAdd(t *node.Task) error {
	switch c.shard.phase {
	case sealed:
		return c.shard.waits.Wait(t)
	case removed:
		return abi.ENOENT
	}
	return nil
}

// set changes the name. Nobody sees that before release.
func (c *claim) set(t *node.Task, e Entry) {
	sh := c.shard
	sh.subdirs += int32(count(e.isDir()) - count(c.slot.entry.isDir()))
	c.noteChange(t)
	sh.put(t.Node, c.slot, e)
	if sh.phase == removed && e.exists() { // the job ended during a rename, and the shard's other files have gone
		discard(t.Node, sh.dir.Volume.node(e))
	}
}

func (c *claim) noteChange(t *node.Task) {
	now := t.Node.StampChange()
	if c.shard.heat.note(now.At, t.From); !c.announces {
		c.shard.changed = now
	}
}

// release ends the claim, unless err is ErrWait. It returns err.
func (c *claim) release(t *node.Task, err error) error {
	if err == node.ErrWait || c.slot == nil {
		return err
	}
	sh, sl := c.shard, c.slot
	if c.class != nil {
		c.class.endChange(t.Node)
	}
	sl.line.Unlock(t)
	if sl.claims--; sl.claims == 0 {
		i := slices.Index(sh.claimed, sl)
		sh.claimed = slices.Delete(sh.claimed, i, i+1)
	}
	sh.tidy(sl)
	if sh.heat.high(t.Node) {
		sh.startSpreading(t.Node)
	}
	*c = claim{}
	return err
}

// inDoubt are the names that exist and are claimed. Such a name may be gone already as far as anyone can tell:
// renamed to where it has been seen, or that of a directory which has been found removed. In a top, a new name may have been announced.
func (sh *shard) inDoubt() (names []string) {
	for _, sl := range sh.claimed {
		if (sl.entry.exists() || sh.dir.isTop()) && sl.name != ".." {
			names = append(names, sl.name)
		}
	}
	return names
}
