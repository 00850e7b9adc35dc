package fs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*inotify)(nil), (*AddWatch)(nil), RemoveWatch{}, volumeUnmounted{})
}

// Linux's limits, by default.
const (
	MostQueuedEvents = 16384
	MostWatches      = mostWatched
)

const inotifyHeaderSize = 16

// inotify is an instance of it.
type inotify struct {
	caps.Notifier
	AnonymousInode
	name    node.Name
	watches map[Ref]*inotifyWatch
	bill    caps.Bill     // for the most watches that it has had
	files   map[int32]Ref // by the number of the watch
	last    int32

	queue      [][]byte // each a struct inotify_event
	unread     int
	overflowed bool // the queue has the event that says so
	arrivals   uint64
	onsets     caps.OnsetLog
	readers    node.Queue
}

type inotifyWatch struct {
	number int32
	mask   uint32
	isDir  bool
}

// NewInotify makes an instance on n.
func NewInotify(n *node.Node, flags uint32) caps.Ticket {
	in := &inotify{name: n.NewName(), watches: map[Ref]*inotifyWatch{}, files: map[int32]Ref{}}
	watchPart.Of(n).watchers[in.name] = in
	return caps.NewRoot(n, in, flags&abi.O_NONBLOCK|abi.O_RDONLY, "anon_inode:inotify")
}

func (in *inotify) take(t *node.Task, _ *node.Round, e event) {
	e.File = e.File.key()
	w := in.watches[e.File]
	if w == nil || e.Unlinked && w.mask&abi.IN_EXCL_UNLINK != 0 {
		return
	}
	wanted := w.mask&e.Mask&abi.IN_ALL_EVENTS != 0
	if wanted {
		in.put(t.Node, w.number, e)
	}
	if wanted && w.mask&abi.IN_ONESHOT != 0 || e.Mask == abi.IN_DELETE_SELF {
		in.remove(t.Node, e.File)
	}
}

func (in *inotify) remove(n *node.Node, file Ref) {
	number := in.watches[file].number
	delete(in.watches, file)
	delete(in.files, number)
	withdraw(n, in.name, file)
	in.put(n, number, event{Mask: abi.IN_IGNORED})
}

// endWatches is for a file system that is no longer mounted or used anywhere. It returns nil or ErrWait.
func endWatches(t *node.Task, round *node.Round, v Volume) error {
	if round.Len() == 0 && watchPart.Of(t.Node).volumes[v.key()] == 0 {
		return nil
	}
	return round.AskAll(t, t.Node.Everyone(), volumeUnmounted{v.key()})
}

type volumeUnmounted struct{ Volume Volume }

func (r volumeUnmounted) Serve(t *node.Task) (any, error) {
	watchers := watchPart.Of(t.Node).watchers
	for _, name := range slices.SortedFunc(maps.Keys(watchers), func(a, b node.Name) int { return cmp.Compare(a.Serial, b.Serial) }) {
		if in, ok := watchers[name].(*inotify); ok {
			in.unmount(t.Node, r.Volume)
		}
	}
	return nil, nil
}

func (in *inotify) unmount(n *node.Node, v Volume) {
	for _, number := range slices.Sorted(maps.Keys(in.files)) {
		if file := in.files[number]; file.Volume == v {
			in.put(n, number, event{Mask: abi.IN_UNMOUNT | abi.IN_ISDIR*uint32(count(in.watches[file].isDir))})
			in.remove(n, file)
		}
	}
}

func encodeEvent(number int32, e event) []byte {
	size := 0
	if e.Name != "" {
		size = (len(e.Name)/inotifyHeaderSize + 1) * inotifyHeaderSize
	}
	record := make([]byte, inotifyHeaderSize+size)
	for i, word := range []uint32{uint32(number), e.Mask, e.Cookie, uint32(size)} {
		binary.LittleEndian.PutUint32(record[4*i:], word)
	}
	copy(record[inotifyHeaderSize:], e.Name)
	return record
}

var overflowEvent = encodeEvent(-1, event{Mask: abi.IN_Q_OVERFLOW})

// isRepeat compares two events as Linux does, which leaves out their cookies.
func isRepeat(a, b []byte) bool {
	const cookie, afterCookie = 8, 12
	return bytes.Equal(a[:cookie], b[:cookie]) && bytes.Equal(a[afterCookie:], b[afterCookie:])
}

// put merges an event with the last, if the two are the same.
func (in *inotify) put(n *node.Node, number int32, e event) {
	switch record := encodeEvent(number, e); {
	case len(in.queue) > 0 && isRepeat(record, in.queue[len(in.queue)-1]):
		return
	case len(in.queue) < MostQueuedEvents && caps.Reserve(n, len(record)):
		in.queue = append(in.queue, record)
	case in.overflowed:
		return
	default:
		in.queue, in.overflowed = append(in.queue, slices.Clone(overflowEvent)), true
	}
	in.unread += len(in.queue[len(in.queue)-1])
	in.arrivals++
	in.onsets.Note(n, abi.POLLIN)
	in.readers.WakeAll()
}

