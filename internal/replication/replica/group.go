package replica

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// group is one seat of one kernel's Raft group.
//
// Invariant: an id belongs to one process and one epoch. Whenever the Raft state is given up, so is
// the id, and so nobody ever forgets a vote or an acknowledgement.
type group struct {
	n      *Node
	kernel int
	seats  []int // instances
	seat   int
	store  *wal.Store
	id     uint64
	stepAt int64 // when step next has work, unless the seat leads

	raft               *raft.RawNode // nil while the seat is outside the group
	stirred            bool          // raft may have a Ready
	members            members
	term, vote, commit uint64
	leaderID           uint64
	unfed              unfed
	debts              debts
	parked             []parcel
	passedTo           uint64 // the instances that it has relayed mail to: see bitOf
	premature          []appended
	// mustHold, unless zero, is the index that a newcomer's log must reach before it votes.
	mustHold uint64

	lead      *leader // set exactly while Raft says that this seat leads
	standby   standby
	watch     watch
	fetch     fetch
	berth     berth
	chunkWork chunkWork
	passes    uint64 // that its flows have begun
	refusedAt int64  // see lacksRoom
	// recalledUntil is for how long a stand-in wants this seat to replay: see recall.go.
	recalledUntil int64
	// passedOver is the index of the last checkpoint that this seat was spared.
	passedOver uint64
	// shyFor is how long the seat waits before it writes to a chain, if the last such write found no room.
	shyFor   int64
	remindAt int64 // see stepRot
	join     join
	round    round
	// vacant says that the seat is about to move, and takes no part meanwhile.
	vacant  bool
	ousting ousting
	retreat retreat
	// weight is what the seat holds of its host's memory. It looks for no room before crampedUntil.
	weight       uint64
	crampedUntil int64

	// These are scratch, to spare each commit some allocations.
	decoded, outgoing raftMessage
	inbound           inbound
	own               [1]*pb.Entry
	inboundBusy       bool
}

// newGroup opens a seat. covered says that it has just moved here, and that the others hold all that it acknowledged.
func newGroup(n *Node, kernel int, seats []int, seat int, covered bool) *group {
	g := &group{n: n, kernel: kernel, seats: seats, seat: seat}
	g.berth.room = newRoom(g)
	prefix := n.cfg.Layout.seatPrefix(kernel, seat)
	if !n.cfg.First || n.cfg.Layout.tenure(kernel, seat).since > 0 {
		if covered {
			g.store = wal.NewStore(n.cfg.Disk, prefix, n.cfg.Chip, n.cfg.policy())
		} else {
			g.store = wal.ReopenStore(n.cfg.Disk, prefix, n.cfg.Chip, n.cfg.policy())
		}
		if n.cfg.Unborn && g.store.Doubt == wal.DoubtEmpty && n.cfg.Layout.tenure(kernel, seat).since == 0 {
			g.store.Trust()
			g.store.WriteStanding()
		}
		if u := g.store.Unread; u != nil {
			g.logf("the log here cannot be read (%v), and is kept until it can be or has been replaced", u.Err)
			n.rereading.due = n.now + rereadEvery
		} else if g.store.Doubt != "" {
			g.logf("the log here is %s, and will be replaced", g.store.Doubt)
		}
		g.openMark(covered)
		if failpoint.On(failpoint.VoteFromOldDisk) {
			g.id = firstID(seat)
			voters := []uint64{firstID(0), firstID(1), firstID(2)}
			g.follow(max(wire.FoundingTerm(wire.FirstEpoch), g.store.Log.Last().Term), firstID(0), members{voters: voters})
			return g
		}
		g.leave()
		return g
	}
	g.store, g.id = wal.NewStore(n.cfg.Disk, prefix, n.cfg.Chip, n.cfg.policy()), firstID(seat)
	g.openMark(true)
	ids := make([]uint64, len(seats))
	for i := range ids {
		ids[i] = firstID(i)
	}
	if seat == 0 {
		g.found(wire.FirstEpoch, ids)
	} else {
		g.follow(wire.FoundingTerm(wire.FirstEpoch), ids[0], members{voters: ids})
		g.takeNames()
		g.watch = watch{due: never, unborn: true}
	}
	return g
}

func (g *group) logf(format string, args ...any) {
	g.n.cfg.Host.Logf("kernel %d: %s", g.kernel, fmt.Sprintf(format, args...))
}

func (g *group) send(seat int, kind frameKind, body wire.Coded) {
	g.n.send(g.seats[seat], kind, g.kernel, body)
}

func (g *group) broadcast(kind frameKind, body wire.Coded) {
	for seat := range g.seats {
		if seat != g.seat {
			g.send(seat, kind, body)
		}
	}
}

