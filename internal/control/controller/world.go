package controller

import (
	"context"
	"net"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// Peers are the chip's hosts, this one included. Each call returns soon after its ctx is done.
type Peers interface {
	HostName(host int) string
	AddressOf(host int) string
	// Feel has talk speak with a host's AnswerHeartbeats. It fails with members.ErrOtherHistory if that is why the host refuses.
	Feel(ctx context.Context, host int, talk func(net.Conn) error) error
	// Ask is a members.Ask.
	Ask(ctx context.Context, host int, req members.Request) (members.Answer, error)
	// Proclaim tells all hosts of new decrees, and waits only for this one.
	Proclaim(ctx context.Context, r *members.Membership)
	// Census has the status of those of some instances that answer, and whose disks work.
	Census(ctx context.Context, ids []int, how Depth) replica.Census
	// MeasureRooms leaves out the hosts that do not answer.
	MeasureRooms(ctx context.Context, hosts []int) map[int]DiskRoom
	// StockAll has the other members fetch the files that only one has which is to leave.
	StockAll(ctx context.Context, leaving int) error
}

// A Depth is how hard an instance looks at its disk before it gives its status.
type Depth uint8

// The depths of instance.Query, Inspect and Verify.
const (
	Glance Depth = iota
	ReadBack
	Verify
)

// Disk is the host's state folder. The decrees and the vote are synced when the call returns.
type Disk interface {
	// Membership has all the decrees that were saved.
	Membership() *members.Membership
	SaveMembership([]members.Decree) error
	// ReadVote returns nil if the vote is missing or damaged.
	ReadVote() (*members.Vote, error)
	WriteVote(members.Vote) error
	SaveAdvice(hostnet.Advice) error
}

// Processes are the host's own.
type Processes interface {
	// Announce has the instances read the membership and the advice, and returns when those that answer have.
	Announce()
	// LookAgain has the supervisor start and end instances as the membership says.
	LookAgain()
	// IsDown reports that the chip has been taken down.
	IsDown() bool
	// Memo names the supervisor's memos.
	Memo() replica.MemoName
	// Measure times the host until ctx is done. It may do less while watched is false.
	Measure(ctx context.Context, watched func() bool) Meter
}

// A Meter has the latest timings of a host. Neither method waits.
type Meter interface {
	// Read leaves out Network, Full and Broken. The error is that of the last write to the disk.
	Read() (members.Vitals, error)
	// Device names the disk of the state folder.
	Device() string
}
