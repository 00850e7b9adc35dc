package fs

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// What an Edit of a live folder's file needs first, and what it leaves for the host.

func init() { codec.Register(rewrite{}) }

// A liveUpdate is what an update of such a file remembers.
type liveUpdate struct {
	// before is a fetch or a flush that it needs, and after the flush that it ends with. It does not have the turn during either.
	before, after              node.Ask
	admitted, probed, reserved bool
	awaitedOutput              bool
	refusal                    error
	answer                     any
}

// mayReachHost reports whether an edit can leave something to flush.
func mayReachHost(e Edit) bool {
	switch e := e.(type) {
	case *write, Resize, *Allocate, PunchHole, SetMode, SetOwner, SetTimes, SetXattr, grantStores, rewrite:
		return true
	case share:
		return e.MayStore
	}
	return false
}

// needsBytes reports whether an edit of a file that is Unfetched must fetch it.
func (in *inode) needsBytes(e Edit) bool {
	switch e := e.(type) {
	case *write:
		return !e.Append || in.object != nil || in.live.fetching > 0 && !e.Series.Later
	case Resize:
		return e.Size > 0 || in.object != nil && !e.GrowOnly
	case *Allocate, PunchHole, share, grantStores:
		return true
	}
	return false
}

// refusalOnHost is the error that the host would give an edit.
func (in *inode) refusalOnHost(v *Volume, e Edit) error {
	var owns, writes bool
	_, isDating := e.(SetTimes)
	switch e := e.(type) {
	case SetMode:
		owns = true
	case SetTimes:
		owns, writes = !e.touches(), in.Foreign
	case SetXattr:
		writes = strings.HasPrefix(e.Name, userSpace) && !in.isFilledBy(v)
	case Resize:
		if writes = e.ByName; e.Reads {
			return in.permitOnHost(abi.R_OK | abi.W_OK)
		}
	}
	switch {
	case owns && in.ReadOnly:
		return abi.EROFS
	case owns && in.Foreign, (owns || isDating) && in.Denied&foldermsg.Immutable != 0:
		return abi.EPERM
	case writes:
		return in.permitOnHost(abi.W_OK)
	}
	return nil
}

// permitOnHost refuses an access that the host would. It refuses none outside live folders.
func (a *Attributes) permitOnHost(access uint32) error {
	switch denied := uint32(a.Denied) & access; {
	case denied&abi.W_OK != 0 && a.ReadOnly:
		return abi.EROFS
	case denied&abi.W_OK != 0 && a.Denied&foldermsg.Immutable != 0:
		return abi.EPERM
	case denied != 0:
		return abi.EACCES
	}
	return nil
}

// isUnreadable reports whether a file has been removed without ever being fetched. Only those who cannot read it have it open, so its bytes do not matter.
func (in *inode) isUnreadable() bool { return in.Unfetched && in.live.released && in.live.neverFetched }

// prerequisite returns what must be done before an update can have its turn, or nil.
func (in *inode) prerequisite(n *node.Node, r *update) node.Request {
	if in.isUnreadable() {
		in.setUnfetched(n, r.File.Inode, false)
		in.pages(n) // which are zeros
	}
	patches := in.patchesUnread(r.Edit)
	if in.Unfetched && in.needsBytes(r.Edit) && !patches {
		return &fetchBytes{File: r.File}
	}
	d := writerPart.Of(n).dirty[r.File.Inode]
	switch {
	case d == nil || !mayReachHost(r.Edit):
		return nil
	case d.volume.folder() != r.File.Volume.folder():
		d.endAppend()
	case len(d.next.tail) < leastAppend && d.next.patch == nil && (!patches || d.next.isClean()):
		return nil
	}
	return &flushFile{File: r.File.Inode}
}

// resume sees a prerequisite through. It returns ErrWait or nil.
func (u *liveUpdate) resume(t *node.Task) error {
	if u == nil || !u.before.Begun() {
		return nil
	}
	err := u.before.Do(t, t.Node.ID, nil)
	if err == node.ErrWait {
		return err
	}
	u.before, u.refusal = node.Ask{}, err
	return nil
}

