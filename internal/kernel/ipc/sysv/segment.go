package sysv

import (
	"fmt"
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

func init() { codec.Register((*segment)(nil), punch{}) }

// largestSegment is the most that still fits the size of a file when it is rounded up to pages.
const largestSegment = math.MaxInt64 &^ (vm.PageSize - 1)

// A segment is shared memory. It is the File of a capability, to which each mapping holds a reference, and so does the
// segment itself until it is removed. So its pages are freed after both its removal and its last attachment.
type segment struct {
	caps.Inert
	header
	cap   caps.Cap
	pages vm.ObjectID
	bytes uint64
	path  string // for /proc/PID/maps

	creator, lastUser int32
	lastUse           int64 // by the kernels' clock
	atime, dtime      int64
	// reported is the sum of the reports of attachments, and counted is what the last census found (attach.go).
	reported int64
	counted  uint64
	tallies  []*tally // of the censuses that are under way
}

func newSegment(n *node.Node, c *create) (object, error) {
	if c.flags&abi.SHM_HUGETLB != 0 || c.flags&abi.SHM_NORESERVE == 0 && c.size > n.MostMapped() {
		return nil, abi.ENOMEM
	}
	s := &segment{
		pages: vm.NewObject(n, image.Hash{}, int64(vm.RoundUp(c.size))).ID(), bytes: c.size,
		path: fmt.Sprintf("/SYSV%08x (deleted)", uint32(c.key)), creator: c.pid,
	}
	ticket := caps.NewRoot(n, s, abi.O_RDWR, s.path)
	ticket.Redeem(n)
	s.cap = ticket.Cap
	return s, nil
}

func (s *segment) size() uint64 { return s.bytes }

func (s *segment) removed() bool { return s.perm.Mode&abi.SHM_DEST != 0 }

func (s *segment) describe(n *node.Node, into *Status) {
	into.Resident = vm.File(n, s.pages).Touched()
	into.Segment = abi.ShmidDS{
		Perm: s.perm, Segsz: s.bytes, Atime: s.atime, Dtime: s.dtime, Ctime: s.ctime,
		Cpid: s.creator, Lpid: s.lastUser, Nattch: s.counted,
	}
}

func (s *segment) remove(n *node.Node) {
	if !s.removed() {
		s.perm.Mode |= abi.SHM_DEST
		s.cap.Release(n)
	}
}

// Punch frees the pages from start to end of a segment, given the Right of a mapping of it. It may return ErrWait.
func Punch(t *node.Task, ask *node.Ask, right vm.Right, start, end uint64) error {
	_, err := caps.DoCap[any](t, ask, right.(attachment).cap, punch{start, end})
	return err
}

type punch struct{ start, end uint64 }

func (p punch) Apply(t *node.Task, d *caps.Description) (any, error) {
	s := d.File().(*segment)
	if end := min(p.end, vm.RoundUp(s.bytes)); p.start < end {
		return nil, vm.File(t.Node, s.pages).Zero(t, p.start, end)
	}
	return nil, nil
}

// Close implements caps.File.
func (s *segment) Close(t *node.Task, _ *caps.Call) error {
	unlist(t.Node, Segment, s)
	vm.File(t.Node, s.pages).Destroy()
	return nil
}
