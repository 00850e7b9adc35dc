package fs

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A link is counted first, so that the count is never too low. It then goes the way of a rename: to the shard of the
// old name, which claims that, and from there to the shard of the new one.
//
// Invariant: the old name stands for the file until the new one does. So a file that has been seen without a name
// is never given one by way of its last. A link from a descriptor therefore finds a name of the file first: the one that
// it was opened by, or else any that some kernel knows of.

func init() { codec.Register((*linkFrom)(nil), (*findName)(nil), place{}) }

// Link gives the file another name.
func (p *Path) Link(t *node.Task, to *Path) error {
	if !to.isPublishing() {
		if err := p.stopRelying(t.Node, p.addLink(t, to)); err != nil {
			return err
		}
		to.notePublishable(t.Node, false)
	}
	return to.publish(t)
}

func (p *Path) addLink(t *node.Task, to *Path) error {
	for {
		if !p.ask.Begun() && p.more != nil && p.more.linking != nil {
			if err := p.more.linking.backoff.wait(t); err != nil {
				return err
			}
		}
		if err := p.countLink(t, to); err != nil {
			return err
		}
		old, err := p.nameLink(t, to)
		if err == nil && old.exists() {
			err = abi.EEXIST
		}
		if err == nil || err == node.ErrWait {
			return err
		}
		if _, err := edit[any](t, &p.progress().second, p.found.Ref, addLinks{Count: -1, Unmade: true}); err == node.ErrWait {
			return err
		}
		if l := p.more.linking; l != nil && err == abi.ESTALE {
			// The count is too high until the inode hears of an unlink, and a search can miss a name that moves.
			*l = linking{backoff: l.backoff}
			l.backoff.start(t.Node)
			p.ask, p.more.second = node.Ask{}, node.Ask{}
		} else if !p.stale(p.stopRelying(t.Node, err)) {
			return err
		}
		to.ask = node.Ask{}
	}
}

// linking is how far a link from a descriptor has got in finding an old name.
type linking struct {
	searching bool // the name that it was opened by is of no use
	search    node.Round
	backoff   backoff
	// These are for countAgain.
	check   node.Ask
	checked bool
}

func (p *Path) countLink(t *node.Task, to *Path) error {
	for {
		if err := p.find(t, wantName); err != nil {
			return err
		}
		if !p.ask.Begun() {
			if err := to.vacancy(t, false); err != nil {
				return err
			}
		}
		var err error = abi.EXDEV
		if p.progress().refused != nil {
			err = p.more.refused
		} else if p.found.Volume == to.dir.Volume && p.sharesMount(to, true) {
			err = p.rely(t, to, func() error { return p.mayLink(t, to) })
		}
		switch {
		case err != nil:
		case p.found.Type == abi.S_IFDIR, p.via.Lent(): // a name would outlive the capability's revocation
			err = abi.EPERM
		default:
			_, err = edit[any](t, &p.ask, p.found.Ref, addLinks{Count: 1})
			if err == abi.ENOENT && p.found.Volume.Kind == Live && !p.byName() {
				err = p.countAgain(t)
			}
		}
		if err == nil || err == node.ErrWait {
			return err
		}
		if !p.stale(p.stopRelying(t.Node, err)) {
			p.more.refused = err
			_, err = to.takenOr(t, err)
			return cmp.Or[error](err, abi.EEXIST)
		}
	}
}

// countAgain is for an open file of a live folder that has no links. One that the host has only moved has none until it is traced.
func (p *Path) countAgain(t *node.Task) error {
	if l, v := allocate(&p.progress().linking), p.found.Volume; !l.checked {
		if err := l.check.Do(t, v.Anchor, &checkFolder{Folder: v.Number}); err == node.ErrWait {
			return err
		}
		l.checked, p.ask = true, node.Ask{}
	}
	_, err := edit[any](t, &p.ask, p.found.Ref, addLinks{Count: 1})
	return err
}

// nameLink makes the new name, or returns what is there. ESTALE says that the old one no longer stands for the file.
func (p *Path) nameLink(t *node.Task, to *Path) (Entry, error) {
	file := Entry{p.found.Inode, p.found.Type, p.found.Traits, p.found.Target}
	named := p.dir.Volume == p.found.Volume && !p.namesNoEntry() && !strings.HasPrefix(p.name, standIn)
	if named && p.byName() {
		return p.linkFrom(t, place{Dir: p.dir, Name: p.name}, to, file)
	}
	l := allocate(&p.progress().linking)
	if links, _ := edit[uint32](t, &p.ask, p.found.Ref, nil); links == 1 { // O_TMPFILE has made it, and it has had no name
		return to.addName(t, &to.ask, file)
	}
	if named && !l.searching {
		if old, err := p.linkFrom(t, place{Dir: p.dir, Name: p.name}, to, file); err != abi.ESTALE {
			return old, err
		}
		l.searching, to.ask = true, node.Ask{}
	}
	if err := l.search.AskAll(t, t.Node.Everyone(), &findName{File: p.found.Ref}); err != nil {
		return Entry{}, err
	}
	for i := range l.search.Len() {
		if from, err := l.search.Answer(i); err == nil {
			return p.linkFrom(t, from.(place), to, file)
		}
	}
	if p.found.Volume.Kind == Live { // its gateway knows all the names that it has in the folder
		return linkHeld(t, to, file)
	}
	return Entry{}, abi.ESTALE
}