// admit is for an update that has the turn. If it returns a request, the update must give the turn up, and have that served first.
func (r *update) admit(n *node.Node, in *inode) node.Request {
	if in.live == nil {
		return nil
	}
	u := allocate(&r.live)
	if u.refusal == abi.ESTALE && in.isUnreadable() {
		u.refusal = nil // it was removed during the fetch: see prerequisite
	}
	if u.admitted || u.refusal != nil {
		return nil
	}
	if u.refusal = in.refusalOnHost(&r.File.Volume, r.Edit); u.refusal != nil {
		return nil
	}
	if e, resizes := r.Edit.(Resize); resizes && e.ByName && in.isProgram() && in.live.kept && !u.probed {
		u.probed = true
		return &askNotRunning{File: r.File}
	}
	if e, chmods := r.Edit.(SetMode); chmods && foldermsg.Exposes(in.Mode, e.Mode) && !u.probed {
		u.probed = true
		return &askMode{File: r.File, Mode: e.Mode}
	}
	if e, allocates := r.Edit.(*Allocate); allocates && in.live.kept && !u.reserved && (e.KeepSize || e.End <= max(in.Size, e.Limit.Bytes())) {
		u.reserved = true
		return &reserveRoom{Room: askRoom{File: r.File, Offset: e.Start, Size: e.End - e.Start}}
	}
	first := in.prerequisite(n, r)
	u.admitted = first == nil
	return first
}

// applyLive applies the edit, and notes what it has changed.
func (r *update) applyLive(t *node.Task, in *inode) (answer any, err error) {
	if r.live.refusal != nil {
		return nil, r.live.refusal
	}
	v := &r.File.Volume
	in.live.excerpt = nil
	was := in.Attributes
	in.setOwner(v.shown(in.owner()))
	patches := in.patchesUnread(r.Edit)
	if patches {
		answer, err = in.patchUnread(t.Node, r.Edit)
	} else if w, appends := r.Edit.(*write); appends && in.Unfetched {
		answer, err = w.writeUnfetched(t.Node, in)
	} else {
		answer, err = r.Edit.apply(t, in)
	}
	if shown := v.shown(was.owner()); in.owner() == shown {
		in.setOwner(was.owner())
	} else {
		in.setOwner(v.stored(in.owner()))
	}
	if in.Shown && !was.Shown {
		t.Node.Tell(v.Anchor, noteMapped{r.File})
	}
	if err != nil || !mayReachHost(r.Edit) {
		return answer, err
	}
	if e, dates := r.Edit.(SetTimes); dates {
		in.noteFarTimes(e)
	}
	in.setUnfetched(t.Node, r.File.Inode, in.Unfetched && in.Size > 0)
	in.live.neverFetched = in.live.neverFetched && in.Unfetched
	if in.Mode&0o777 != was.Mode&0o777 {
		in.Denied, in.live.filler = v.deniedBy(in.Mode), v.fillerOf(in.Mode)
	}
	if in.directory != nil && in.Denied&^was.Denied&abi.X_OK != 0 {
		gatewayPart.Of(t.Node).shut(t.Node, r.File.Inode)
	}
	if x, sets := r.Edit.(SetXattr); sets && !isUserXattr(x.Xattr) && !x.Remove {
		t.Node.Tell(v.Anchor, noteXattr{r.File, x.Name})
	} else if _, gives := r.Edit.(SetOwner); gives && v.Privileged && in.owner() != was.owner() {
		t.Node.Tell(v.Anchor, noteOwner{v.Mount})
	}
	if in.live.kept {
		in.noteWriting(t.Node, r.File, r.Edit)
		changed := in.dirtOf(r.Edit, &was)
		if patches {
			changed = in.patchOf(r.Edit, changed)
		}
		if !changed.isClean() {
			w, writes := r.Edit.(*write)
			var chunk caps.Series
			if writes && w.Append {
				chunk = w.Series
			}
			markDirty(t.Node, r.File, changed, chunk)
		}
	}
	return answer, nil
}

// noteFarTimes keeps all of a time that does not fit in nanoseconds, since the host may be able to.
func (in *inode) noteFarTimes(e SetTimes) {
	if e.Atime.Nsec != abi.UTIME_OMIT {
		_, in.Far.Atime = abi.SplitTime(e.Atime)
	}
	if e.Mtime.Nsec != abi.UTIME_OMIT {
		_, in.Far.Mtime = abi.SplitTime(e.Mtime)
	}
}

// deniedBy returns the accesses that the host refuses the owner of a file with a mode.
func (v *Volume) deniedBy(mode uint32) uint8 {
	if v.Privileged {
		return 0
	}
	return uint8(^mode >> 6 & 7)
}

