package replica

import (
	"slices"

	"rookery/internal/machine"
)

// A log that finds no room stops its instance, and the host's disk may well be smaller than its memory. So Config.LogSpace is
// kept free for logs, and all else is claimed first.
//
// Invariant: a seat writes to a chain only what it has claimed, and has then seen to fit beside the host's other claims. Two that
// claim at once may both back off, but never both go on. Only what is slight needs no claim.
//
// A leader also claims room for what its files may still take, and while the claims of a host do not fit, its windows
// tell the machine to let them grow no more. That is an input like any other, so a replay refuses the same writes.
//
// A checkpoint that would not fit is put off, whatever has made it large. That costs a longer replay, and no work, until
// the log is about to fill the disk instead. Then the machine's mail is held back, and if waiting cannot help the machine is told to get smaller,
// unless another host has the room (refuge.go). Nor is it told if the room has gone to another program: that is a fault, which kills no guest.

// Room is the free space of a host's disk, and the claims on it.
type Room interface {
	Free() int64
	// Claim replaces what this instance has claimed for a kernel, and returns the host's other claims, joined.
	Claim(kernel int, c Claim) (others Claim)
	// Usurped is how much other programs, and seats from other hosts, have taken of the most room that the chip has had, if so much is free. That is the
	// figure by which room was refused: they may have given it back since.
	Usurped(free int64) int64
	// Inherited is how much of the last such figure may be of seats that a change of hosts has brought, the asking one too.
	Inherited() int64
	// Lacked reports whether a write failed for want of room.
	Lacked(err error) bool
}

// A Claim is for bytes that are yet to be written.
type Claim struct {
	// Files is for saving new files, and for copying all files to new chains. Provisional is the part of it that a checkpoint may
	// show to be needless, since it compresses files and drops garbage.
	Files, Provisional int64
	// Writing is what the seat is adding to a chain now, and Owed what its backups will take once they have all caught up.
	Writing, Owed int64
	// Spare is one more copy of the machine, which a new leader must write before it can drop the last. Seats take turns at
	// that, so a host needs only the largest.
	Spare int64
	// Logs is for writing again a log that has outgrown its part of Config.LogSpace, as a journal or a restart does.
	Logs int64
	// Wanted has been refused. It asks the others to drop their garbage.
	Wanted int64
}

// Join is the claim of two seats together.
func (c Claim) Join(d Claim) Claim {
	return Claim{c.Files + d.Files, c.Provisional + d.Provisional, c.Writing + d.Writing, c.Owed + d.Owed, max(c.Spare, d.Spare), c.Logs + d.Logs, c.Wanted + d.Wanted}
}

// lasting leaves out what is over once the chains that are being copied have been.
func (c Claim) lasting() Claim { return Claim{Files: c.Files, Spare: c.Spare, Logs: c.Logs} }

// Total is all the room that it stands for.
func (c Claim) Total() int64 { return c.Files + c.Writing + c.Owed + c.Spare + c.Logs + c.Wanted }

// LeavesAmple reports that nobody has been refused, and that a host's claims are so small that nothing would be, whatever their parts.
func (c Claim) LeavesAmple(free, logSpace int64) bool {
	return c.Wanted == 0 && c.Total() < free/4 && logSpace < free/2
}

const (
	// One part in unclaimedPart of the free space is for the kernels whose needs are too slight to claim for.
	unclaimedPart = 8
	// roomFresh is how long a reading serves, while the need is much the same. An idle kernel with a claim or with garbage reads every roomWatch.
	// While room is ample, one for a need that has hardly changed serves for ampleFresh.
	roomFresh, ampleFresh, roomWatch = 100 * millisecond, second, 2 * second
	// Writes wait for roomGrace before they are refused, so that idle kernels can drop what they need not keep. For provisional
	// claims they wait up to roomPatience.
	roomGrace, roomPatience = roomWatch + second/2, 60 * second
	// longestRest is how long one window's mail may hold back the next.
	longestRest = 20 * second
)

// tight reports that logs should be kept short, at a cost in speed.
func (cfg *Config) tight(free int64) bool { return free < 3*cfg.LogSpace }

// room is what a seat knows of that.
type room struct {
	n      *Node
	host   Room // or nil
	kernel int
	// The group has so many seats, and here of them are on this disk.
	seats, here int64

	// At readAt the seat had this need, and had claimed it unless it was slight. The host had free, and others if they were looked at.
	readAt, free int64
	need, others Claim
	claimed      bool
	// watching says that the seat has garbage, and so looks at the others' claims even if it has none.
	watching   bool
	shortSince int64 // or zero
	// movable says that the kernel is about to go where its files can grow: see refuge.go.
	movable bool
	famine  famine
	// told is what the last window said of growth, and writes what the next is to add: see swelling.go.
	told, writes machine.Disk
	// toldMiB is the last machine.Input.Room.
	toldMiB int64
}

