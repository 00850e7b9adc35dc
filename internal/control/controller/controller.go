// Package controller keeps a chip's membership on one of its hosts. It does no I/O but through the interfaces of world.go, so
// that its tests run whole chips of controllers under a fake clock.
package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// A Controller is the part of `rookery host` that keeps the membership. Each feels the others' heartbeats (heartbeat.go) and votes. The first
// member that is well also proposes the changes that are due (changes.go). Two may do so at once, which costs only time.
type Controller struct {
	here      int
	process   string
	patience  time.Duration
	say       func(string)
	net       Peers
	disk      Disk
	processes Processes

	acceptor *members.Acceptor
	// changed has a token if the instances may not have been told the latest membership and advice.
	changed chan struct{}
	// advising keeps old advice from being written over new.
	advising sync.Mutex
	// weighings are the changes of weights that makeChanges has seen.
	weighings members.Weighings
	// shortages are those that it last found, however new.
	shortages []Shortage

	mu      sync.Mutex
	own     Heartbeat
	peers   map[int]*peer
	shunned []int
	// cannotKeep is why the store has failed to take the jobs' files, for as long as it does.
	cannotKeep error
	// alertUntil is how long heartbeats are felt at secondLook, and watchUntil how long those of all hosts are at each beat.
	alertUntil, watchUntil time.Time
}

// Config describes a host to its Controller.
type Config struct {
	// Here is its place, and Process the random name of this life of it.
	Here    int
	Process string
	// First says that it has had no earlier process.
	First bool
	// Memory is what it has for the chip.
	Memory config.Bytes
	// Patience is the silence after which a host is lost.
	Patience time.Duration
	// Say is told what people should know.
	Say func(string)

	Peers     Peers
	Disk      Disk
	Processes Processes
}

// New reads the host's vote.
func New(c Config) (*Controller, error) {
	s := &Controller{
		here: c.Here, process: c.Process, patience: c.Patience, say: c.Say, net: c.Peers, disk: c.Disk, processes: c.Processes,
		changed: make(chan struct{}, 1), peers: map[int]*peer{}, own: Heartbeat{Memory: c.Memory, Marked: c.First},
	}
	vote, err := c.Disk.ReadVote()
	switch {
	case c.First:
		vote = new(members.Vote)
		err = s.SaveVote(*vote)
	case vote != nil && vote.Number == c.Disk.Membership().Len():
		s.shun(*vote)
	}
	s.acceptor = members.NewAcceptor(c.Here, s, c.Disk.Membership(), vote, c.First)
	return s, err
}

// Start begins all that a controller does, until ctx is done.
func (s *Controller) Start(ctx context.Context) {
	s.announceSoon()
	for _, duty := range []func(context.Context){s.announce, s.recall, s.feelAll, s.examine, s.makeChanges} {
		go duty(ctx)
	}
}

// Answer is the host's vote.
func (s *Controller) Answer(req members.Request) members.Answer { return s.acceptor.Answer(req) }

func (s *Controller) layout() replica.Layout { return s.disk.Membership().Layout() }

// SaveMembership is part of members.Storage, as are SaveVote and Misses.
func (s *Controller) SaveMembership(r *members.Membership) error {
	old := s.disk.Membership()
	if err := s.disk.SaveMembership(r.Decrees()); err != nil {
		return err
	}
	s.shun(members.Vote{})
	for _, d := range r.Decrees()[min(old.Len(), r.Len()):] {
		next := old.With(append(old.Decrees(), d))
		for host := range next.Hosts() {
			switch was, is := old.Layout().IsMember(host), next.Layout().IsMember(host); {
			case d.Change.Kind == replica.Lose && was && !is:
				s.say(fmt.Sprintf("host %s was not heard from, and its instances have moved; it will be taken in again if it comes back", s.net.HostName(host)))
			case was && !is:
				s.say(fmt.Sprintf("host %s has been drained", s.net.HostName(host)))
			case !was && is:
				s.say(fmt.Sprintf("host %s has joined", s.net.HostName(host)))
			}
		}
		if was, is := len(old.Layout().Seats(0)), len(next.Layout().Seats(0)); was != is {
			s.say(fmt.Sprintf("each kernel now has %d seats", is))
		}
		old = next
	}
	return nil
}

func (s *Controller) SaveVote(v members.Vote) error {
	err := s.disk.WriteVote(v)
	if err == nil && s.shun(v) { // before the vote is counted
		s.saveAdvice()
		s.processes.Announce()
	}
	return err
}

func (s *Controller) Misses(host int) bool { return s.peer(host).silence() >= s.patience }

// shun keeps the instances from a host whose loss the vote is for, and reports whether it is for any.
func (s *Controller) shun(v members.Vote) bool {
	defer s.announceSoon()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned = nil
	if v.Decree.Change.Kind == replica.Lose {
		s.shunned = []int{v.Decree.Change.Host}
	}
	return s.shunned != nil
}

// saveAdvice writes what the instances are to know. If that fails the disk is
// full, and they have stopped anyway.
func (s *Controller) saveAdvice() {
	s.advising.Lock()
	defer s.advising.Unlock()
	if s.disk.SaveAdvice(s.Advice()) != nil {
		time.AfterFunc(HeartbeatEvery, s.announceSoon)
	}
}

// Advice is what the instances are to know now.
func (s *Controller) Advice() (a hostnet.Advice) {
	for _, host := range s.layout().Members() {
		if s.ailmentOf(host) != "" {
			a.Ailing = append(a.Ailing, host)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	a.Shunned = s.shunned
	return a
}

func (s *Controller) announceSoon() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// announceEvery is how often the instances are told though nothing has changed. A call can fail, and so can an instance's reading of the
// files. One that is left with an old Layout is heard by nobody.
const announceEvery = 10 * time.Second

// announce never waits for an instance that is paused, which finds the call when it wakes.
func (s *Controller) announce(ctx context.Context) {
	var told hostnet.Advice
	again := time.NewTicker(announceEvery)
	defer again.Stop()
	for decrees := -1; ; {
		select {
		case <-ctx.Done():
			return
		case <-again.C:
			go s.processes.Announce()
			continue
		case <-s.changed:
		}
		advice, known := s.Advice(), s.disk.Membership().Len()
		s.saveAdvice()
		if known != decrees || !slices.Equal(advice.Ailing, told.Ailing) || !slices.Equal(advice.Shunned, told.Shunned) {
			s.processes.LookAgain()
			go s.processes.Announce()
			told, decrees = advice, known
		}
	}
}

// recall gets the host its vote back, whenever it has none.
func (s *Controller) recall(ctx context.Context) {
	for wait.Sleep(ctx, HeartbeatEvery) {
		r, _, votes := s.acceptor.State()
		if votes {
			continue
		}
		var mu sync.Mutex
		answers, hosts, claim := map[int]members.Answer{}, r.Layout().Members(), s.acceptor.Claim()
		asking, cancel := context.WithTimeout(ctx, members.AskTime)
		_ = parallel.Each(len(hosts), len(hosts), func(i int) error {
			if answer, err := s.net.Ask(asking, hosts[i], claim); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[hosts[i]] = answer
			}
			return nil
		})
		cancel()
		_ = s.acceptor.Recall(answers) // it is tried again
	}
}
