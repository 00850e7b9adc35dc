package chip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A controller is the part of `rookery host` that keeps the membership. Each feels the others' heartbeats (heartbeat.go) and votes. The first
// member that is well also proposes the changes that are due (changes.go). Two may do so at once, which costs only time.
type controller struct {
	chip     *Chip
	process  string // the RPC server's
	say      func(string)
	acceptor *members.Acceptor
	// changed has a token if the instances may not have been told the latest membership and advice.
	changed chan struct{}
	// advising keeps old advice from being written over new.
	advising sync.Mutex
	// weighedAt is when makeChanges last saw the weights change.
	weighedAt time.Time
	// shortages are those that it last found, however new.
	shortages []shortage

	mu      sync.Mutex
	own     heartbeat
	peers   map[int]*peer
	shunned []int
	// cannotKeep is why the store has failed to take the jobs' files, for as long as it does.
	cannotKeep error
	// alertUntil is how long heartbeats are felt at secondLook, and watchUntil how long those of all hosts are at each beat.
	alertUntil, watchUntil time.Time
}

func (c *Chip) voteFile() string { return c.Path("vote.json") }

// newController reads the host's vote. first says that the host has had no earlier process. memory counts unless it is a founder.
func newController(c *Chip, process string, first bool, memory config.Bytes, say func(string)) (*controller, error) {
	s := &controller{chip: c, process: process, say: say, changed: make(chan struct{}, 1), peers: map[int]*peer{}}
	s.own.Memory, s.own.Marked = memory, first
	if c.Here < len(c.HostMemory) {
		s.own.Memory = c.ownMemory()
	}
	vote := new(members.Vote)
	text, err := os.ReadFile(c.voteFile())
	switch {
	case first:
		err = s.SaveVote(*vote)
	case errors.Is(err, fs.ErrNotExist) || err == nil && hostfile.UnmarshalSummed(text, vote) != nil:
		vote, err = nil, nil
	case vote.Number == c.Membership().Len():
		s.shun(*vote)
	}
	s.acceptor = members.NewAcceptor(c.Here, s, c.Membership(), vote, first)
	return s, err
}

// run starts all that a controller does, until ctx is done.
func (s *controller) run(ctx context.Context, first bool) {
	s.announceSoon()
	go s.keepPools(ctx, first)
	go s.chip.standSentry(ctx, s.missesHosts)
	for _, duty := range []func(context.Context){s.announce, s.recall, s.feelAll, s.examine, s.makeChanges} {
		go duty(ctx)
	}
}

// SaveMembership is part of members.Storage, as are SaveVote and Misses.
func (s *controller) SaveMembership(r *members.Membership) error {
	old := s.chip.Membership()
	if err := hostnet.SaveMembership(s.chip.Instances(), r.Decrees()); err != nil {
		return err
	}
	s.shun(members.Vote{})
	for _, d := range r.Decrees()[min(old.Len(), r.Len()):] {
		next := old.With(append(old.Decrees(), d))
		for host := range next.Hosts() {
			switch was, is := old.Layout().IsMember(host), next.Layout().IsMember(host); {
			case d.Change.Kind == replica.Lose && was && !is:
				s.say(fmt.Sprintf("host %s was not heard from, and its instances have moved; it will be taken in again if it comes back", s.chip.HostName(host)))
			case was && !is:
				s.say(fmt.Sprintf("host %s has been drained", s.chip.HostName(host)))
			case !was && is:
				s.say(fmt.Sprintf("host %s has joined", s.chip.HostName(host)))
			}
		}
		if was, is := len(old.Layout().Seats(0)), len(next.Layout().Seats(0)); was != is {
			s.say(fmt.Sprintf("each kernel now has %d seats", is))
		}
		old = next
	}
	return nil
}

func (s *controller) SaveVote(v members.Vote) error {
	err := s.chip.writeVote(v)
	if err == nil && s.shun(v) { // before the vote is counted
		hostnet.Announce(s.saveAdvice())
	}
	return err
}

func (c *Chip) writeVote(v members.Vote) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return hostfile.Write(c.voteFile(), hostfile.WithSum(text))
}

func (s *controller) Misses(host int) bool { return s.peer(host).silence() >= s.chip.Patience() }

// shun keeps the instances from a host whose loss the vote is for, and reports whether it is for any.
func (s *controller) shun(v members.Vote) bool {
	defer s.announceSoon()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned = nil
	if v.Decree.Change.Kind == replica.Lose {
		s.shunned = []int{v.Decree.Change.Host}
	}
	return s.shunned != nil
}

// saveAdvice writes what the instances are to know, and returns the chip to announce it to. If that fails the disk is
// full, and they have stopped anyway.
func (s *controller) saveAdvice() hostnet.Chip {
	chip := s.chip.Instances()
	s.advising.Lock()
	defer s.advising.Unlock()
	if hostnet.SaveAdvice(chip, s.advice()) != nil {
		time.AfterFunc(heartbeatEvery, s.announceSoon)
	}
	return chip
}

func (s *controller) advice() (a hostnet.Advice) {
	for _, host := range s.chip.Layout().Members() {
		if s.ailmentOf(host) != "" {
			a.Ailing = append(a.Ailing, host)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	a.Shunned = s.shunned
	return a
}

func (s *controller) announceSoon() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// announceEvery is how often the instances are told though nothing has changed. A call can fail, and so can an instance's reading of the
// files. One that is left with an old Layout is heard by nobody.
const announceEvery = 10 * time.Second

// announce never waits for an instance that is paused, which finds the call when it wakes.
func (s *controller) announce(ctx context.Context) {
	var told hostnet.Advice
	again := time.NewTicker(announceEvery)
	defer again.Stop()
	for decrees := -1; ; {
		select {
		case <-ctx.Done():
			return
		case <-again.C:
			go hostnet.Announce(s.chip.Instances())
			continue
		case <-s.changed:
		}
		advice, chip := s.advice(), s.saveAdvice()
		if chip.Membership().Len() != decrees || !slices.Equal(advice.Ailing, told.Ailing) || !slices.Equal(advice.Shunned, told.Shunned) {
			_, _ = s.chip.SupervisorProcess().Signal(supervisor.LookAgain) // it looks by itself too
			go hostnet.Announce(chip)
			told, decrees = advice, chip.Membership().Len()
		}
	}
}

// recall gets the host its vote back, whenever it has none.
func (s *controller) recall(ctx context.Context) {
	for wait.Sleep(ctx, heartbeatEvery) {
		r, _, votes := s.acceptor.State()
		if votes {
			continue
		}
		var mu sync.Mutex
		answers, hosts, claim := map[int]members.Answer{}, r.Layout().Members(), s.acceptor.Claim()
		asking, cancel := context.WithTimeout(ctx, members.AskTime)
		_ = parallel.Each(len(hosts), len(hosts), func(i int) error {
			if answer, err := s.chip.peers().askAcceptor(asking, hosts[i], claim); err == nil {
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