func newRoom(g *group) room {
	r := room{n: g.n, host: g.n.cfg.Room, kernel: g.kernel}
	r.countSeats(g)
	return r
}

func (r *room) countSeats(g *group) { r.seats, r.here = int64(g.size()), g.seatsHere() }

// update takes a seat's need.
func (r *room) update(need Claim, watching bool) {
	if r.watching = watching; r.stale(need) {
		r.read(need)
	}
	if r.claimed || r.watching {
		r.n.reached(r.readAt + roomWatch) // so that the Node steps then
	}
}

func (r *room) stale(need Claim) bool {
	const slightPart = 32
	fresh := roomFresh
	change := max(need.Total()-r.need.Total(), r.need.Total()-need.Total())
	if r.short() {
		fresh = millisecond // a file that has just been removed, on any kernel, must make room
	} else if r.slight(change) && r.others.Join(need).LeavesAmple(r.free, r.n.cfg.LogSpace) {
		fresh = ampleFresh
	}
	return r.n.now >= r.readAt+fresh || change > r.free/slightPart || r.claimed && need.Writing < r.need.Writing
}

func (r *room) read(need Claim) {
	r.readAt, r.need, r.free = r.n.now, need, r.host.Free()
	if r.slight(need.Total()) {
		if r.release(); r.watching {
			r.others = r.host.Claim(r.kernel, Claim{})
		}
		return
	}
	r.claimed, r.others = true, r.host.Claim(r.kernel, need)
	r.free = min(r.free, r.host.Free()) // a claim may have become a file meanwhile
	if r.letsFilesGrow() {
		r.shortSince = 0
	} else if !r.short() {
		r.shortSince = r.n.now
	}
}

func (r *room) release() {
	if r.claimed {
		r.host.Claim(r.kernel, Claim{})
	}
	r.claimed, r.others, r.shortSince = false, Claim{}, 0
}

// excess is by how much the host's claims leave no room for more files. Half of what files claim is spare copies already.
func (r *room) excess() int64 {
	all := r.others.Join(r.need)
	return all.Files/2 + max(all.Files/2, all.Spare) + all.Owed + all.Logs + r.n.cfg.LogSpace + r.free/unclaimedPart - r.free
}

func (r *room) letsFilesGrow() bool { return r.slight(r.need.Files) || r.excess() <= 0 }

// short reports that this kernel's files may not grow.
func (r *room) short() bool { return r.shortSince != 0 }

// pressed reports that somebody on the host lacks room, whoever that is, or a backup elsewhere.
func (r *room) pressed() bool {
	return r.host != nil && (r.excess() > 0 || r.others.Wanted > 0 || r.famine.some)
}

// slight reports that every kernel could take so much.
func (r *room) slight(bytes int64) bool {
	return bytes <= r.free/unclaimedPart/int64(r.n.cfg.Layout.Kernels)
}

// leastFree is what a chain leaves to the logs if it is to take the place of one that is no smaller, or has been promised its room.
// One that is overdue may leave less, since the logs that have grown meanwhile will be cut only by it.
func (r *room) leastFree(overdue bool) int64 {
	const lastPart = 4
	least := min(r.n.cfg.LogSpace/8, r.free/2)
	if overdue {
		return least / lastPart
	}
	return least
}

// A reservation is what a checkpoint takes of each seat's disk.
type reservation struct {
	whole bool
	// It writes so many bytes, and the seat has then grown by growth. The machine needs live of its chain.
	bytes, growth, live int64
	// pays says that it frees far more of log, and forFiles that the claim for files has provided for it. wanted is the saver's.
	pays, forFiles, wanted bool
	// lastResort says that the machine has been told to shrink, and has done all that it can.
	lastResort bool
	// overdue says that none has fitted for a while, and that waiting will not help.
	overdue bool
	// pledged says that the seats on other hosts answer for their own disks: see pledge.go.
	pledged bool
}

// copies is how many seats' room for a checkpoint must be found on this disk.
func (r *room) copies(o reservation) int64 {
	if o.pledged {
		return r.here
	}
	return r.seats
}

// admits reports whether there is room for o on every seat, beside these claims. Seats that begin a new chain take turns
// if they must, and each drops its old one before the next begins.
func (r *room) admits(o reservation, others Claim) bool {
	logs, left := r.n.cfg.LogSpace, r.free-others.Writing-r.copies(o)*o.growth
	// Whatever grows leaves the spare copy alone, or a seat with an old chain could never take the new one.
	afterwards := left - others.Owed - max(o.live, others.Spare)
	switch {
	case r.slight(r.seats*o.bytes) && (o.pays || o.wanted || r.free > logs):
		return true
	case o.growth == 0:
		return left-o.bytes >= r.leastFree(o.overdue)
	case o.pays && o.lastResort:
		return left-(o.bytes-o.growth) >= logs/4
	case o.pays:
		return afterwards >= logs/4
	case o.forFiles:
		return afterwards >= logs/2
	}
	return afterwards-others.Logs-others.Files/2 >= logs
}

