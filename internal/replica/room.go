package replica

import (
	"slices"

	"rookery/internal/machine"
)

// A machine's files are in its checkpoints, on every seat's disk, and the host's disk may well be smaller than its memory.
// So a leader claims room for what its files may still take, and while the claims of a host do not fit, its windows
// tell the machine to let them grow no more. That is an input like any other, so a replay refuses the same writes.
//
// A checkpoint that would not fit is put off, whatever has made it large. That costs a longer replay, and no work,
// until the log is about to fill the disk instead. Then the machine is told to get smaller.

// Room is the free space of a host's disk, and the claims on it.
type Room interface {
	Free() int64
	// Claim replaces what this instance has claimed for a kernel, and returns the sum over the host.
	Claim(kernel int, c Claim) (all Claim)
}

// A Claim is for bytes that are yet to be written.
type Claim struct {
	// Provisional is the part that a checkpoint may show to be needless, since it compresses files and drops garbage.
	Bytes, Provisional int64
}

const (
	// At least one part in unclaimedPart of the free space is for logs, and another for the kernels whose files are too few to claim for.
	unclaimedPart = 8
	// roomFresh is how long a reading serves, while the need is much the same. An idle kernel with a claim reads every roomWatch.
	roomFresh, roomWatch = 100 * millisecond, 2 * second
	// Writes wait for roomGrace before they are refused, so that idle kernels can drop what they need not keep. For provisional
	// claims they wait up to roomPatience.
	roomGrace, roomPatience = roomWatch + second/2, 60 * second
)

// room is what a leader knows of that.
type room struct {
	n      *Node
	host   Room // or nil
	kernel int
	seats  int64

	// At readAt the kernel had this need, and had claimed it unless it was slight. The host had free and all.
	readAt, free int64
	need, all    Claim
	claimed      bool
	shortSince   int64 // or zero
	// told is what the last window said.
	told machine.Disk
}

func newRoom(g *group) room {
	return room{n: g.n, host: g.n.cfg.Room, kernel: g.kernel, seats: int64(len(g.seats))}
}

// update takes what each seat may yet have to write, though the files grew no more.
func (r *room) update(each Claim) {
	need := Claim{each.Bytes * r.seats, each.Provisional * r.seats}
	if r.host != nil && r.stale(need) {
		r.read(need)
	}
	if r.claimed {
		r.n.reached(r.readAt + roomWatch) // so that the Node steps then
	}
}

func (r *room) stale(need Claim) bool {
	const slightPart = 32
	fresh := roomFresh
	if r.short() {
		fresh = millisecond // a file that has just been removed, on any kernel, must make room
	}
	change := max(need.Bytes-r.need.Bytes, r.need.Bytes-need.Bytes)
	return r.n.now >= r.readAt+fresh && (need.Bytes > 0 || r.claimed) || change > r.free/slightPart
}

func (r *room) read(need Claim) {
	r.readAt, r.need, r.free = r.n.now, need, r.host.Free()
	if r.slight(need.Bytes) {
		r.release()
		return
	}
	r.claimed, r.all = true, r.host.Claim(r.kernel, need)
	if r.all.Bytes <= r.claimable() {
		r.shortSince = 0
	} else if !r.short() {
		r.shortSince = r.n.now
	}
}

func (r *room) release() {
	if r.claimed {
		r.host.Claim(r.kernel, Claim{})
	}
	r.claimed, r.all, r.shortSince = false, Claim{}, 0
}

func (r *room) short() bool { return r.shortSince != 0 }

func (r *room) forLogs() int64 { return max(r.free/unclaimedPart, r.seats*mostLogs*r.n.cfg.MaxLog) }

func (r *room) claimable() int64 { return r.free - r.free/unclaimedPart - min(r.forLogs(), r.free/2) }

// slight reports that every kernel could take so much.
func (r *room) slight(bytes int64) bool {
	return bytes <= r.free/unclaimedPart/int64(r.n.cfg.Layout.Kernels)
}

// fits reports whether each seat may write so much. Half of the claims bounds the new files that others may save meanwhile.
func (r *room) fits(each int64) bool {
	if r.host == nil {
		return true
	}
	if r.n.now >= r.readAt+roomFresh {
		r.read(r.need)
	}
	bytes := each * r.seats
	likeALog := each <= r.n.cfg.MaxLog && bytes <= r.free/2
	return likeALog || r.slight(bytes) || max(bytes, r.all.Bytes/2) <= r.free-r.forLogs()
}

func (r *room) verdict() machine.Disk {
	if !r.short() {
		return machine.DiskHasRoom
	}
	patience := roomGrace
	if r.need.Provisional > 0 || r.all.Bytes-r.all.Provisional <= r.claimable() {
		patience = roomPatience
	}
	if r.n.now < r.shortSince+patience {
		return machine.DiskIsShort
	}
	return machine.DiskIsFull
}

// tell adds the verdict to a window's inputs.
func (r *room) tell(inputs []input, overrun bool) []input {
	r.told = r.verdict()
	if overrun {
		r.told = machine.DiskIsOverrun
	}
	if r.told == machine.DiskHasRoom {
		return inputs
	}
	return append(slices.Clip(inputs), input{kind: inputDisk, number: uint64(r.told)})
}

// hasNews reports that an idle machine should be told, so that it drops what it can.
func (r *room) hasNews() bool { return r.short() && r.told == machine.DiskHasRoom }