// takeAll removes the events that fit in so many bytes.
func (in *inotify) takeAll(n *node.Node, size int) (records []byte) {
	for ; len(in.queue) > 0 && len(records)+len(in.queue[0]) <= size; in.queue = in.queue[1:] {
		if bytes.Equal(in.queue[0], overflowEvent) {
			in.overflowed = false
		} else {
			caps.Unreserve(n, len(in.queue[0]))
		}
		records = append(records, in.queue[0]...)
	}
	in.unread -= len(records)
	return records
}

func (in *inotify) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	switch {
	case len(in.queue) == 0 && c.Nonblocking():
		return nil, abi.EAGAIN
	case len(in.queue) == 0:
		return nil, in.readers.WaitInterruptibly(t)
	case len(in.queue[0]) > size:
		return nil, abi.EINVAL
	case c.Faults: // Linux loses one event to a bad buffer, and not all
		size = len(in.queue[0])
	}
	return in.takeAll(t.Node, size), nil
}

func (in *inotify) Unread() (int, error) { return in.unread, nil }

func (in *inotify) Poll(t *node.Task) caps.Readiness {
	_ = in.readers.Wait(t)
	return caps.Readiness{Events: abi.POLLIN * uint32(count(in.unread > 0)), Arrivals: in.arrivals, Onsets: in.onsets.Tell()}
}

func (in *inotify) Close(t *node.Task, _ *caps.Call) error {
	in.takeAll(t.Node, in.unread)
	in.bill.Refund(t.Node)
	delete(watchPart.Of(t.Node).watchers, in.name)
	var files []Ref
	for _, number := range slices.Sorted(maps.Keys(in.files)) {
		files = append(files, in.files[number])
	}
	if len(files) > 0 {
		withdraw(t.Node, in.name, files...)
	}
	return nil
}

// Watchable walks to the file that a watch is to be on.
func (p *Path) Watchable(t *node.Task, onlyDirectory bool) (Node, error) {
	switch err := p.find(t, wantName); {
	case err != nil:
		return Node{}, err
	case onlyDirectory && p.found.Type != abi.S_IFDIR:
		return Node{}, abi.ENOTDIR
	case p.found.Type == foreign:
		return Node{}, abi.EINVAL
	}
	if p.found.Type == abi.S_IFDIR && p.found.Volume.Kind == Live { // its server watches it once it has been listed
		if err := p.ask.Do(t, p.found.Inode.Home, &listShard{Dir: p.found.Ref, After: math.MaxInt64}); err == node.ErrWait {
			return Node{}, err
		}
	}
	return p.found, p.require(t, abi.R_OK, wantAttributes)
}

// AddWatch is the Operation of inotify_add_watch. Its answer is the watch's number, an int32.
type AddWatch struct {
	File Node
	Mask uint32

	number int32
	round  node.Round
	gone   Report
}

// Apply implements caps.Operation.
func (op *AddWatch) Apply(t *node.Task, d *caps.Description) (any, error) {
	in, ok := d.File().(*inotify)
	if !ok {
		return nil, abi.EINVAL
	}
	if op.number == 0 {
		if err := op.add(t, in); err != nil {
			return nil, err
		}
		op.gone.toFile(Subject{file: op.File}, abi.IN_DELETE_SELF) // it may have been removed before all knew of the watch
	}
	if err := op.round.Wait(); err != nil {
		return nil, err
	}
	return op.number, op.gone.Step(t)
}

func (op *AddWatch) add(t *node.Task, in *inotify) error {
	file := op.File.key()
	w := in.watches[file]
	switch {
	case w != nil && op.Mask&abi.IN_MASK_CREATE != 0:
		return abi.EEXIST
	case w == nil && (!roomForWatch(t.Node) || in.last == math.MaxInt32),
		w == nil && !in.bill.Cover(t.Node, (len(in.watches)+1)*watchCost):
		return abi.ENOSPC
	case w == nil:
		in.last++
		w = &inotifyWatch{number: in.last, isDir: op.File.Type == abi.S_IFDIR}
		in.watches[file], in.files[w.number] = w, file
	case op.Mask&abi.IN_MASK_ADD == 0:
		w.mask = 0
	}
	w.mask |= op.Mask & (abi.IN_ALL_EVENTS | abi.IN_ONESHOT | abi.IN_EXCL_UNLINK)
	op.number = w.number
	announce(t, &op.round, in.name, file, w.mask&abi.IN_ALL_EVENTS|abi.IN_DELETE_SELF)
	return nil
}

// RemoveWatch is the Operation of inotify_rm_watch.
type RemoveWatch struct{ Number int32 }

// Apply implements caps.Operation.
func (op RemoveWatch) Apply(t *node.Task, d *caps.Description) (any, error) {
	if in, ok := d.File().(*inotify); ok {
		if file, watched := in.files[op.Number]; watched {
			in.remove(t.Node, file)
			return nil, nil
		}
	}
	return nil, abi.EINVAL
}

func (in *inotify) Facts(*node.Node) string {
	var lines strings.Builder
	for _, number := range slices.Sorted(maps.Keys(in.files)) {
		file := in.files[number]
		fmt.Fprintf(&lines, "inotify wd:%x ino:%x sdev:%x mask:%x ignored_mask:0\n", number, file.number(), file.Volume.device(), in.watches[file].mask)
	}
	return lines.String()
}
