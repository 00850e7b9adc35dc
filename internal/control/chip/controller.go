package chip

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/control/controller"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// newController makes that of a host. first says that the host has had no earlier process. memory counts unless it is a founder.
func newController(c *Chip, process string, first bool, memory config.Bytes, say func(string)) (*controller.Controller, error) {
	if c.Here < len(c.HostMemory) {
		memory = c.ownMemory()
	}
	return controller.New(controller.Config{
		Here: c.Here, Process: process, First: first, Memory: memory, Patience: c.Patience(), Say: say,
		Peers: otherHosts{c}, Disk: stateFolder{c}, Processes: ownProcesses{c},
	})
}

// otherHosts is a controller's Peers.
type otherHosts struct{ *Chip }

func (c otherHosts) Feel(ctx context.Context, host int, talk func(net.Conn) error) error {
	return c.peers().call(ctx, host, rpc{Verb: keepFeeling, From: c.Here}, talk)
}

func (c otherHosts) Ask(ctx context.Context, host int, req members.Request) (members.Answer, error) {
	return c.peers().askAcceptor(ctx, host, req)
}

func (c otherHosts) Proclaim(ctx context.Context, r *members.Membership) { c.peers().proclaim(ctx, r) }

func (c otherHosts) MeasureRooms(ctx context.Context, hosts []int) map[int]controller.DiskRoom {
	return c.measureRooms(ctx, hosts)
}

func (c otherHosts) StockAll(ctx context.Context, leaving int) error { return c.stockAll(ctx, leaving) }

func (c otherHosts) Census(ctx context.Context, ids []int, how controller.Depth) replica.Census {
	census := replica.Census{}
	for _, inst := range c.query(ctx, ids, how) {
		if inst.onlyUnstocked { // a change of seats takes no copy of a folder away, but for the one that waits for stockAll
			inst.State = instance.Up
		}
		if inst.State == instance.Up || inst.State == instance.CatchingUp || inst.State == instance.Refused {
			census[inst.ID] = replica.Status{State: inst.State, Seating: inst.seating}
		}
	}
	return census
}

// stateFolder is a controller's Disk.
type stateFolder struct{ *Chip }

func (c *Chip) voteFile() string { return c.Path("vote.json") }

func (c stateFolder) ReadVote() (*members.Vote, error) {
	vote := new(members.Vote)
	switch text, err := os.ReadFile(c.voteFile()); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && hostfile.UnmarshalSummed(text, vote) != nil:
		return nil, nil
	case err != nil:
		return nil, err
	}
	return vote, nil
}

func (c stateFolder) WriteVote(v members.Vote) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return hostfile.Write(c.voteFile(), hostfile.WithSum(text))
}

func (c stateFolder) SaveMembership(decrees []members.Decree) error {
	return hostnet.SaveMembership(c.Instances(), decrees)
}

func (c stateFolder) SaveAdvice(a hostnet.Advice) error { return hostnet.SaveAdvice(c.Instances(), a) }

// ownProcesses is a controller's Processes.
type ownProcesses struct{ *Chip }

func (c ownProcesses) Announce() { hostnet.Announce(c.Instances()) }

func (c ownProcesses) LookAgain() {
	_, _ = c.SupervisorProcess().Signal(supervisor.LookAgain) // it looks by itself too
}

func (c ownProcesses) IsDown() bool { return c.processes().IsDown() }

func (c ownProcesses) Memo() replica.MemoName { return replica.MemoName(c.owner.Memo.Load()) }