// raftStorage gives Raft the group's log, which is replaced at each checkpoint.
type raftStorage struct{ g *group }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	g := s.g
	return &pb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commit)}, g.members.confState(), nil
}
func (s raftStorage) Entries(lo, hi, size uint64) ([]*pb.Entry, error) {
	return s.g.store.Log.Entries(lo, hi, size)
}

func (s raftStorage) Term(i uint64) (uint64, error) {
	if last, _ := s.LastIndex(); i > last {
		return 0, raft.ErrUnavailable
	}
	return s.g.store.Log.Term(i)
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.g.store.Log.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error) {
	return s.g.store.Log.LastIndex() - uint64(s.g.unfed.entries), nil
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.g.store.Log.Snapshot() }

// startRaft makes a Raft node from the group's term, vote and members. Only the checkpoint is taken
// as committed.
func (g *group) startRaft() {
	g.commit, g.unfed = g.store.Log.Base.Index, unfed{}
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.id, Storage: raftStorage{g}, Applied: g.commit, Logger: silentLogger{},
		// Only a leader is ticked, and a tick is a heartbeat. Elections are called by watch.go.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2, PreVote: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: math.MaxUint64,
		MaxInflightMsgs: 2048, MaxInflightBytes: 8 << 20,
		DisableProposalForwarding: true,
	})
	if err != nil {
		panic(err)
	}
	g.raft, g.stirred = node, true
}

// found starts an epoch with this seat as its leader. The others are counted as having voted for it,
// which is true: none of these ids enters the group without having done so (follow).
func (g *group) found(epoch uint64, ids []uint64) {
	term := wire.FoundingTerm(epoch)
	g.term, g.vote = term-1, 0
	g.members = members{index: g.store.Log.LastIndex() + 1, voters: ids}
	g.startRaft()
	g.campaign()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for g.raft.HasReady() { // counts its own vote, and drops its requests for the others'
			g.raft.Advance(g.foundingReady())
		}
		for _, id := range ids {
			if id != g.id {
				g.stepRaft(&raftMessage{kind: kind, from: id, to: g.id, term: term})
			}
		}
	}
	g.join.due, g.watch = never, watch{due: never}
}

// foundingReady handles a Ready of the appointed election. A group of one wins it there and then.
func (g *group) foundingReady() raft.Ready {
	rd := g.raft.Ready()
	rd.Messages = nil
	g.handleReady(&rd)
	return rd
}

// follow enters the group as one who voted for its leader.
func (g *group) follow(term, leaderID uint64, m members) {
	g.term, g.vote, g.leaderID, g.members = term, leaderID, leaderID, m
	g.startRaft()
	g.trustLeader(0)
}

// leave gives up the Raft state, and with it the id.
func (g *group) leave() {
	g.resign()
	g.store.Flush()
	g.dropFetch()
	g.raft, g.leaderID, g.mustHold, g.round.fencedBy = nil, 0, 0, 0
	g.unfed, g.debts, g.parked, g.premature = unfed{}, debts{}, nil, nil
	g.id = g.newID(g.seat, g.n.cfg.Memo.Name)
	g.store.Merge()
	g.join = join{due: g.n.now}
}

func (g *group) resign() {
	g.dropStandby()
	if g.lead != nil {
		g.lead.stop()
		g.lead = nil
		g.trustLeader(0)
	}
}

func (g *group) mayVote() bool { return g.raft != nil && g.mustHold == 0 }

// settled reports whether the seat has caught up and votes.
func (g *group) settled() bool {
	return !g.vacant && g.mayVote() && g.members.votes(g.id) && len(g.members.outgoing) == 0
}

// toRaft returns the Raft node for a change, once it has been fed (C5).
func (g *group) toRaft() *raft.RawNode {
	g.feedRaft()
	g.stirred = true
	return g.raft
}

func (g *group) campaign() {
	_ = g.toRaft().Campaign() // it fails only for a seat that cannot stand
}

func (g *group) stepRaft(m *raftMessage) {
	if !failpoint.On(failpoint.VoteUnfed) || g.lead != nil || m.kind != pb.MsgVote && m.kind != pb.MsgPreVote {
		g.feedRaft()
	}
	g.tellRaft(m)
}

func (g *group) tellRaft(m *raftMessage) {
	node, in := g.raft, &g.inbound
	if g.inboundBusy {
		in = new(inbound)
	}
	in.raftMessage = *m
	_ = node.Step(in.forRaft()) // it fails only for an answer from an id that has been removed
	g.stirred, g.inboundBusy = true, true
}

func (g *group) sendRaft(m raftMessage) {
	g.outgoing = m
	g.send(seatOf(m.to), frameRaft, &g.outgoing)
}

