package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A name keeps its position in a listing for as long as it exists, and the offset of an open directory
// is the position that was last returned. So a name that is there throughout is listed exactly once,
// whatever else changes, and nobody keeps a snapshot.

func init() { codec.Register((*listShard)(nil), page{}) }

// Listed is a name in a listing.
type Listed struct {
	Position uint64
	Name     string
	Entry    Entry
	// Number, unless it is 0, is its st_ino.
	Number uint64
}

const (
	dotPosition    = 1
	parentPosition = 2
	firstChild     = 3
	// pageNames is how many names one shard lists at a time.
	pageNames = 512
)

// A page is the names that follow some position.
type page struct {
	Names []Listed
	More  bool
}

// add reports whether there was room.
func (p *page) add(position uint64, name string, e Entry) bool {
	if p.More = len(p.Names) == pageNames; !p.More && e.exists() {
		p.Names = append(p.Names, Listed{Position: position, Name: name, Entry: e})
	}
	return !p.More
}

// addTree adds the children of a directory of an immutable tree, each as it is seen through view.
func (p *page) addTree(tree *image.Tree, dir Ref, after uint64, view func(name string, e Entry) Entry) {
	first, count := tree.Children(dir.node())
	for position := max(after+1, firstChild); position-firstChild < uint64(count); position++ {
		at := first + image.Node(position-firstChild)
		if !p.add(position, tree.Name(at), view(tree.Name(at), baseEntry(dir.Volume, tree, at))) {
			return
		}
	}
}

// listShard asks a shard for a page.
type listShard struct {
	Dir    Ref
	After  uint64
	Spread bool // as far as the asker knows

	begun   bool
	inDoubt []string
	claim   claim
	loans   reclaim
	names   listWait
}

// outwait lets the changes end that were under way when the request came. Later ones are not waited for.
func (r *listShard) outwait(t *node.Task) error {
	if sh := part.Of(t.Node).shards.Look(r.Dir.Inode); sh != nil && !r.begun && !r.Dir.Volume.Offline {
		r.inDoubt = sh.inDoubt()
	}
	r.begun = true
	for ; len(r.inDoubt) > 0; r.inDoubt = r.inDoubt[1:] {
		if err := r.claim.release(t, r.claim.lock(t, place{Dir: r.Dir, Name: r.inDoubt[0]})); err == node.ErrWait {
			return err
		}
	}
	return nil
}

func (r *listShard) Serve(t *node.Task) (any, error) {
	n, s := t.Node, part.Of(t.Node)
	if err := r.outwait(t); err != nil {
		return nil, err
	}
	asked := r.names.lister
	if err := r.names.step(t, r.Dir, false); err == abi.EACCES && asked != nil && asked.bare != nil {
		return asked.barePage(n, r.After), nil
	} else if err != nil {
		return nil, err
	}
	sh, err := s.shard(n, r.Dir)
	if err != nil {
		return nil, err
	}
	if sh.spread && !r.Spread {
		return nil, errSpread
	}
	if err := r.loans.step(t, sh); err != nil {
		return nil, err
	}
	var p page
	view := func(name string, e Entry) Entry {
		if sl := sh.slots.byName.Look(name); sl != nil {
			return sl.entry
		} else if !sh.hasShare(n, name) {
			return Entry{}
		}
		return e
	}
	if r.After < dotPosition && r.Dir.Volume.Kind == Live {
		p.add(dotPosition, ".", Entry{Inode: r.Dir.Inode, Type: abi.S_IFDIR})
	}
	if r.After < parentPosition {
		p.add(parentPosition, "..", view("..", s.lookupBase(n, r.Dir, "..")))
	}
	if r.Dir.inBase() {
		p.addTree(s.tree(n, r.Dir.Volume), r.Dir, r.After, view)
	}
	for sl := range sh.slots.added.after(r.After) {
		if !p.add(sl.position, sl.name, sl.entry) {
			break
		} else if d := sl.dormant; d != nil {
			g := gatewayPart.Of(n)
			p.Names[len(p.Names)-1].Number = g.numberFor(g.folder(r.Dir.Volume.Number), d.stat.ID, d.stat.Device)
		}
	}
	if r.Dir.Volume.Kind == Live {
		gatewayPart.Of(n).addNumbers(p.Names)
		gatewayPart.Of(n).listAhead(n, r.Dir, r.After)
	}
	n.Charge(64 * len(p.Names))
	return p, nil
}

// listWritable returns the next page of a writable directory, with ".." unless it is one of the tops.
// It leaves round ready for the next.
func (s *state) listWritable(t *node.Task, round *node.Round, dir Ref, after uint64) (page, error) {
	if round.Len() == 0 {
		spread := s.isSpread(t.Node, dir)
		for _, home := range shardHomes(t.Node, dir, spread) {
			round.Ask(t, home, &listShard{Dir: dir, After: after, Spread: spread})
		}
	}
	if err := round.Wait(); err != nil {
		return page{}, err
	}
	merged, err := merge(round)
	if *round = (node.Round{}); err == errSpread {
		s.noteSpread(dir)
		return s.listWritable(t, round, dir, after)
	}
	return merged, err
}

// merge joins the shards' pages, up to where the first of them was cut short.
func merge(round *node.Round) (merged page, err error) {
	end := ^uint64(0)
	for i := range round.Len() {
		answer, err := round.Answer(i)
		if err != nil {
			return page{}, err
		}
		p := answer.(page)
		if merged.Names = append(merged.Names, p.Names...); p.More {
			merged.More, end = true, min(end, p.Names[len(p.Names)-1].Position)
		}
	}
	merged.Names = slices.DeleteFunc(merged.Names, func(l Listed) bool { return l.Position > end })
	slices.SortFunc(merged.Names, func(a, b Listed) int { return cmp.Compare(a.Position, b.Position) })
	return merged, nil
}