// forLogs is what is free, but for the spare copy and for writing long logs again. A log that took those could keep from a seat
// the very checkpoint that would cut it.
func (r *room) forLogs() int64 {
	return r.free - max(r.need.Spare, r.others.Spare) - r.need.Logs - r.others.Logs
}

// isLong reports that a log has outgrown its part of Config.LogSpace.
func (r *room) isLong(log int64) bool { return r.host != nil && log > 2*r.n.cfg.MaxLog }

// cramps reports that a log is about to take what is kept for the others.
func (r *room) cramps(log int64) bool { return r.isLong(log) && r.forLogs() < r.n.cfg.LogSpace }

// crampIsUsurped reports that the logs would have their room, but for other programs.
func (r *room) crampIsUsurped() bool { return r.forLogs()+r.usurped() >= r.n.cfg.LogSpace }

// crampIsForeign is that without the inherited seats. A leader's may be all of those, and would then excuse its own guests for ever.
func (r *room) crampIsForeign() bool {
	usurped := r.usurped()
	return r.forLogs()+usurped-r.host.Inherited() >= r.n.cfg.LogSpace
}

// exhausted reports that long logs may not grow at all.
func (r *room) exhausted() bool { return r.free < r.n.cfg.LogSpace/8 }

// timeFor is how long it should take to log so much. All the kernels together then need seconds to take half of Config.LogSpace, and minutes for the rest.
func (r *room) timeFor(bytes int64) int64 {
	const toFill, lastPart = 4 * second, 32
	left := max(r.forLogs()-r.n.cfg.LogSpace/2, r.free/lastPart, 1)
	return int64(min(float64(longestRest), float64(toFill)*float64(bytes*r.seats*int64(r.n.cfg.Layout.Kernels))/float64(left)))
}

// RetryAt is when to ask again for what has been refused. Those who were refused together must not come back together.
func (r *room) retryAt() int64 { return r.n.now + roomFresh/2 + r.n.cfg.Rand.Int64N(roomFresh) }

// usurped leaves out an amount that is too small to be called a fault.
func (r *room) usurped() int64 {
	if bytes := r.host.Usurped(r.free); bytes > r.n.cfg.MaxLog*mostLogs {
		return bytes
	}
	return 0
}

func (r *room) lacked(err error) bool { return err != nil && r.host != nil && r.host.Lacked(err) }

func (r *room) verdict() machine.Disk {
	if r.famine.most {
		return machine.DiskIsFull
	} else if !r.short() {
		return machine.DiskHasRoom
	}
	if r.n.now < r.shortSince+r.patience(r.excess()) {
		return machine.DiskIsShort
	}
	return machine.DiskIsFull
}

// patience is how long writes wait before they are refused, where so many bytes are lacking.
func (r *room) patience(lack int64) int64 {
	switch {
	case r.need.Provisional > 0 || lack <= r.others.Provisional:
		return roomPatience
	case r.movable || r.n.ails(r.n.cfg.ID):
		return roomGrace + 2*longestWarmUp // another host is about to take over
	}
	return roomGrace
}

// tell adds the verdict to a window's inputs.
func (r *room) tell(inputs []input, overrun, saves, withRoom bool) []input {
	r.told = r.verdict()
	if overrun {
		r.told = machine.DiskIsOverrun
	}
	disk := r.told + r.writes
	var news uint64
	if withRoom {
		news = r.newsOfRoom()
	}
	if disk == machine.DiskHasRoom && news == 0 {
		return inputs
	} else if saves && r.writes == machine.DiskSlowsWrites {
		disk += machine.DiskSaves
	}
	return append(slices.Clip(inputs), input{kind: inputDisk, number: news<<8 | uint64(disk)})
}

func (in *input) ofDisk() machine.Input {
	return machine.Input{Disk: machine.Disk(in.number), Room: in.number >> 8 << 20}
}

// newsOfRoom returns how many MiB more of files would fit, or 0 if the machine has been told much the same.
func (r *room) newsOfRoom() uint64 {
	const part = 64
	mib := max(1, (r.free-r.free/unclaimedPart-r.n.cfg.LogSpace)/r.seats>>20)
	if r.host == nil || max(mib-r.toldMiB, r.toldMiB-mib) <= mib/part {
		return 0
	}
	r.toldMiB = mib
	return uint64(mib)
}

// hasNews reports that an idle machine should be told, so that it drops what it can.
func (r *room) hasNews() bool { return r.short() && r.told == machine.DiskHasRoom }