// receive drops a frame with an id of a seat that the group does not have, so the handlers may index tables by any id.
func (g *group) receive(seat int, kind frameKind, body []byte) {
	if kind == frameRaft {
		if m := &g.decoded; wire.Decode(body, m) && m.couldBeFrom(seat) && g.couldAppend(m) {
			g.onRaft(seat, m)
		}
		return
	}
	g.drain() // the handlers below read the term, the role and the log
	switch kind {
	case frameProbe:
		handle(body, func(p *probe) { g.onProbe(seat, p) })
	case frameAppend:
		if a := &g.n.appendIn; wire.Decode(body, a) && g.hasSeats(a.from) && g.couldAppend(&a.raftMessage) {
			g.onAppend(seat, a)
		}
	case frameParcel:
		if p := &g.n.parcelIn; wire.Decode(body, p) && g.hasSeats(p.path...) {
			g.onParcel(p)
		}
	case frameUnreachable:
		if g.lead != nil {
			handle(body, func(u *unreachable) { g.lead.post.reroute(u.instance) })
		}
	case frameAck:
		if a := &g.n.ackIn; g.lead != nil && wire.Decode(body, a) {
			g.lead.tracker.onAck(seat, a)
		}
	case frameNote:
		handle(body, g.onNote)
	case frameClosing:
		g.watch.closing = true
	case frameReport:
		if r := new(report); wire.Decode(body, r) && g.couldTell(seat, r.id, &r.members) {
			g.onReport(seat, r)
		}
	case frameWelcome:
		if w := new(welcome); wire.Decode(body, w) && g.couldTell(seat, w.from, &w.members) {
			g.onWelcome(w)
		}
	case frameOrder:
		if o := new(order); wire.Decode(body, o) && g.hasSeats(o.ids...) {
			g.onOrder(seat, o)
		}
	case frameOffer:
		if o := new(offer); wire.Decode(body, o) && g.couldTell(seat, o.from, &o.members) && o.checkpoint.IsWellFormed() {
			g.onOffer(o)
		}
	case framePassOver:
		handle(body, func(p *passOver) { g.passedOver = p.index })
	case frameChunk:
		handle(body, g.onChunk)
	case framePull:
		if g.lead != nil {
			handle(body, func(c *chunk) { g.lead.onPull(seat, c) })
		}
	case framePullPart:
		handle(body, func(p *chunkPart) { g.onPullPart(seat, p) })
	case framePart:
		handle(body, func(p *chunkPart) { g.onPart(seat, p) })
	case frameMarker:
		handle(body, func(m *marker) { g.returnMarker(seat, m) })
	case frameMarked:
		handle(body, g.onMarked)
	case frameSuspect:
		handle(body, func(p *chunkPart) { g.store.Chunks().Suspect(p.chunk) })
	case frameRotten:
		if g.lead != nil {
			handle(body, func(h *held) { g.lead.onRotten(seat, h) })
		}
	case frameStarved:
		if g.lead != nil {
			handle(body, func(s *starvation) { g.lead.tracker.onStarved(seat, s) })
		}
	case frameAskRoom:
		handle(body, func(a *askRoom) { g.onAskRoom(seat, a) })
	case frameTellRoom:
		if g.lead != nil {
			handle(body, func(r *tellRoom) { g.lead.tracker.onTellRoom(seat, r) })
		}
	case frameNeeded:
		g.berth.neededUntil = g.n.now + g.n.stretch(roomWatch)
	case framePlea:
		handle(body, func(p *plea) { g.onPlea(seat, p) })
	case framePledge:
		if g.lead != nil {
			handle(body, func(p *pleaAnswer) { g.lead.tracker.onPledge(seat, p) })
		}
	case frameRecall:
		handle(body, func(r *recall) { g.onRecall(seat, r) })
	case frameReplayed:
		if g.lead != nil {
			handle(body, func(r *replayed) { g.lead.handback.chase.onReplayed(&g.lead.tracker, r) })
		}
	case frameHeld:
		if g.lead != nil {
			handle(body, func(h *held) { g.lead.onHeld(seat, h) })
		}
	}
}

