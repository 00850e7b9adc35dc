package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// An old copy of a disk cannot be told from a good one by what is on it. So each seat also notes how far its disk has got in a Memo, which
// outlasts its process, and which no copy brings back. Seats that can show by their memos that their disks are good are sure, and
// a majority that is sure may recover without the others (absent.go). spec/memos is the model.
//
// A memo knows nothing of what is done in its seat's name under another: on a machine that has replaced its host, or by a copy of
// its folder. So each Raft id has the name of its memo in it, and a seat notes under which name it knows each seat to be held:
//   - When it is settled, it takes the names of the voters. Its log then has all that earlier holders acknowledged.
//   - It strikes a name out before it stores an entry that makes a voter of another, or is fenced along with another.
//   - A seat that is moved by Finish is held under the name that the Change gives its host. It begins with the Change's names for the others.
//
// Invariant: if a majority all know each other and themselves by their present names, one of them has each committed entry, and
// no quorum is left without them. The one that took its names last has all from before then, and no other holder has been let in since,
// because that needs a majority too.

// A MemoName is drawn at random for each Memo. Zero is none.
type MemoName uint32

// FirstMemo is the name that the processes which are First must have. No later memo has it.
const FirstMemo MemoName = 1

// NewMemoName makes a name of a random number.
func NewMemoName(random uint64) MemoName {
	const reserved = uint64(FirstMemo) + 1
	return MemoName(reserved + random%(1<<nameBits-reserved))
}

// A Memo is memory that the processes of an instance have in turn. Among hosts, the memos of a host's instances share one name, and
// begin and end together. A process that has none leaves this zero.
type Memo struct {
	Name MemoName
	// Bytes is MemoSize long, and all zeros at first.
	Bytes []byte
}

// markSize is more than the record of a mark can take.
const markSize = 192

func (m Memo) slot(kernel int) []byte { return m.Bytes[kernel*markSize:][:markSize] }

// mark is false unless there is a whole one.
func (m Memo) mark(kernel int) (mark wal.Mark, found bool) {
	if m.Name == 0 {
		return mark, false
	}
	_, state := wire.ReadRecord(m.slot(kernel), &mark)
	return mark, state == wire.RecordWhole
}

// MemoSize is how many bytes each instance needs.
func (l Layout) MemoSize() int { return l.Kernels * markSize }

const (
	nameBits, holderBits = 24, 26
	holderShift          = 62 - holderBits
)

func (t tenure) heldBy(name MemoName) wal.Holder {
	return wal.Holder(t.moves%4)<<nameBits | wal.Holder(name)
}

// memoOf is the name of the memo that a holder has.
func memoOf(h wal.Holder) MemoName { return MemoName(h & (1<<nameBits - 1)) }

func holderOf(id uint64) wal.Holder {
	if id == firstID(seatOf(id)) {
		return tenure{}.heldBy(FirstMemo)
	}
	return wal.Holder(id >> holderShift & (1<<holderBits - 1))
}

// newID is random but for its holder and its seat.
func (g *group) newID(seat int, name MemoName) uint64 {
	h := g.n.cfg.Layout.tenure(g.kernel, seat).heldBy(name)
	return 1<<62 | uint64(h)<<holderShift | g.n.cfg.Rand.Uint64()>>1&(1<<holderShift-1<<seatBits) | uint64(seat)
}

// openMark believes the memo if the disk has all that it tells of. begins says that the store is new, and lacks nothing.
func (g *group) openMark(begins bool) {
	s, memo, t := g.store, g.n.cfg.Memo, g.n.cfg.Layout.tenure(g.kernel, g.seat)
	if memo.Name == 0 {
		return
	}
	s.Slot = memo.slot(g.kernel)
	s.Mark = wal.Mark{Since: t.since, Fence: s.Fence, Rounds: s.Lineage.SumOfRounds(), Reach: s.Log.Last()}
	for seat := range g.seats {
		s.Mark.Holders[seat] = g.n.cfg.Layout.tenure(g.kernel, seat).heldBy(0)
	}
	switch old, whole := memo.mark(g.kernel); {
	case begins && (whole && old.Since < t.since || wal.AllZero(s.Slot)):
		for seat := range g.seats {
			if other := g.n.cfg.Layout.tenure(g.kernel, seat); other.since <= t.since {
				s.Mark.Holders[seat] = other.heldBy(t.names[seat])
			}
		}
	case whole && old.Since == t.since && bearsOut(s, &old):
		s.Mark.Holders = old.Holders
	}
	s.PublishMark()
}

// bearsOut reports whether a disk has all that a mark tells of.
func bearsOut(s *wal.Store, m *wal.Mark) bool {
	return s.Doubt == "" && m.Fence <= s.Fence && m.Rounds == s.Lineage.SumOfRounds() &&
		(!m.Reach.After(s.Log.Last()) || failpoint.On(failpoint.TrustMemoOverDisk))
}

// nameIn returns the name under which a seat is held, given the last holder that is known, who may be of an earlier tenure.
func (g *group) nameIn(seat int, h wal.Holder) MemoName {
	t := g.n.cfg.Layout.tenure(g.kernel, seat)
	if t.heldBy(memoOf(h)) != h {
		return t.names[seat]
	}
	return memoOf(h)
}

// names lists those under which this seat knows each to be held.
func (g *group) names() (names [maxSeats]MemoName) {
	for seat := range g.seats {
		names[seat] = g.nameIn(seat, g.store.Mark.Holders[seat])
	}
	return names
}

// takeNames is called whenever the seat may have become settled, or its log may have got as far as its members.
func (g *group) takeNames() {
	log := g.store.Log
	if !g.settled() || log.LastIndex() < g.members.index {
		return
	}
	for _, id := range g.members.voters {
		g.store.Mark.Holders[seatOf(id)] = holderOf(id)
	}
	g.noteSwaps(log.Since(max(log.Base.Index, g.members.index)))
	g.store.PublishMark()
}

// noteHolder strikes out the name of a seat, if another may be about to hold it. The mark is yet to be published.
func (g *group) noteHolder(id uint64) {
	seat, known := seatOf(id), &g.store.Mark.Holders
	if seat < len(g.seats) && g.nameIn(seat, holderOf(id)) != g.nameIn(seat, known[seat]) {
		known[seat] = g.n.cfg.Layout.tenure(g.kernel, seat).heldBy(0)
	}
}

// noteSwaps is noteHolder for each id that entries make a voter.
func (g *group) noteSwaps(entries []*pb.Entry) {
	for _, e := range entries {
		if e.GetType() != pb.EntryConfChangeV2 || e.GetIndex() <= g.members.index {
			continue
		}
		for _, c := range changeIn(e).Changes {
			if c.GetType() == pb.ConfChangeAddNode {
				g.noteHolder(c.GetNodeId())
			}
		}
	}
}

// areSure reports whether the seats that have answered all know each other and themselves by their present names.
func areSure(reports []*report) bool {
	for _, r := range reports {
		for seat, other := range reports {
			name := memoOf(holderOf(other.id))
			known := r.names[seat] == name
			if failpoint.On(failpoint.TrustAnyMemoName) {
				known = r.names[seat] != 0
			}
			if failpoint.On(failpoint.TrustOwnMemoName) {
				known = other.names[seat] == name
			}
			if r.doubt != doubtAbsent && other.doubt != doubtAbsent && (r.doubt != "" || name == 0 || !known) {
				return false
			}
		}
	}
	return true
}
