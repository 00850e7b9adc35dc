package replica

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rookery/internal/replication/wire"
)

// raftMessage is a pb.Message on the wire.
type raftMessage struct {
	kind                                   pb.MessageType
	to, from, term, logTerm, index, commit uint64
	hint                                   uint64
	reject                                 bool
	context                                []byte
	entries                                []*pb.Entry
}

func flatten(m *pb.Message) raftMessage {
	return raftMessage{
		kind: m.GetType(), to: m.GetTo(), from: m.GetFrom(), term: m.GetTerm(),
		logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(),
		hint: m.GetRejectHint(), reject: m.GetReject(), context: m.Context, entries: m.Entries,
	}
}

// couldBeFrom reports whether a seat ever sends such a message. Its kind and its sender both index tables.
func (r *raftMessage) couldBeFrom(seat int) bool {
	switch r.kind {
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp: // a context would index Raft's pending reads, of which no seat has any
		return seatOf(r.from) == seat && len(r.context) == 0
	case pb.MsgApp, pb.MsgAppResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		return seatOf(r.from) == seat
	}
	return false
}

// hasSeats reports whether the group has the seat of each id. One that lags in a widening takes the frame when it comes again.
func (g *group) hasSeats(ids ...uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool { return seatOf(id) >= len(g.seats) })
}

// couldTell reports whether a seat could call itself by this id, in a group of these members.
func (g *group) couldTell(seat int, id uint64, m *members) bool {
	return seatOf(id) == seat && g.hasSeats(m.voters...) && g.hasSeats(m.outgoing...) && g.hasSeats(m.learners...)
}

// couldAppend reports whether a message's entries follow its index, are of terms that there have been, and name only seats that the group has.
func (g *group) couldAppend(m *raftMessage) bool {
	for i, e := range m.entries {
		if e.GetIndex() != m.index+1+uint64(i) || e.GetTerm() == 0 || e.GetTerm() > m.term {
			return false
		}
		if e.GetType() != pb.EntryConfChangeV2 {
			continue
		}
		for _, c := range changeIn(e).Changes {
			if !g.hasSeats(c.GetNodeId()) {
				return false
			}
		}
	}
	return true
}

func changeIn(e *pb.Entry) *pb.ConfChangeV2 {
	change := new(pb.ConfChangeV2)
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(err)
	}
	return change
}

// inbound is a message for Raft. Protobuf would allocate each field apart; here the pointers all lead
// into this one struct. Raft's answers share them, so it may be used again only after the next Ready.
type inbound struct {
	raftMessage
	message pb.Message
}

func (r *inbound) forRaft() *pb.Message {
	m := &r.message
	m.Type, m.To, m.From, m.Term = &r.kind, &r.to, &r.from, &r.term
	m.LogTerm, m.Index, m.Commit = &r.logTerm, &r.index, &r.commit
	m.RejectHint, m.Reject, m.Context, m.Entries = &r.hint, &r.reject, bytes.Clone(r.context), r.entries
	return m
}

func (r *raftMessage) Code(c *wire.Coder) {
	wire.Number(c, &r.kind)
	for _, v := range [...]*uint64{&r.to, &r.from, &r.term, &r.logTerm, &r.index, &r.commit, &r.hint} {
		c.Uint(v)
	}
	c.Bool(&r.reject)
	c.Bytes(&r.context)
	wire.CodeEntries(c, &r.entries)
}

// members is a group's Raft configuration, as of the entry at index. It is never stored: a process
// that restarts is told it, or makes a new one in a recovery.
type members struct {
	index uint64
	// outgoing is the previous set of voters, while a seat's id is being replaced.
	voters, outgoing, learners []uint64
}

func (m *members) Code(c *wire.Coder) {
	c.Uint(&m.index)
	wire.List(c, &m.voters, c.Uint)
	wire.List(c, &m.outgoing, c.Uint)
	wire.List(c, &m.learners, c.Uint)
}

func (m *members) confState() *pb.ConfState {
	return &pb.ConfState{
		Voters: m.voters, VotersOutgoing: m.outgoing, Learners: m.learners,
		AutoLeave: new(len(m.outgoing) > 0),
	}
}

func (m *members) votes(id uint64) bool { return slices.Contains(m.voters, id) }

func (m *members) has(id uint64) bool { return m.votes(id) || slices.Contains(m.learners, id) }

// voterAt returns the id that votes for a seat, or zero.
func (m *members) voterAt(seat int) uint64 {
	if i := slices.IndexFunc(m.voters, func(id uint64) bool { return seatOf(id) == seat }); i >= 0 {
		return m.voters[i]
	}
	return 0
}

// appendAt appends a seat's voter and its learners.
func (m *members) appendAt(ids []uint64, seat int) []uint64 {
	for _, some := range [...][]uint64{m.voters, m.learners} {
		for _, id := range some {
			if seatOf(id) == seat {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// quorum reports whether the ids for which yes holds can commit an entry.
func (m *members) quorum(yes func(id uint64) bool) bool {
	most := func(ids []uint64) bool {
		count := 0
		for _, id := range ids {
			if yes(id) {
				count++
			}
		}
		return 2*count > len(ids)
	}
	return most(m.voters) && (len(m.outgoing) == 0 || most(m.outgoing))
}

// silentLogger drops Raft's chatter and keeps its assertions.
type silentLogger struct{}

var _ raft.Logger = silentLogger{}

func (silentLogger) Debug(...any)              {}
func (silentLogger) Debugf(string, ...any)     {}
func (silentLogger) Info(...any)               {}
func (silentLogger) Infof(string, ...any)      {}
func (silentLogger) Warning(...any)            {}
func (silentLogger) Warningf(string, ...any)   {}
func (silentLogger) Error(...any)              {}
func (silentLogger) Errorf(string, ...any)     {}
func (silentLogger) Fatal(v ...any)            { panic(fmt.Sprint(v...)) }
func (silentLogger) Fatalf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
func (silentLogger) Panic(v ...any)            { panic(fmt.Sprint(v...)) }
func (silentLogger) Panicf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