func (g *group) onRaft(seat int, m *raftMessage) {
	if seat == g.seat {
		return // it was meant for this seat's former id
	}
	if g.raft != nil && wire.EpochOf(m.term) > wire.EpochOf(g.term) {
		g.drain()
		g.leave() // a recovery has left this seat out
	}
	if g.raft == nil || m.to != g.id {
		if m.kind == pb.MsgHeartbeat {
			g.send(seat, frameReport, g.report())
		}
		return
	}
	switch m.kind {
	case pb.MsgApp:
		if g.claimRoom(); g.berth.room.need.Logs > 0 {
			g.drain() // or Raft could hold megabytes that the log does not show yet
		}
		if g.claimRoom(); m.term == g.term && g.overfull() && !g.trickles(m) {
			return
		}
	case pb.MsgHeartbeat:
		g.sendAck(atOnce) // the answer would otherwise show the seat to be behind
	case pb.MsgPreVote:
		if !g.mayVote() || g.defendsLeader() {
			return
		}
		if g.store.Log.Last().After(wire.Position{Term: m.logTerm, Index: m.index}) {
			g.stopDeferring()
			g.standInstead()
		}
	case pb.MsgVote, pb.MsgTimeoutNow:
		if !g.mayVote() || m.kind == pb.MsgTimeoutNow && !g.couldRun() {
			return
		}
		if m.kind == pb.MsgTimeoutNow && m.term == g.term && g.lead == nil {
			g.standOnRequest()
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if g.lead != nil && m.term == g.lead.term {
			if m.index > g.store.Log.LastIndex() {
				return
			}
			g.lead.tracker.onAnswer(seat, m)
		}
	}
	g.stepRaft(m)
}

func (g *group) step() {
	g.drain()
	if g.lead != nil {
		g.lead.step()
	} else if g.raft != nil {
		g.stepPremature()
		g.stepParked()
		g.stepAck()
		g.stepWatch()
		g.stepFetch()
		g.claimRoom()
		g.tellOfCramps()
		g.stepStandby()
		g.stepOusting()
	}
	g.stepChunks()
	g.stepRot()
	g.stepJoin()
	g.drain()
}

// drain does what Raft asks for. Afterwards the store holds Raft's whole log.
func (g *group) drain() {
	for g.stirred && g.raft != nil && g.raft.HasReady() {
		node := g.raft
		rd := node.Ready()
		g.handleReady(&rd)
		node.Advance(rd)
		g.n.again = true
	}
	g.stirred, g.inboundBusy = false, false
}

func (g *group) handleReady(rd *raft.Ready) {
	if rd.HardState != nil {
		if rd.GetVote() != 0 && (rd.GetVote() != g.vote || rd.GetTerm() != g.term) {
			g.awaitBallot()
		}
		g.term, g.vote, g.commit = rd.GetTerm(), rd.GetVote(), rd.GetCommit()
	}
	if rd.SoftState != nil {
		g.leaderID = rd.Lead
		g.tellHeld()
	}
	if g.lead != nil && (g.leaderID != g.id || g.lead.term != g.term) {
		g.resign()
		g.store.Flush() // a backup's word is for what is on its disk
	}
	elected := g.lead == nil && g.leaderID == g.id
	if elected {
		g.dropFetch()
		g.vacateBerth()
		g.lead = newLeader(g)
	}
	// A leader's appends promise nothing of its own disk, so they travel while it writes.
	for _, m := range rd.Messages {
		if m.GetType() == pb.MsgApp && g.lead != nil {
			g.lead.tracker.replicate(flatten(m))
		}
	}
	if g.unfed.entries > 0 && !(failpoint.On(failpoint.VoteUnfed) && len(rd.Entries) == 0) {
		g.tookUnfed(rd.Entries)
		rd.Messages = nil // its answer: the acknowledgement is owed already
	} else if len(rd.Entries) > 0 {
		g.storeEntries(rd.Entries)
		g.checkCaughtUp()
		if rd.Entries[0].GetIndex() <= g.members.index {
			g.takeNames()
		}
	}
	for _, m := range rd.Messages {
		if m.GetType() != pb.MsgApp {
			g.sendRaft(flatten(m))
		}
	}
	for _, e := range rd.CommittedEntries {
		if e.GetType() == pb.EntryConfChangeV2 && e.GetIndex() > g.members.index {
			g.changeMembers(e)
		}
	}
}

func (g *group) storeEntries(entries []*pb.Entry) {
	cfg := &g.n.cfg
	g.noteSwaps(entries)
	if g.lead == nil {
		g.trustLeader(0)
		g.store.Append(entries)
		g.noteStored(entries)
		return
	}
	cfg.Host.Flush()
	g.store.Append(entries)
}

func (g *group) noteStored(entries []*pb.Entry) {
	if b := g.n.cfg.Breakpoint; b != nil {
		g.n.commitJournal()
		b.atEntries(Stored, g.kernel, entries)
	}
}

func (g *group) changeMembers(e *pb.Entry) {
	cs := g.raft.ApplyConfChange(changeIn(e))
	g.members = members{e.GetIndex(), cs.Voters, cs.VotersOutgoing, cs.Learners}
	g.takeNames()
	if g.lead != nil {
		g.lead.tracker.membersChanged()
	}
}
