package fs

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(ListLocks{}, []HeldLock(nil)) }

// A HeldLock is a line of /proc/locks.
type HeldLock struct {
	Device, Inode uint64
	Mode          uint32
	// PID is 0 for a record lock that belongs to an open file.
	PID         int32
	Type        int16 // abi.F_RDLCK or abi.F_WRLCK
	Whole       bool  // it is flock's
	First, Last int64
	// Lease says that it is one, and Breaking that its holder has been told to go down to Type.
	Lease, Breaking bool
}

// ListLocks answers with the HeldLocks that a kernel keeps.
type ListLocks struct{}

// Serve implements node.Request.
func (ListLocks) Serve(t *node.Task) (any, error) {
	tables := part.Of(t.Node).locks
	byNumber := func(a, b Ref) int {
		return cmp.Or(cmp.Compare(a.Volume.device(), b.Volume.device()), compareInodes(a.Inode, b.Inode), slices.Compare(a.Volume.Base[:], b.Volume.Base[:]))
	}
	var held []HeldLock
	for _, file := range slices.SortedFunc(maps.Keys(tables), byNumber) {
		device, number, mode := file.Volume.device(), file.number(), uint32(abi.S_IFREG)
		if in := part.Of(t.Node).inodes.Look(file.Inode); in != nil && file.Volume.writable() {
			device, number, mode = in.deviceIn(file.Volume), cmp.Or(in.Number, number), in.Mode
		}
		shown := cmp.Or(tables[file].outside, fileNumber{device, number, mode})
		for _, l := range tables[file].locks {
			held = append(held, HeldLock{
				Device: shown.device, Inode: shown.inode, Mode: shown.mode, PID: cmp.Or(l.Owner.PID, l.Taker), Type: l.Type, Whole: l.Whole, First: l.First, Last: l.Last,
			})
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(watchPart.Of(t.Node).watchers), compareInodes) {
		if w := signallingOf(t.Node, name); w != nil && w.lease.taker != 0 && w.lease.kind != abi.F_UNLCK {
			held = append(held, HeldLock{
				Device: w.file.Volume.device(), Inode: w.file.number(), Mode: abi.S_IFREG, PID: w.lease.taker, Type: int16(w.lease.target), Last: math.MaxInt64,
				Lease: true, Breaking: w.lease.target != w.lease.kind,
			})
		}
	}
	return held, nil
}