// writeUnfetched is apply for a file whose bytes the chip does not have. So a line for a long log does not cost the whole log.
func (e *write) writeUnfetched(n *node.Node, in *inode) (any, error) {
	if e.Append {
		e.Offset = in.Size
	}
	size := allowed(len(e.Data), e.Offset, e.Limit)
	if size == 0 {
		return nil, caps.ErrOverLimit
	} else if e.Offset+int64(size) > MaxSize {
		return nil, abi.EFBIG
	}
	in.Size = max(in.Size, e.Offset+int64(size))
	in.written(n, e.By)
	return e.Offset, nil
}

// dirtOf says what an edit that has succeeded has changed.
func (in *inode) dirtOf(e Edit, was *Attributes) (d dirt) {
	switch e := e.(type) {
	case *write:
		data := e.Data[:allowed(len(e.Data), e.Offset, e.Limit)]
		if in.Unfetched {
			d.tail, d.tailAt = data, e.Offset
		} else {
			d.extents, d.overwrites = []extent{{e.Offset, e.Offset + int64(len(data))}}, !e.Append
		}
	case Resize:
		if in.Size < was.Size || !e.GrowOnly && in.Size == 0 {
			d.cuts, d.cut = true, in.Size
		}
		d.grows = in.Size > was.Size
	case *Allocate:
		d.grows = in.Size > was.Size
	case PunchHole:
		if e.Start < in.Size {
			d.extents, d.overwrites = []extent{{e.Start, min(e.End, in.Size)}}, true
		}
	case SetMode:
		d.sets = foldermsg.SetsMode
	case SetTimes:
		if e.Atime.Nsec != abi.UTIME_OMIT {
			d.sets |= foldermsg.SetsAtime
		}
		if e.Mtime.Nsec != abi.UTIME_OMIT {
			d.sets |= foldermsg.SetsMtime
		}
	case SetXattr:
		if strings.HasPrefix(e.Name, userSpace) {
			d.sets, d.xattrs = foldermsg.SetsXattrs, []string{e.Name}
		}
	case share, grantStores:
		d.mayStore = true
	case rewrite:
		if d.sets = foldermsg.SetsMode | foldermsg.SetsMtime; in.userXattrs() != "" {
			d.sets |= foldermsg.SetsXattrs
			for name := range in.userXattrs().All() {
				d.xattrs = append(d.xattrs, name)
			}
		}
		if in.Mode&abi.S_IFMT == abi.S_IFREG && !in.Unfetched {
			d.cuts, d.extents, d.overwrites, d.grows = true, []extent{{0, in.Size}}, true, true
		}
	}
	if in.Mode != was.Mode {
		d.sets |= foldermsg.SetsMode
	}
	if in.Mtime != was.Mtime && !d.cuts && !d.grows && !d.mayStore && len(d.extents)+len(d.tail) == 0 { // no change of bytes carries the time
		d.sets |= foldermsg.SetsMtime
	}
	return d
}

// flushesAtOnce reports whether the update must end with a flush. Otherwise one follows when the file is closed.
//
// Invariant: a mode is in the journal when the call that has set it returns. A round has its attributes last, so bytes that were
// written later would otherwise reach the host under the old mode.
func (r *update) flushesAtOnce(n *node.Node, in *inode) bool {
	if in.live == nil {
		return false
	}
	d := writerPart.Of(n).dirty[r.File.Inode]
	if d == nil {
		return false
	}
	switch e := r.Edit.(type) {
	case rewrite:
		return true
	case Resize:
		return e.ByName && !e.Opens
	case SetMode, SetOwner, SetTimes, SetXattr:
		return d.next.sets&foldermsg.SetsMode != 0 || part.Of(n).accesses[r.File.Inode].Count[writing] == 0
	}
	return false
}

// rewrite is the Edit that has all of a file sent to the host: after a conflict, or when O_TMPFILE has made it and it gets its first name.
type rewrite struct{}

func (rewrite) apply(_ *node.Task, in *inode) (any, error) {
	if !in.live.kept { // the gateway's record is new
		in.live.flushes = 0
	}
	in.live.kept = !in.live.released
	return nil, nil
}

// userSpace begins the names of the extended attributes that pass between the host and the chip.
const userSpace = "user."

func isUserXattr(x Xattr) bool { return strings.HasPrefix(x.Name, userSpace) }

func (in *inode) userXattrs() image.Xattrs {
	if !in.Extended {
		return ""
	}
	return packXattrs(slices.DeleteFunc(slices.Clone(in.xattrs.list), func(x Xattr) bool { return !isUserXattr(x) }))
}

