package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*lookupName)(nil), (*grantNames)(nil)) }

const (
	// A class is granted if it has been left alone for calmClass, and has at most largestClass names
	// that differ from the base, in a shard that has at most largestScan.
	calmClass    = 20 * node.Millisecond
	largestClass = 512
	largestScan  = 1 << 14
	// A live folder has no base, so a class that guests leave alone may be larger there.
	largestHostClass = 4096
	// A class of up to smallClass such names is cheap enough to send with every answer.
	smallClass = 8
	// Failing that, a file's name is granted singly once it has been looked up so often. Most
	// temporary files are removed before then, with nothing to recall.
	oftenAsked = 4
)

// lookupWritable finds a name in a writable directory. It leaves ask ready for the next. What else is
// wanted of the file comes along if it has the same home.
func (s *state) lookupWritable(t *node.Task, ask *node.Ask, dir Ref, name string, w want) (Entry, error) {
	n := t.Node
	if !ask.Begun() {
		switch e, how := s.peek(n, dir, name); how {
		case known:
			return e, nil
		case asInBase:
			return s.lookupBase(n, dir, name), nil
		}
		s.asking++
		s.askingIn[dir.Inode]++
		if w == wantAttributes && s.scan.underWay(n) {
			s.scan.note(n)
		}
	}
	request := &lookupName{Dir: dir, Name: name, Want: w, Follower: s.askingIn[dir.Inode] > 1, Scanning: s.scan.underWay(n)}
	grant, err := node.Do[*grantNames](t, ask, s.route(n, dir, name), request)
	if err == node.ErrWait {
		return Entry{}, err
	}
	s.asking--
	if s.askingIn[dir.Inode]--; s.askingIn[dir.Inode] == 0 {
		delete(s.askingIn, dir.Inode)
	}
	*ask = node.Ask{}
	switch err {
	case nil:
		return grant.Entry, nil
	case errSpread:
		s.noteSpread(dir)
		return s.lookupWritable(t, ask, dir, name, w)
	}
	return Entry{}, err
}

// lookupName asks a shard for one name, and for whatever else is worth granting.
type lookupName struct {
	Dir  Ref
	Name string
	Want want
	// Follower says that the kernel has another lookup under way in the directory. A hundred processes that
	// miss together must not each be sent a long list of names.
	Follower bool
	// Scanning asks for the whole directory (scan.go).
	Scanning bool

	claim claim
}

func (r *lookupName) Serve(t *node.Task) (any, error) {
	if r.Name != ".." {
		at := place{Dir: r.Dir, Name: r.Name}
		if err := r.claim.awaitNames(t, &at); err != nil {
			return nil, err
		}
		r.Name = at.Name
	} else if r.claim.slot == nil && isBeingTraced(t.Node, r.Dir) {
		return nil, gatewayPart.Of(t.Node).changed.Wait(t)
	}
	if r.Dir.Volume.Offline {
		return r.peek(t)
	} else if err := r.claim.lock(t, place{Dir: r.Dir, Name: r.Name}); err != nil {
		return nil, err
	}
	sh, sl := r.claim.shard, r.claim.slot
	if sh.phase == removed || r.Name == ".." && r.Dir.Volume.Kind == Live && (isOrphan(t.Node, r.Dir) || leadsOut(t.Node, r.Dir)) {
		return nil, r.claim.release(t, abi.ENOENT)
	}
	g := &grantNames{Dir: r.Dir.Inode, Entry: sl.entry}
	if live := r.Dir.Volume.Kind == Live; t.From != t.Node.ID && (!live || sh.grantCurrent(t, &r.Dir, sl, g)) {
		sh.grant(t, sl, g, r.Follower)
		if live && r.wantsNeighbours(t, sl, g) {
			sh.grantNeighbours(t, r.Dir.Volume, sl, g, true)
		}
		pristine := g.Classes&(1<<sl.class) != 0 && sl.inBase && !sl.shadow
		if r.Want != wantName && !pristine && sl.entry.exists() && !sl.entry.isDir() {
			g.Attributes = part.Of(t.Node).volunteerAttributes(t, Ref{r.Dir.Volume, sl.entry.Inode}, r.Want)
		}
		if r.Scanning && !r.Follower && !live {
			sh.grantAll(t, r.Dir, g)
		}
	}
	return g, r.claim.release(t, nil)
}

// grant decides what goes with the answer to a lookup, and lists the asker as its holder.
func (sh *shard) grant(t *node.Task, sl *slot, g *grantNames, follower bool) {
	if !sh.spread && !foldsCase(t.Node, &sh.dir) {
		g.Classes = ^sh.stirred
		if c := sh.classes[sl.class]; c != nil && sh.worthGranting(t.Node, c) && (!follower || c.size <= smallClass) {
			c.line.Add(t.From)
			g.Classes |= 1 << sl.class
			g.Class, g.Differences = sl.class, sh.differencesIn(t.Node, sl.class)
		} else if c != nil && c.changing > 0 {
			sh.recallIdlePrefixes(t.Node)
		}
	}
	if g.Classes&(1<<sl.class) == 0 && sl.entry.exists() {
		sl.asked = min(sl.asked+1, oftenAsked)
		if sl.asked == oftenAsked || sl.entry.isDir() || sl.entry.Type == abi.S_IFLNK {
			sl.line.Add(t.From)
			g.Name = sl.name
		}
	}
	if g.Classes != 0 || g.Name != "" {
		sh.readers.Add(t.From)
	}
}

func (sh *shard) worthGranting(n *node.Node, c *class) bool {
	largest := largestClass
	if sh.dir.Volume.Kind == Live && n.Now()-c.changed >= calmDirectory {
		largest = largestHostClass
	}
	return c.changing == 0 && n.Now()-c.changed >= calmClass &&
		c.size <= largest && (c.size == 0 || sh.slots.byName.Len() <= largestScan && sh.dormant == 0)
}

func (sh *shard) differencesIn(n *node.Node, class uint8) map[string]Entry {
	if sh.classes[class].size == 0 {
		return nil
	}
	entries := map[string]Entry{}
	for sl := range sh.differences {
		if sl.class == class {
			entries[sl.name] = sl.entry
		}
	}
	n.Charge(16 * sh.slots.byName.Len())
	return entries
}

// grantNames answers a lookup. Entry alone is good for once, and is no grant.
type grantNames struct {
	Dir         node.Name
	Entry       Entry
	Name        string // if Entry is granted singly
	Classes     uint64
	Class       uint8 // the one among them that has Differences
	Differences map[string]Entry
	Attributes  *grantAttributes
	// Listed says for which mounts of a live folder the grants hold.
	Listed listedFor
	// VouchedUpTo does so for a single name of a sparse folder.
	VouchedUpTo uint32

	// These are for a scan, and for grantNeighbours.
	OtherClasses    []grantNames
	OtherAttributes []*grantAttributes
}