// linkHeld is nameLink for a file that has left its live folder. The server makes the link from its descriptor.
func linkHeld(t *node.Task, to *Path, file Entry) (Entry, error) {
	answer, err := changePlace[added](t, &to.ask, to.dir, to.name, func(at place) node.Request {
		return &addName{At: at, Entry: file, From: new(place)}
	})
	if err == errBusy {
		err = abi.ESTALE
	}
	return answer.Old, err
}

// findName answers with a place at which this kernel knows a file to be, or ENOENT. It is the least, whatever the order of the shelf.
type findName struct {
	File Ref

	begun  bool
	places []place
	// lenders are the directories that are still to be looked through, each when its loans are back.
	lenders []node.Name
	loans   reclaim
}

func (r *findName) Serve(t *node.Task) (any, error) {
	n, s, v := t.Node, part.Of(t.Node), r.File.Volume
	if v.Kind == Live {
		return gatewayPart.Of(n).findName(r.File)
	}
	if !r.begun {
		r.begun = true
		for dir, sh := range s.shards.Unordered() {
			if sh.dir.Volume == v && len(sh.loans) > 0 {
				r.lenders = append(r.lenders, dir)
			} else {
				r.search(n, sh)
			}
		}
		slices.SortFunc(r.lenders, compareInodes)
		slices.SortFunc(r.places, comparePlaces)
	}
	for ; len(r.lenders) > 0; r.lenders = r.lenders[1:] {
		sh := s.shards.Get(r.lenders[0])
		if err := r.loans.step(t, sh); err != nil {
			return nil, err
		}
		r.search(n, sh)
	}
	if len(r.places) == 0 {
		return nil, abi.ENOENT
	}
	return slices.MinFunc(r.places, comparePlaces), nil
}

func (r *findName) search(n *node.Node, sh *shard) {
	if sh == nil || sh.dir.Volume != r.File.Volume || sh.phase == removed {
		return
	}
	n.Ticks += uint64(sh.slots.byName.Len())
	for sl := range sh.differences {
		if sl.entry.Inode == r.File.Inode {
			r.places = append(r.places, place{Dir: sh.dir, Name: sl.name})
		}
	}
}

func comparePlaces(a, b place) int { return (&move{From: b, To: a}).compare() }

// linkFrom makes the new name while it holds an old one.
func (p *Path) linkFrom(t *node.Task, from place, to *Path, file Entry) (Entry, error) {
	for m := p.progress(); ; to.ask = (node.Ask{}) {
		if err := m.backoff.wait(t); err != nil {
			return Entry{}, err
		}
		old, err := changePlace[Entry](t, &to.ask, from.Dir, from.Name, func(at place) node.Request {
			return &linkFrom{Names: move{From: at, To: place{to.dir, to.name, part.Of(t.Node).dropName(to.dir, to.name)}}, File: file}
		})
		if err != errBusy {
			return old, err
		}
		m.backoff.start(t.Node)
	}
}

// linkFrom is a link at the old name. It answers with what was at the new one.
type linkFrom struct {
	Names move
	File  Entry

	claim claim
	to    node.Ask
}

func (r *linkFrom) Serve(t *node.Task) (any, error) {
	old, err := r.step(t)
	return old, r.claim.release(t, err)
}

func (r *linkFrom) step(t *node.Task) (Entry, error) {
	m := &r.Names
	if err := m.claimFrom(t, &r.claim); err == abi.ENOENT { // a directory has gone. If it is the new name's, that stands
		return Entry{}, cmp.Or[error](r.claim.awaitNames(t, &m.To), abi.ESTALE)
	} else if err != nil {
		return Entry{}, err
	}
	if r.claim.slot.entry.Inode != r.File.Inode {
		return Entry{}, abi.ESTALE
	}
	if m.compare() == 0 {
		return r.File, nil
	}
	answer, err := changePlace[added](t, &r.to, m.To.Dir, m.To.Name, func(at place) node.Request {
		return &addName{At: at, Entry: r.File, GivesWay: m.compare() < 0, From: m.fromIfLive()}
	})
	return answer.Old, err
}
