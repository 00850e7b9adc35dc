package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// Description.Hosts are those that founded the chip. The membership says what has become of them, and who has come since.

// The states of a host, besides Unreachable.
const (
	HostUp = "up"
	// Ailing is a member that is too slow to run kernels, or whose disk is full or fails.
	Ailing = "ailing"
	// Joining and Leaving are on their way, as a person has asked or because one that was lost is back.
	Joining = "joining"
	Leaving = "leaving"
	// Absent is wanted, and is no member: it was lost, or is yet to be started.
	Absent = "absent"
	// Removed was asked to leave, and has.
	Removed = "removed"
)

// HostStatus is what `rookery hosts list` prints of one host.
type HostStatus struct {
	config.Host
	Member bool   `json:"member"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Kernels are those whose own instances it has.
	Kernels []int `json:"kernels"`
	// Version is that of its program, if it answers.
	Version string `json:"version,omitempty"`
	// Vitals are what its health is judged by.
	Vitals members.Vitals `json:"vitals,omitzero"`

	// isPutOff says that its coming or going waits for room, and lacksRoom that another plan waits for room there.
	isPutOff, lacksRoom bool
}

// HostList asks every host at once how it is.
func (c *Chip) HostList(ctx context.Context) []HostStatus { return askAfresh(ctx, c, c.feelHosts) }

// askAfresh asks a second time if the first has brought decrees. A machine outside has its own from one host, which may be
// cut off and know nothing of its removal.
func askAfresh[T any](ctx context.Context, c *Chip, ask func(context.Context) T) T {
	known := c.Membership().Len()
	answer := ask(ctx)
	if c.IsOutside() && c.Membership().Len() > known && ctx.Err() == nil {
		return ask(ctx)
	}
	return answer
}

func (c *Chip) feelHosts(ctx context.Context) []HostStatus {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	r := c.Membership()
	hosts, layout := c.AllHosts(), r.Layout()
	list := make([]HostStatus, r.Hosts())
	heartbeats := make([]*controller.Heartbeat, len(list))
	_ = parallel.Each(len(list), max(1, len(list)), func(host int) error {
		s, wanted := &list[host], r.Wish(host).Wanted
		*s = HostStatus{Host: hosts[host], Member: layout.IsMember(host), State: Removed, Kernels: []int{}}
		for kernel := range c.Kernels() {
			if layout.HostOf(kernel) == host {
				s.Kernels = append(s.Kernels, kernel)
			}
		}
		if !r.Concerns(host) {
			return nil
		}
		o, err := c.peers().askRPCServer(ctx, host, rpc{Verb: feel, Known: r.Len()})
		if c.IsOutside() {
			c.Instances().Knowing(o.Heartbeat.Decrees)
		}
		if s.Version, s.Vitals = o.Version, o.Heartbeat.Vitals; err == nil && s.Member {
			heartbeats[host] = &o.Heartbeat
		}
		switch {
		case err != nil && s.Member:
			s.State = Unreachable
		case err != nil:
			s.State = Absent
		case !s.Member:
			s.State = Joining
		case !wanted:
			s.State = Leaving
		case o.Heartbeat.Ailment != "":
			s.State = Ailing
		default:
			s.State = HostUp
		}
		if s.Reason = o.Heartbeat.Ailment; s.State == Joining && s.Reason != "" { // no plan is made for one that ails
			room, measured := c.measureRooms(ctx, []int{host})[host]
			s.isPutOff = s.Vitals.Full || measured && room.Free < s.Vitals.Reserve
		}
		return nil
	})
	for host, s := range list {
		if ailment := controller.ConsensusOn(host, heartbeats); ailment != "" && s.State == HostUp {
			list[host].State, list[host].Reason = Ailing, ailment
		}
	}
	notePutOff(list, heartbeats, r.Len())
	return list
}

// AddHost asks for a host to be made a member as soon as it runs, or gives one that is known a new address. It reports
// whether the host runs already.
func (c *Chip) AddHost(ctx context.Context, h config.Host) (runs bool, err error) {
	if _, _, err := net.SplitHostPort(h.Address); err != nil || h.Name == "" {
		return false, fmt.Errorf("a host needs a name and an address like HOST:PORT, and has %q and %q", h.Name, h.Address)
	}
	before, ran := c.greetAt(ctx, h.Address)
	if other := c.nameIn(before); other != "" && other != h.Name {
		return false, fmt.Errorf("it is host %s that answers at %s: each host needs an address of its own", other, h.Address)
	}
	host, err := c.wish(ctx, func(r *members.Membership, hosts []config.Host) (members.Wish, error) {
		host := statedir.PlaceOf(hosts, h.Name)
		taken := slices.IndexFunc(hosts, func(other config.Host) bool { return other.Address == h.Address })
		switch {
		case taken >= 0 && taken != host && r.Concerns(taken):
			return members.Wish{}, fmt.Errorf("host %s has the address %s: remove that one first", hosts[taken].Name, h.Address)
		case (host < 0 || !r.Wish(host).Wanted) && countWanted(r) >= c.Kernels():
			return members.Wish{}, fmt.Errorf("a chip of %d kernels can have no more than %[1]d hosts", c.Kernels())
		case host < 0 && len(hosts) == len(c.Hosts)+members.MostInvited:
			return members.Wish{}, fmt.Errorf("%d hosts have been added, which is the most: give this one the name of one that was removed", members.MostInvited)
		case host < 0:
			host = len(hosts)
		}
		return members.Wish{Host: host, Name: h.Name, Address: h.Address, Wanted: true}, nil
	})
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	if _, err = c.peers().askRPCServer(ctx, host, rpc{Verb: greet}); errors.Is(err, hostnet.ErrRefused) {
		return false, err
	}
	// One that was waiting to be added closes its port for a moment as soon as it learns of that.
	return err == nil || ran && before.Founders == nil, nil
}

// whoAnswers returns the name of the host of this chip that is at an address, if any is.
func (c *Chip) whoAnswers(ctx context.Context, address string) string {
	g, _ := c.greetAt(ctx, address)
	return c.nameIn(g)
}

func (c *Chip) greetAt(ctx context.Context, address string) (_ greeting, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	caller := &Chip{Dir: statedir.Dir{Here: hostnet.Outside, Key: c.Key, Build: c.Build}}
	caller.Hosts = []config.Host{{Name: address, Address: address}}
	o, err := caller.ask(ctx, 0, rpc{Verb: greet})
	if err != nil {
		return greeting{}, false
	}
	return o.Greeting, true
}

// nameIn returns the name of the host that has sent a greeting, if it is one of this chip.
func (c *Chip) nameIn(g greeting) string {
	if c.Founders == nil || !slices.Equal(g.Founders, c.Founders) {
		return ""
	}
	return c.HostName(g.Here)
}

// RemoveHost asks for a host to be drained, and not to be taken in again.
func (c *Chip) RemoveHost(ctx context.Context, name string) error {
	if _, err := c.HostNamed(name); err != nil {
		return err
	}
	_, err := c.wish(ctx, func(r *members.Membership, hosts []config.Host) (members.Wish, error) {
		host := statedir.PlaceOf(hosts, name)
		if host < 0 {
			return members.Wish{}, fmt.Errorf("the chip has been put back to a backup that has no host %q", name)
		}
		w := r.Wish(host)
		staying := slices.DeleteFunc(r.Layout().Members(), func(host int) bool { return host == w.Host || !r.Wish(host).Wanted })
		if r.Layout().IsMember(w.Host) && len(staying) < replica.LeastHosts {
			return w, fmt.Errorf("a chip keeps at least %d hosts, and only %d would be left: add another first", replica.LeastHosts, len(staying))
		}
		w.Name, w.Wanted = name, false
		return w, nil
	})
	return err
}

func countWanted(r *members.Membership) (count int) {
	for host := range r.Hosts() {
		if r.Wish(host).Wanted {
			count++
		}
	}
	return count
}

// wish has a wish decreed, which is made anew for each membership that it might follow. It returns the host that it is for.
func (c *Chip) wish(ctx context.Context, makeWish func(*members.Membership, []config.Host) (members.Wish, error)) (host int, err error) {
	const patience, longestPause = 30 * time.Second, 500 * time.Millisecond
	if len(c.Hosts) < replica.LeastHosts {
		return 0, fmt.Errorf("only a chip that began on %d hosts or more can change them: see docs/hosts.md", replica.LeastHosts)
	}
	if err := c.CheckUsable(); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// The chip may be put back to a backup between two tries, and its hosts must not then learn from here what was given up.
	proposer := members.Proposer{Ask: func(ctx context.Context, host int, req members.Request) (members.Answer, error) {
		o, err := c.peers().askRPCServer(ctx, host, rpc{Verb: decide, Request: req, Known: len(req.Decrees)})
		return o.Answer, err
	}}
	for err = members.ErrNoMajority; ctx.Err() == nil; time.Sleep(rand.N(longestPause)) {
		r := c.Membership()
		w, refusal := makeWish(r, c.AllHosts()[:r.Hosts()])
		if refusal != nil {
			return 0, refusal
		}
		var next *members.Membership
		if next, err = proposer.Propose(ctx, r, members.Decree{Wish: w}); err != nil {
			continue
		}
		c.peers().proclaim(ctx, next)
		if next.Decrees()[r.Len()].Wish == w {
			return w.Host, nil
		}
	}
	return 0, fmt.Errorf("%w, and may yet: see `rookery hosts list %s`", cmp.Or(err, members.ErrNoMajority), c.Flags())
}

// AwaitHost returns when a host is a member, or is none, and every log has all its copies. It fails if somebody has asked
// for the opposite by then, since the caller may go on to switch the host off. So it does if the seats would not fit.
func (c *Chip) AwaitHost(ctx context.Context, name string, member bool) error {
	host, err := c.HostNamed(name)
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() { abort(c.AwaitAnother(ctx)) }()
	var putOff HostStatus
	listIfDue := c.hostLister(ctx)
	err = wait.Until(ctx, func() bool {
		c.peers().catchUp(ctx)
		list, r := listIfDue(), c.Membership()
		if host < len(list) && list[host].isPutOff && list[host].Member != member && r.Wish(host).Wanted == member {
			putOff = list[host]
			return true
		}
		// A plan that was made for the opposite wish may still be finished.
		return r.Layout().IsMember(host) == member && isSettled(r, list) || r.Wish(host).Wanted != member || c.processes().IsDown()
	})
	if errors.Is(err, statedir.ErrAnotherChip) {
		return err
	} else if err != nil {
		return fmt.Errorf("the chip goes on with it by itself (see `rookery hosts list %s`): %w", c.Flags(), err)
	} else if putOff.isPutOff {
		return c.stay(ctx, host, putOff)
	}
	if c.Membership().Wish(host).Wanted == member {
		err = c.Ready(ctx)
	}
	if c.Membership().Wish(host).Wanted != member {
		return fmt.Errorf("somebody has asked for the opposite for host %s meanwhile: see `rookery hosts list %s`", name, c.Flags())
	}
	return err
}

// hostLister returns a function for a wait to call at each look. That gives HostList now and then, and otherwise nothing.
func (c *Chip) hostLister(ctx context.Context) func() []HostStatus {
	asked := time.Now()
	return func() (list []HostStatus) {
		if time.Since(asked) > controller.CensusEvery {
			list, asked = c.HostList(ctx), time.Now()
		}
		return list
	}
}

// isSettled reports that no plan is under way or to come. Where a member is yet to leave, the seats may not settle before another host has come.
func isSettled(r *members.Membership, list []HostStatus) bool {
	layout := r.Layout()
	isLeaving := func(host int) bool { return !r.Wish(host).Wanted }
	lacksRoom := func(s HostStatus) bool { return s.lacksRoom }
	return !layout.Planning() && (slices.ContainsFunc(layout.Members(), isLeaving) || layout.IsSettled() || slices.ContainsFunc(list, lacksRoom))
}

// awaitSettled is for a chip that is ready. After a loss its seats may yet have to move, if it is to bear all the next.
func (c *Chip) awaitSettled(ctx context.Context) error {
	if isSettled(c.Membership(), nil) {
		return nil
	}
	listIfDue := c.hostLister(ctx)
	if err := wait.Until(ctx, func() bool {
		list := listIfDue()
		return isSettled(c.Membership(), list) || c.processes().IsDown()
	}); err != nil {
		return fmt.Errorf("the chip runs, but some of its seats have yet to move: %w", err)
	}
	return c.Ready(ctx)
}
