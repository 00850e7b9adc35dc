package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/wait"
)

// A host that joins a running chip has a chip file that names itself and at least one member, in any order. So it
// learns its place, and the founders', only from their greeting.

// errEnrolled says that the host's state has been written, with another place than its RPC server was opened for.
var errEnrolled = errors.New("the host has been enrolled")

// readdressed gives hosts the addresses that the chip file has for them, which may have changed.
func readdressed(hosts, file []config.Host) []config.Host {
	hosts = slices.Clone(hosts)
	for i, h := range hosts {
		if place := statedir.PlaceOf(file, h.Name); place >= 0 {
			hosts[i] = file[place]
		}
	}
	return hosts
}

// noteMoves is readdressed for the hosts whose addresses are in decrees. The chip file wins only where it has been changed,
// and to an address that is new: one that is merely out of date must not undo a `hosts add`.
func (c *Chip) noteMoves(file []config.Host) {
	r, all := c.Membership(), c.AllHosts()
	filed, moves := map[string]string{}, map[int]hostnet.Move{}
	maps.Copy(filed, c.Filed)
	maps.Copy(moves, c.Moves)
	for _, h := range file {
		host := statedir.PlaceOf(all, h.Name)
		wished := func(d members.Decree) bool { return d.Wish.Host == host && d.Wish.Address == h.Address }
		switch {
		case host < 0 || h.Address == filed[h.Name]:
		case r.Wish(host).Address == h.Address:
			delete(moves, host)
		case r.Wish(host).Address != "" && !slices.ContainsFunc(r.Decrees(), wished):
			moves[host] = hostnet.Move{Address: h.Address, After: r.Len()}
		}
		filed[h.Name] = h.Address
	}
	c.Filed, c.Moves = filed, moves
}

// publishAddresses puts the chip file's addresses, and some moves, in force for all processes of this host.
func (c *Chip) publishAddresses(moves map[int]hostnet.Move) error {
	var founders []string
	for _, h := range c.Hosts {
		founders = append(founders, h.Address)
	}
	return hostnet.PublishAddresses(c.Instances(), founders, moves)
}

// followMoves is for a host that has been away. It cannot tell whether a decree that it learns is later than its chip file, or old news.
// The others can: where one of them has a move that still holds, to the address that the file has here too, it is the file that wins.
func (c *Chip) followMoves(ctx context.Context, file []config.Host) {
	const askEvery = time.Second
	for settled := 0; wait.Sleep(ctx, askEvery); { // for so many decrees
		if r := c.Membership(); r.Len() != settled && c.learnMoves(ctx, r, file) {
			settled = r.Len()
		}
	}
}

// learnMoves reports whether there is no more to learn until the next decree.
func (c *Chip) learnMoves(ctx context.Context, r *members.Membership, file []config.Host) bool {
	all := c.AllHosts()
	overruled := slices.DeleteFunc(slices.Clone(file), func(h config.Host) bool { return statedir.PlaceOf(all, h.Name) < 0 || slices.Contains(all, h) })
	if len(overruled) == 0 {
		return true
	}
	others := c.Others(c.Here)
	heard, moves := c.peers().greetings(ctx, others), map[int]hostnet.Move{}
	maps.Copy(moves, c.Instances().Moves)
	learnt := false
	for _, g := range heard {
		for _, h := range overruled {
			host := statedir.PlaceOf(all, h.Name)
			if move := g.Moves[host]; move.Address == h.Address && members.Agree(g.Decrees, r.Decrees()) && move.Holds(r.With(g.Decrees), host) {
				moves[host], learnt = move, true
			}
		}
	}
	return (!learnt || c.publishAddresses(moves) == nil) && len(heard) == len(others)
}

// adopt makes c the chip of a record, as its host of this name. It reports false if the record has none.
func (c *Chip) adopt(record greeting, name string) (bool, error) {
	c.Founders, c.ImageName, c.Image = record.Founders, record.ImageName, record.Image
	c.HostMemory, c.Booted, c.JobBase, c.Weights = record.HostMemory, record.Booted, record.JobBase, record.Weights
	c.FounderCores, c.WasLarge, c.SharesRoot = record.FounderCores, record.Description.WasLarge, record.Description.SharesRoot
	file := c.Hosts
	c.Hosts, c.Filed, c.Moves = readdressed(record.Description.Hosts, file), record.Filed, record.Moves
	if len(record.Decrees) > c.Membership().Len() {
		if err := hostnet.SaveMembership(c.Instances(), record.Decrees); err != nil {
			return false, err
		}
	}
	c.Here = statedir.PlaceOf(c.AllHosts(), name)
	c.noteMoves(file)
	return c.Here >= 0, nil
}

// enrol returns the chip that has been founded, as soon as that knows of this host.
func (o *rpcServer) enrol(ctx context.Context, waiting func(string)) (Chip, error) {
	for {
		c := *o.chip.Load()
		self := c.Hosts[c.Here]
		record, err := o.found(ctx, waiting)
		if err != nil {
			return c, err
		}
		o.sought.Store(&record.Founders[0])
		if known, err := c.adopt(record, self.Name); known || err != nil {
			c.filler, c.fills = record.Filler, record.Filler == o.process
			return c, cmp.Or(err, c.markUnfilled(record.Unfilled))
		}
		waiting(fmt.Sprintf("waiting for `rookery hosts add %s %s` on one of the chip's hosts", self.Name, self.Address))
		wait.Sleep(ctx, controller.HeartbeatEvery)
	}
}
