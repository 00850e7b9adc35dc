package fs

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"unsafe"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*listing)(nil), (*List)(nil), Unlist{}) }

// listing is an open directory.
type listing struct {
	handle
	context Context
	// ahead is what follows the position from, as it was a moment ago. Between calls it is kept only if it is paid for.
	ahead page
	from  uint64
	bill  caps.Bill
	// The last List began at the offset began, and is undone by undo.
	began int64
	undo  Unlist
}

func (l *listing) Size(*node.Task, *caps.Call) (int64, error) { return 0, nil }

// Directory implements caps.Directory.
func (l *listing) Directory() {}

func (l *listing) Read(*node.Task, *caps.Call, int) ([]byte, error) { return nil, abi.EISDIR }

// List is the Operation of getdents64. Its answer is at most Size bytes of records, a []byte.
type List struct {
	Size int
	// Hold has an answer with any record come with a hold, which the caller must end with caps.Release.
	Hold bool

	query            Query
	trusted, waiting bool
}

// Apply implements caps.Operation.
func (op *List) Apply(t *node.Task, d *caps.Description) (any, error) {
	l, ok := d.File().(*listing)
	switch {
	case ok && !d.Cap.Rights.Has(caps.MayRead):
		return nil, abi.EBADF
	case !ok:
		return nil, abi.ENOTDIR
	}
	if !op.trusted {
		if err := awaitTrust(t, &l.opened.Volume); err != nil {
			return nil, err
		}
		op.trusted = true
	}
	if err := d.Position.Lock(t); err != nil {
		return nil, err
	}
	after := uint64(d.Offset)
	fetches := after == 0 || after != l.from || len(l.ahead.Names) == 0 && l.ahead.More || op.waiting
	if fetches {
		ahead, err := op.next(t, l, after)
		if op.waiting = err == node.ErrWait; op.waiting {
			return nil, err
		} else if err != nil {
			d.Position.Unlock(t)
			return nil, err
		}
		l.ahead, l.from = ahead, after
	}
	defer d.Position.Unlock(t)
	records := l.take(op.Size)
	if fetches || len(l.ahead.Names) == 0 {
		defer l.payForAhead(t.Node)
	}
	if d.Offset = int64(l.from); records == nil && len(l.ahead.Names) > 0 {
		return nil, abi.EINVAL
	} else if records != nil {
		if l.began, l.undo = int64(after), Undo(records); op.Hold {
			d.Hold(t.Node)
		}
	}
	return records, nil
}

// payForAhead drops the names if there is no room for them. They are then fetched again, from the position.
func (l *listing) payForAhead(n *node.Node) {
	names, bytes := append([]Listed(nil), l.ahead.Names...), 0 // or those that have been taken would stay too
	for i := range names {
		names[i].Entry.Target = ""
		bytes += int(unsafe.Sizeof(names[i])) + len(names[i].Name)
	}
	l.bill.Refund(n)
	if l.ahead.Names = names; !l.bill.Cover(n, bytes) {
		l.ahead = page{More: true}
	}
}

// Unlist is the Operation that undoes a List whose records could not be stored, unless a later call has moved the offset.
type Unlist struct {
	first uint64 // the position of the first record
	size  int
}

// Undo returns the Unlist for the answer of a List.
func Undo(records []byte) Unlist {
	return Unlist{binary.LittleEndian.Uint64(records[8:]), len(records)}
}

// Apply implements caps.Operation.
func (op Unlist) Apply(t *node.Task, d *caps.Description) (any, error) {
	if err := d.Position.Lock(t); err != nil {
		return nil, err
	}
	if l := d.File().(*listing); l.undo == op && d.Offset == int64(l.from) {
		d.Offset = l.began
	}
	d.Position.Unlock(t)
	return nil, nil
}

// take lays out as many names as fit.
func (l *listing) take(size int) (records []byte) {
	for len(l.ahead.Names) > 0 && len(records)+abi.DirentSize(l.ahead.Names[0].Name) <= size {
		next := l.ahead.Names[0]
		number := cmp.Or(next.Number, Ref{l.opened.Volume, next.Entry.Inode}.number())
		records = abi.AppendDirent(records, number, next.Position, next.Entry.Type, next.Name)
		l.ahead.Names, l.from = l.ahead.Names[1:], next.Position
	}
	return records
}

func (op *List) next(t *node.Task, l *listing, after uint64) (p page, err error) {
	n, s, dir := t.Node, part.Of(t.Node), l.opened.Ref
	switch {
	case !op.waiting && dir.Volume.checkIndex(n) != nil:
		err = abi.EIO
	case dir.Volume.writable():
		p, err = s.listWritable(t, &op.query.Round, dir, after)
	case dir.Volume.computed():
		op.query.Job, op.query.PIDs = l.context.Job, l.context.pidsOf(dir.Volume)
		p.Names, err = providers[dir.Volume.Kind].List(t, &op.query, dir.Inode.Serial)
		p.Names = placeComputed(p.Names, after)
	case !dir.isMadeUp():
		p.addTree(s.tree(n, dir.Volume), dir, after, func(name string, e Entry) Entry {
			if _, hidden := s.mounted(n, &l.context, dir, name); hidden {
				return Entry{}
			}
			return e
		})
	}
	if err != nil {
		return page{}, err
	}
	if !dir.Volume.writable() && !p.More {
		p.Names = append(p.Names, s.listMounts(n, &l.context, dir, after)...)
	}
	p.Names = slices.Insert(p.Names, 0, s.listDots(n, dir, p.Names, after)...)
	return p, nil
}

// placeComputed gives the names of a computed directory their positions, and returns those that follow one. Names that come and go
// are numbers, such as of processes and descriptors. Each has a position of its own, so a listing can go on whatever has changed.
// A Provider may put one of those among the others, which come first, by giving it any Position.
func placeComputed(names []Listed, after uint64) []Listed {
	const firstNumbered = 1 << 24
	others := uint64(0)
	for i := range names {
		if number, err := strconv.ParseUint(names[i].Name, 10, 31); err == nil && names[i].Position == 0 {
			names[i].Position = firstNumbered + number
		} else {
			names[i].Position, others = firstChild+others, others+1
		}
	}
	names = slices.DeleteFunc(names, func(l Listed) bool { return l.Position <= after })
	slices.SortFunc(names, func(a, b Listed) int { return cmp.Compare(a.Position, b.Position) })
	return names
}

func (s *state) listMounts(n *node.Node, c *Context, dir Ref, after uint64) (names []Listed) {
	for i, name := range mountNames {
		if root, ok := s.mounted(n, c, dir, name); ok && firstAdded+uint64(i) > after {
			names = append(names, Listed{Position: firstAdded + uint64(i), Name: name, Entry: Entry{Inode: root.Inode, Type: abi.S_IFDIR}})
		}
	}
	return names
}

// listDots returns those of "." and ".." that belong before names.
func (s *state) listDots(n *node.Node, dir Ref, names []Listed, after uint64) (dots []Listed) {
	if len(names) > 0 && names[0].Position == dotPosition {
		return nil
	}
	if after < dotPosition {
		dots = append(dots, Listed{Position: dotPosition, Name: ".", Entry: Entry{Inode: dir.Inode, Type: abi.S_IFDIR}})
	}
	if after < parentPosition && (len(names) == 0 || names[0].Position != parentPosition) {
		up, _ := s.knownParent(n, nil, dir)
		dots = append(dots, Listed{Position: parentPosition, Name: "..", Entry: Entry{Inode: up.Inode, Type: abi.S_IFDIR}})
	}
	return dots
}
