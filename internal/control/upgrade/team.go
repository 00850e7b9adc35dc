package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/release"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// The hosts switch by a two-phase commit, which spec/upgrade models. Followers call the leader once, while no chip uses its port,
// and keep that connection. If one breaks before the commit, every host gives up.
//
// Invariant: the leader commits only when every follower has fenced its folder, and a fenced follower goes neither
// forward nor back until it has learned what the leader did.

// A hello is a follower's first message.
type hello struct {
	Name, Version string
	// Founders and Members are those of its old chip.
	Founders         []string
	Members          []string
	EndJobs, WasIdle bool
	// Ended lists the jobs that it has ended on the old chip.
	Ended []message.JobID
	// InDoubt, if it is set, has the founders of the staged chip that its folder is fenced for. It then only wants a verdict.
	InDoubt []string
}

// A team is the leader, and its connections to the followers.
type team struct {
	leader    *host
	followers []*peer
}

func (h *host) hello() hello {
	own := hello{Version: release.Version(), Founders: h.old.chip.Founders, EndJobs: h.EndJobs, WasIdle: h.wasIdle, Ended: h.ended}
	for _, m := range h.members() {
		own.Members = append(own.Members, m.Name)
	}
	own.Name = own.Members[h.place()]
	return own
}

// gather returns when every other member has called. From then on, the loss of one calls abort.
func (h *host) gather(ctx context.Context, abort context.CancelCauseFunc) (_ *team, err error) {
	t := &team{leader: h}
	if len(h.members()) <= 1 {
		return t, nil
	}
	h.Step("meeting the other hosts")
	calls, stop, err := listen(ctx, h.members()[0].Address, h.old.chip.Key)
	if err != nil {
		return nil, err
	}
	defer stop()
	own, said := h.hello(), ""
	for {
		t.followers = slices.DeleteFunc(t.followers, (*peer).isLost)
		missing := slices.DeleteFunc(slices.Clone(own.Members[1:]), func(name string) bool {
			return slices.ContainsFunc(t.followers, func(p *peer) bool { return p.name == name })
		})
		if len(missing) == 0 {
			break
		}
		if list := strings.Join(missing, ", "); list != said {
			h.Say("waiting for `rookery upgrade` on " + list)
			said = list
		}
		select {
		case <-ctx.Done():
			t.dismiss(context.Cause(ctx))
			return nil, context.Cause(ctx)
		case c := <-calls:
			t.admit(c, own)
		}
	}
	for _, p := range t.followers {
		p.onLoss(abort)
	}
	return t, nil
}

func (t *team) admit(c call, own hello) {
	var answer note
	switch {
	case c.InDoubt != nil: // this leader still has the old chip, so no earlier attempt has committed
		answer.Verdict = aborted
	case c.Version != own.Version:
		answer.Failure = fmt.Sprintf("it has %s, and this host has %s", release.Describe(own.Version), release.Describe(c.Version))
	case !slices.Equal(c.Founders, own.Founders):
		answer.Failure = "its folder holds another chip than this host's"
	case !slices.Equal(c.Members, own.Members) || c.Name == own.Name:
		answer.Failure = fmt.Sprintf("it knows the members %v, and this host %v: run the old chip until every instance is up", own.Members, c.Members)
	case slices.ContainsFunc(t.followers, func(p *peer) bool { return p.name == c.Name && !p.isLost() }):
		answer.Failure = "another process is upgrading host " + c.Name
	default:
		t.followers = append(t.followers, c.peer)
		t.leader.EndJobs, t.leader.wasIdle = t.leader.EndJobs || c.EndJobs, t.leader.wasIdle || c.WasIdle
		t.leader.ended = append(t.leader.ended, c.Ended...)
		return
	}
	c.peer.sendLast(answer)
}

