package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Calls that change a watched name take turns at its directory's home, and keep the turn until they have reported. So the
// watchers hear of the changes in the order in which they were made.

func init() { codec.Register(takeTurn{}, endTurn{}) }

// A NameTurn goes before a call that changes one or two names. Its zero value is ready.
type NameTurn struct {
	// before is what the names stood for.
	before [2]Node

	walked, looked int
	finder         finder
	wanted, held   []node.Name // in order
	ask            node.Ask
}

// Take returns ErrWait, and then nil. It walks each path up to its last name, and leaves errors for the call to find.
func (nt *NameTurn) Take(t *node.Task, paths ...*Path) error {
	for ; nt.walked < len(paths); nt.walked++ {
		p := paths[nt.walked]
		p.purpose = toChange
		if err := p.parent(t); err == node.ErrWait {
			return err
		} else if err != nil {
			*p = NewPath(p.caller, p.dirfd, p.whole, p.flags)
			return nil
		} else if p.stage == atEnd || p.namesNoEntry() || !p.dir.Volume.writable() {
			return nil
		}
	}
	if nt.wanted == nil {
		if err := nt.look(t, paths); err != nil || !nt.choose(t.Node, paths) {
			return err
		}
		nt.looked = 0
	}
	for ; len(nt.held) < len(nt.wanted); nt.ask = (node.Ask{}) {
		next := nt.wanted[len(nt.held)]
		if err := nt.ask.Do(t, next.Home, takeTurn{next}); err != nil {
			return err
		}
		nt.held = append(nt.held, next)
	}
	return nt.look(t, paths)
}

func (nt *NameTurn) look(t *node.Task, paths []*Path) (err error) {
	for ; nt.looked < len(paths); nt.looked++ {
		p := paths[nt.looked]
		if !nt.finder.ask.Begun() && watchPart.Of(t.Node).volumes[p.dir.Volume.key()] == 0 {
			continue
		}
		if nt.before[nt.looked], err = nt.finder.lookup(t, &p.caller, p.dir, p.name, wantName); err == node.ErrWait {
			return err
		}
		nt.finder = finder{}
	}
	return nil
}

// choose reports whether anything that the call may change is watched.
func (nt *NameTurn) choose(n *node.Node, paths []*Path) bool {
	w, watched := watchPart.Of(n), false
	var directories []node.Name
	for i, p := range paths {
		file := nt.before[i]
		watched = watched || len(w.interests[p.dir.key()]) > 0 || file.Type != 0 && len(w.interests[file.key()]) > 0
		directories = append(directories, p.dir.Inode)
	}
	if watched {
		slices.SortFunc(directories, compareInodes)
		nt.wanted = slices.Compact(directories)
	}
	return watched
}

// Removed is what Path.Remove has removed. The shard's answer counts, if there was one: without a turn, the name may have
// come to stand for a watched file after it was looked at.
func (nt *NameTurn) Removed(t *node.Task, p *Path) Subject {
	s := Subject{file: nt.before[0], at: p.Subject().at}
	if p.ask.Begun() {
		answer, _ := node.Do[removedName](t, &p.ask, t.Node.ID, nil)
		s.file = p.dir.Volume.node(answer.Old)
	}
	return s
}

// Renamed is Removed for Path.Rename. It returns what the two names stood for.
func (nt *NameTurn) Renamed(t *node.Task, p, to *Path) (s [2]Subject) {
	s = [2]Subject{{file: nt.before[0], at: p.Subject().at}, {file: nt.before[1], at: to.Subject().at}}
	if !p.ask.Begun() {
		return s
	}
	done, _ := node.Do[renamed](t, &p.ask, t.Node.ID, nil)
	if done == (renamed{}) { // they stood for one file
		return [2]Subject{}
	}
	s[1].file = p.dir.Volume.node(done.Replaced)
	for i, moved := range done.Moved {
		if moved != (node.Name{}) {
			s[i].file = p.dir.Volume.node(Entry{Inode: moved, Type: cmp.Or(nt.before[i].Type, abi.S_IFREG)})
		}
	}
	return s
}

// Taken reports whether the first name was there already.
func (nt *NameTurn) Taken() bool { return nt.before[0].Type != 0 }

// Forgo gives up the turn of an open that has found its name Taken. The open may then not make that name, and
// starts again if it has gone meanwhile.
func (nt *NameTurn) Forgo(n *node.Node, p *Path) {
	if len(nt.held) > 0 {
		p.progress().seen = &place{Dir: p.dir, Name: p.name}
	}
	nt.End(n)
}

func (p *Path) seen() *place {
	if p.more == nil {
		return nil
	}
	return p.more.seen
}

// End gives the turns up. It may be called again.
func (nt *NameTurn) End(n *node.Node) {
	for _, dir := range nt.held {
		n.Tell(dir.Home, endTurn{dir})
	}
	nt.held = nil
}

type takeTurn struct{ Dir node.Name }

func (r takeTurn) Serve(t *node.Task) (any, error) {
	turns := watchPart.Of(t.Node).turns
	if waiting := turns[r.Dir]; waiting != nil {
		return nil, waiting.Wait(t)
	}
	turns[r.Dir] = new(node.Queue)
	return nil, nil
}

type endTurn takeTurn

func (r endTurn) Deliver(n *node.Node, _ node.ID) {
	turns := watchPart.Of(n).turns
	turns[r.Dir].WakeAll()
	delete(turns, r.Dir)
}