// An extent is the bytes from start up to end.
type extent struct{ start, end int64 }

// dirt is how a file differs from what the host has been sent. The host is brought up to date by the cut, then the extents or
// the tail, then the size, and then the attributes.
type dirt struct {
	// cuts says that the file has been as short as cut.
	cuts bool
	cut  int64
	// extents are in order, and apart. overwrites says that they are not all from appends.
	extents    []extent
	overwrites bool
	// seams are some offsets, in order, at which one append has ended and another begun.
	seams []int64
	// resumed are the offsets at which a long append has gone on, after a round was let have its beginning.
	resumed []int64
	// tail is what has been appended, at tailAt, to a file that is Unfetched.
	tail   []byte
	tailAt int64
	// patch is a change in place of such a file. It is flushed by itself.
	patch *foldermsg.Change
	// grows says that it has been made longer other than by a write.
	grows bool
	sets  foldermsg.Attributes
	// xattrs names those that have been set or removed, in order.
	xattrs []string
	// mayStore says that a mapping could change it, and stored that one has.
	mayStore, stored bool
}

func (d *dirt) isClean() bool {
	return d.patch == nil && !d.cuts && len(d.extents)+len(d.tail) == 0 && !d.grows && d.sets == 0 && !d.mayStore && !d.stored
}

// add takes in what has happened afterwards.
func (d *dirt) add(later dirt) {
	if later.cuts {
		if !d.cuts || later.cut < d.cut {
			d.cuts, d.cut = true, later.cut
		} else {
			d.grows = d.grows || later.cut > d.cut
		}
		d.tail = nil
		d.extents = slices.DeleteFunc(d.extents, func(e extent) bool { return e.start >= later.cut })
		if last := len(d.extents) - 1; last >= 0 {
			d.extents[last].end, d.overwrites = min(d.extents[last].end, later.cut), true
		}
	}
	if later.cuts || later.overwrites {
		d.seams = nil
	} else if len(later.extents) > 0 && len(d.extents) > 0 {
		d.addSeam(later.extents[0].start)
	}
	for _, e := range later.extents {
		d.addExtent(e)
	}
	if len(d.tail) == 0 {
		d.tailAt = later.tailAt
	}
	d.tail, d.patch = append(d.tail, later.tail...), cmp.Or(later.patch, d.patch)
	d.resumed = append(d.resumed, later.resumed...)
	d.grows, d.sets = d.grows || later.grows, d.sets|later.sets
	if later.xattrs != nil {
		d.xattrs = slices.Compact(slices.Sorted(slices.Values(append(d.xattrs, later.xattrs...))))
	}
	d.overwrites = d.overwrites || later.overwrites || d.grows
	d.mayStore, d.stored = d.mayStore || later.mayStore, d.stored || later.stored
}

// leastAppend is how many bytes of appends are worth a Change of their own.
const leastAppend = foldermsg.MostData / 2

func (d *dirt) addSeam(at int64) {
	last := d.extents[0].start
	if len(d.seams) > 0 {
		last = d.seams[len(d.seams)-1]
	}
	if at-last >= leastAppend {
		d.seams = append(d.seams, at)
	}
}

// endOfAppend is where the Append that begins an extent ends.
func (d *dirt) endOfAppend(e extent) int64 {
	if next, _ := slices.BinarySearch(d.seams, e.start+1); next < len(d.seams) {
		e.end = min(e.end, d.seams[next])
	}
	return min(e.end, e.start+leastAppend+foldermsg.MostAppended)
}

// appendedAt is where what has only appends begins.
func (d *dirt) appendedAt() int64 {
	if len(d.extents) > 0 {
		return d.extents[0].start
	}
	return d.tailAt
}

// appended is the size of what has only appends.
func (d *dirt) appended() int64 {
	if len(d.extents) > 0 {
		return d.extents[0].end - d.extents[0].start
	}
	return int64(len(d.tail))
}

func (d *dirt) addExtent(e extent) {
	first, _ := slices.BinarySearchFunc(d.extents, e.start, func(old extent, start int64) int { return cmp.Compare(old.end, start) })
	last := first
	for ; last < len(d.extents) && d.extents[last].start <= e.end; last++ {
		e = extent{min(e.start, d.extents[last].start), max(e.end, d.extents[last].end)}
	}
	d.extents = slices.Replace(d.extents, first, last, e)
}
