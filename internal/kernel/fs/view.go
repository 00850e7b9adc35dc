package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(recallName{}, recallDirectory{}) }

// viewLimit bounds the names and directories that a kernel keeps.
const viewLimit = 1 << 14

// A view is what this kernel is granted of one directory.
type view struct {
	classes uint64
	// differences has, for a granted class, the names that are not as in the base.
	differences map[uint8]map[string]Entry
	names       map[string]Entry        // granted singly
	spread      bool                    // a hint, which never becomes wrong
	checks      checkList               // of a live folder's directory
	vouched     map[string]vouchedEntry // granted singly in a sparse folder
}

// view finds or makes the view of a directory, to which so much is about to be added.
func (s *state) view(dir node.Name, weight int) *view {
	if s.viewWeight += weight; s.viewWeight > viewLimit {
		s.views, s.viewWeight = map[node.Name]*view{}, weight
	}
	v := s.views[dir]
	if v == nil {
		v = new(view)
		s.views[dir] = v
	}
	return v
}

// What a kernel can know of a name without asking.
type knowledge uint8

const (
	unknown  knowledge = iota
	asInBase           // and if it is a file, its attributes and content are the base's too
	known              // the entry goes with it
)

// peek looks a name up in what is homed here or granted.
func (s *state) peek(n *node.Node, dir Ref, name string) (Entry, knowledge) {
	if sh := s.shards.Look(dir.Inode); sh != nil && (!sh.spread || s.route(n, dir, name) == n.ID) {
		switch sl := sh.slots.byName.Look(name); {
		case dir.Volume.Kind == Live && name != ".." && (!isUsable(n, &dir, name) || isRestless(n, &dir) || (sl == nil || !sl.entry.exists()) && foldsCase(n, &dir)),
			dir.Volume.Kind == Live && name == ".." && (isOrphan(n, dir) || leadsOut(n, dir)),
			sh.phase != inUse || sl != nil && (sl.line.Busy() || sl.dormant != nil) || sh.lentWith(n, name) != nil:
			return Entry{}, unknown
		case sl == nil || sl.inBase && !sl.shadow:
			return Entry{}, asInBase
		default:
			return sl.entry, known
		}
	}
	if b := s.loanOf(n, dir, name); b != nil {
		return b.entry(name), known
	}
	v := s.views[dir.Inode]
	if v == nil {
		return Entry{}, unknown
	}
	if dir.Volume.Kind == Live && name != ".." && !v.checks.covers(&dir.Volume) {
		if e, granted := v.vouched[name]; granted && e.upTo >= dir.Volume.Mount {
			return e.entry, known
		}
		return Entry{}, unknown
	}
	if class := classOf(name); v.classes&(1<<class) != 0 {
		if e, differs := v.differences[class][name]; differs {
			return e, known
		}
		return Entry{}, asInBase
	}
	if e, granted := v.names[name]; granted {
		return e, known
	}
	return Entry{}, unknown
}

func (g *grantNames) Install(n *node.Node) {
	if g.Attributes != nil {
		g.Attributes.Install(n)
	}
	for _, other := range g.OtherAttributes {
		other.Install(n)
	}
	for i := range g.OtherClasses {
		g.OtherClasses[i].Install(n)
	}
	if g.Classes == 0 && g.Name == "" {
		return
	}
	v := part.Of(n).view(g.Dir, 1+len(g.Differences))
	if v.classes |= g.Classes; g.Listed.Folder != 0 {
		v.checks.add(g.Listed)
	}
	if len(g.Differences) > 0 {
		if v.differences == nil {
			v.differences = map[uint8]map[string]Entry{}
		}
		v.differences[g.Class] = g.Differences
	}
	if g.VouchedUpTo != 0 {
		if v.vouched == nil {
			v.vouched = map[string]vouchedEntry{}
		}
		v.vouched[g.Name] = vouchedEntry{g.Entry, g.VouchedUpTo}
	} else if g.Name != "" {
		if v.names == nil {
			v.names = map[string]Entry{}
		}
		v.names[g.Name] = g.Entry
	}
}

func (s *state) forgetName(dir node.Name, name string) {
	if v := s.views[dir]; v != nil {
		class := classOf(name)
		v.classes &^= 1 << class
		delete(v.differences, class)
		delete(v.names, name)
		delete(v.vouched, name)
	}
}

// dropName gives up the grants of a name that this kernel is about to change, and reports whether it
// is sure to hold none when the request arrives.
func (s *state) dropName(dir Ref, name string) bool {
	s.forgetName(dir.Inode, name)
	return s.asking == 0 && dir.Volume.Kind != Live // there a request may wait for the host before it is looked at
}

// recallName takes back a name and its class.
type recallName struct {
	Dir  node.Name
	Name string
}

func (r recallName) Serve(t *node.Task) (any, error) {
	part.Of(t.Node).forgetName(r.Dir, r.Name)
	return nil, nil
}

// recallDirectory takes back all the names of a directory.
type recallDirectory struct{ Dir node.Name }

func (r recallDirectory) Serve(t *node.Task) (any, error) {
	delete(part.Of(t.Node).views, r.Dir)
	return nil, nil
}