// orderAll has every host carry out some orders, one after another.
func (t *team) orderAll(ctx context.Context, orders ...order) error {
	for _, o := range orders {
		t.send(o)
		if err := t.leader.perform(ctx, o); err != nil {
			return err
		}
		if err := t.awaitDone(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *team) orderFollowers(ctx context.Context, o order) error {
	if len(t.followers) > 0 {
		t.leader.Step("telling the other hosts")
	}
	t.send(o)
	return t.awaitDone(ctx)
}

func (t *team) send(o order) {
	for _, p := range t.followers {
		p.send(note{Order: &o})
	}
}

func (t *team) awaitDone(ctx context.Context) (failures error) {
	for _, p := range t.followers {
		_, err := p.receive(ctx)
		failures = errors.Join(failures, err)
	}
	return failures
}

// dismiss ends the connections, and tells the followers why if the upgrade has failed.
func (t *team) dismiss(cause error) {
	for _, p := range t.followers {
		if cause != nil {
			p.send(note{Failure: cause.Error()})
		}
		p.close()
	}
}

// follow carries out the leader's orders, until this host's folder has the new chip.
func (h *host) follow(ctx context.Context, abort context.CancelCauseFunc) error {
	h.Step("meeting the other hosts")
	first := h.members()[0]
	var leader *peer
	said := false
	err := poll(ctx, func() bool {
		var err error
		leader, err = dial(ctx, first, h.old.chip.Key, h.hello())
		if err != nil && !said {
			h.Say("waiting for `rookery upgrade` on " + first.Name)
			said = true
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	defer leader.close()
	leader.onLoss(abort)
	for {
		n, err := leader.receive(ctx)
		if err != nil {
			return err
		}
		if err := h.perform(ctx, *n.Order); err != nil {
			leader.send(note{Failure: err.Error()})
			return err
		}
		leader.send(note{})
		if n.Order.Do == finish {
			return nil
		}
	}
}

// resolveDoubt takes a fenced folder forward or back, once some host shows what the leader did.
func (h *host) resolveDoubt(ctx context.Context, staged *chip.Chip) error {
	old, err := chip.Open(h.work(retiredName))
	if err != nil {
		return err
	}
	keyFile := h.work("chip.key")
	if err := hostfile.Write(keyFile, staged.Key); err != nil {
		return err
	}
	h.Say(fmt.Sprintf("an upgrade was interrupted as the hosts switched: asking `rookery upgrade` or `rookery host` on %s what came of it", staged.Hosts[0].Name))
	var v verdict
	err = poll(ctx, func() bool {
		v = askForVerdict(ctx, staged, old, keyFile)
		return v != ""
	})
	switch {
	case err != nil:
		return err
	case v == aborted:
		return h.rollBack()
	case v == abandoned:
		if err := h.rollBack(); err != nil {
			return err
		}
		return errors.Join(fmt.Errorf("that upgrade did not go through, so the old chip stands, and %s runs it: "+
			"resume it here too, or run `rookery upgrade` on every host", staged.Hosts[0].Name), h.discardWork())
	}
	return h.decide()
}

func askForVerdict(ctx context.Context, staged, old *chip.Chip, keyFile string) verdict {
	question := hello{Name: staged.Hosts[staged.Here].Name, InDoubt: staged.Founders}
	if leader, err := dial(ctx, staged.Hosts[0], staged.Key, question); err == nil {
		defer leader.close()
		answer, _ := leader.receive(ctx)
		return answer.Verdict
	}
	for place, member := range staged.Hosts {
		running, err := chip.Connect(ctx, member.Address, keyFile)
		switch {
		case err == nil && slices.Equal(running.Founders, staged.Founders):
			return succeeded
		case place == 0 && errors.Is(err, hostnet.ErrRefused) && namesVersion(err, old.Build):
			return abandoned
		}
	}
	return ""
}

// namesVersion reports whether a host's refusal of this build names the version that it runs. That of every release does.
func namesVersion(refusal error, version string) bool {
	return strings.Contains(refusal.Error(), version)
}

// answerStragglers is for a leader that is run again after its commit. It cannot know whether any follower is still in doubt, so it
// answers for a while. One that comes later learns the same from any host that runs the new chip.
func answerStragglers(ctx context.Context, c *chip.Chip) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	calls, stop, err := listen(ctx, c.Hosts[0].Address, c.Key)
	if err != nil { // `rookery host` has the port
		return
	}
	defer stop()
	for range c.Hosts[1:] {
		select {
		case <-ctx.Done():
			return
		case caller := <-calls:
			answer := note{Failure: "it has been upgraded without this host: give this one an empty folder"}
			if slices.Equal(caller.InDoubt, c.Founders) {
				answer = note{Verdict: succeeded}
			}
			caller.peer.sendLast(answer)
		}
	}
}
