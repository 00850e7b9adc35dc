package main

import "math/bits"

const (
	maxKernels   = 3
	maxSeats     = 5
	maxEntries   = 5
	maxTakeovers = 2
	maxLosses    = 3
	// termsPerEpoch makes each term of an epoch greater than all of the epoch before.
	termsPerEpoch = maxTakeovers + 1
)

// A set has a bit for each of some seats, disks or rollbacks.
type set uint8

func (s set) has(i uint8) bool { return s&(1<<i) != 0 }
func (s set) size() uint8      { return uint8(bits.OnesCount8(uint8(s))) }

// A ref names an entry of one kernel, and so also the log that ends with it. Zero is the empty log. The protocol
// cannot see refs: it has only positions.
type ref uint8

type position struct{ term, index uint8 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// A kind says what an entry does to the window before it, and so which message its commit lets go.
type kind uint8

const (
	// cutting stops the window before it early. Its message is made at the start of its own window.
	cutting kind = iota
	// verdict says that a read failed in the window before it. Its message was made there, after the read.
	verdict
	// inFull is a new leader's first entry. Its message is made at the very end of the window before it.
	inFull
)

type entry struct {
	position
	parent ref
	kind   kind
	// If message is not zero, the entry takes the message of that entry of kernel from, which came with stamp.
	from    uint8
	message ref
	stamp   position
}

type seat struct {
	written, synced ref
	epoch           uint8
	// lineage has the names of the rollbacks that it knows of.
	lineage set
}

type kernel struct {
	// tree has every entry that was ever made, up to made.
	tree   [1 + maxEntries + maxTakeovers + maxLosses]entry
	made   ref
	seats  [maxSeats]seat
	rescue [maxSeats]ref // synced copies, each on a disk of its own that has no seat

	term, leader uint8
	committed    ref
	learners     set

	// shown is what clients have seen, and base the checkpoint. forgotten is the last entry that takes a message which
	// its sender's checkpoint has left out.
	shown, base, forgotten ref
	// vouched may be shown once it is committed.
	vouched ref
	// kept is where the rollback that is under way ends the log.
	kept ref
}

// holds reports whether a log has an entry.
func (k *kernel) holds(log, e ref) bool { return k.prefix(log, k.tree[e].index) == e }

// prefix is a log without the entries after an index.
func (k *kernel) prefix(log ref, index uint8) ref {
	for k.tree[log].index > index {
		log = k.tree[log].parent
	}
	return log
}

func (k *kernel) before(a, b ref) bool { return k.tree[a].before(k.tree[b].position) }

func (k *kernel) greater(a, b ref) ref {
	if k.before(a, b) {
		return b
	}
	return a
}

// extend makes an entry of the present term.
func (k *kernel) extend(log ref, e entry) ref {
	e.parent, e.position = log, position{k.term, k.tree[log].index + 1}
	k.made++
	k.tree[k.made] = e
	return k.made
}

// makes reports whether a replay of a log is sure to make an entry's message. The last window of a log runs in full.
func (k *kernel) makes(log, message ref) bool {
	e := &k.tree[message]
	if e.kind != inFull {
		return k.holds(log, message)
	}
	return log == e.parent || k.holds(log, e.parent) && k.tree[k.prefix(log, e.index)].kind == inFull
}

type flush struct {
	open bool
	// owed is what each kernel had committed when it began. saver is the kernel whose checkpoint waits, plus one.
	owed  [maxKernels]ref
	saver uint8
	// ahead is what each had proposed by then, unless the flush has not found that synced.
	ahead [maxKernels]ref
	// The rest is about the kernel that it has come to.
	kernel            uint8
	target            ref
	reported, secured set
	// copied are those of secured that are so only by a rescue copy.
	copied set
}

type phase uint8

const (
	running phase = iota
	tearing       // the power has gone, and the model is choosing what each log keeps
	off
	rewriting
	finished
)

type state struct {
	kernels [maxKernels]kernel
	flush   flush
	phase   phase

	// A pass over the logs has come to kernel at, and has done these of its seats. The rollback has this epoch and lineage.
	at      uint8
	done    set
	epoch   uint8
	lineage set

	// These are sets of disks.
	stopped, hung, sealed, unreadable set
	// failed are those of hung on which a write-back has failed instead. A later sync returns at once, and writes nothing.
	failed set
	// image is a copy of disk imageOf-1.
	image   [maxKernels]seat
	imageOf uint8

	// These count what has happened. mending is set from when a backup is put back until the chip is up.
	entries, takeovers, losses   uint8
	hadBadDisk, putBack, mending bool
}

func (m *model) quorum() uint8 { return m.seats/2 + 1 }

func (m *model) disks() uint8 {
	if m.small {
		return m.seats
	}
	return m.kernels + m.seats - 1
}

// disk is where seat i of kernel k is.
func (m *model) disk(k, i uint8) uint8 {
	switch {
	case m.small:
		return (k + i) % m.seats
	case i == 0:
		return k
	}
	return m.kernels + i - 1
}

// seatsOn lists the seats of kernel k that are on some disks.
func (m *model) seatsOn(disks set, k uint8) (seats set) {
	for i := range m.seats {
		if disks.has(m.disk(k, i)) {
			seats |= 1 << i
		}
	}
	return seats
}
