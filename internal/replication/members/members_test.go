package members

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rookery/internal/replication/replica"
)

// machine is a host and its disk.
type machine struct {
	mu       sync.Mutex
	acceptor *Acceptor
	saved    disk
	misses   bool
}

type disk struct {
	membership *Membership
	vote       *Vote
}

// process is the Storage of one Acceptor. The disk is no longer its own once another has started.
type process struct {
	*machine
	acceptor *Acceptor
}

func (p *process) save(change func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.machine.acceptor != p.acceptor {
		return errors.New("it is dead")
	}
	change()
	return nil
}

func (p *process) SaveMembership(r *Membership) error {
	return p.save(func() { p.saved.membership = r })
}
func (p *process) SaveVote(v Vote) error { return p.save(func() { p.saved.vote = &v }) }
func (p *process) Misses(int) bool       { return p.misses }

func (m *machine) start(here int, from *disk, first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if from != nil {
		m.saved = *from
	}
	p := &process{machine: m}
	p.acceptor = NewAcceptor(here, p, m.saved.membership, m.saved.vote, first)
	m.acceptor = p.acceptor
}

func (m *machine) look() (*Acceptor, disk) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.acceptor, m.saved
}

type cluster []*machine

func newCluster(founders, all int) (c cluster, founding *Membership) {
	founding = Found(replica.Layout{Kernels: 16, Hosts: founders})
	for host := range all {
		c = append(c, &machine{misses: true})
		c[host].start(host, &disk{founding, &Vote{}}, true)
	}
	return c, founding
}

// ask is slow, loses much, and delivers requests after their round has ended.
func (c cluster) ask(ctx context.Context, host int, req Request) (Answer, error) {
	answers := make(chan Answer, 1)
	go func() {
		time.Sleep(rand.N(2 * time.Second >> rand.IntN(4)))
		if acceptor, _ := c[host].look(); rand.IntN(5) > 0 {
			answer := acceptor.Answer(req)
			time.Sleep(rand.N(2 * time.Second >> rand.IntN(4)))
			answers <- answer
		}
	}()
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

func (c cluster) recall(ctx context.Context, host int) {
	acceptor, _ := c[host].look()
	r, _, votes := acceptor.State()
	if votes {
		return
	}
	answers, claim := map[int]Answer{}, acceptor.Claim()
	for _, other := range r.Layout().Members() {
		ctx, cancel := context.WithTimeout(ctx, AskTime)
		if answer, err := c.ask(ctx, other, claim); err == nil {
			answers[other] = answer
		}
		cancel()
	}
	_ = acceptor.Recall(answers) // it may have died meanwhile
}

// Proposers duel and hosts come and go, while one disk after another is emptied or put back as it was.
func TestNoTwoDecreesTakeOnePlace(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			c, founding := newCluster(4, 6)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var all sync.WaitGroup
			repeat := func(gap time.Duration, f func()) {
				all.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(rand.N(gap)) {
						f()
					}
				})
			}
			var mu sync.Mutex
			var made []Decree
			for host := range c {
				repeat(time.Second, func() { c.recall(ctx, host) })
				p, r := Proposer{Ask: c.ask}, founding
				repeat(20*time.Second, func() {
					kinds := []replica.ChangeKind{replica.Lose, replica.PlanAdd, replica.Finish}
					d := Decree{Change: replica.Change{Kind: kinds[rand.IntN(len(kinds))], Host: rand.IntN(len(c))}}
					if !r.Layout().Allows(d.Change) {
						d = Decree{Wish: Wish{Name: fmt.Sprint(rand.Int())}}
					}
					r, _ = p.Propose(ctx, r, d)
					mu.Lock()
					defer mu.Unlock()
					if common := min(len(made), r.Len()); !slices.Equal(made[:common], r.Decrees()[:common]) {
						t.Errorf("decrees differ within the first %d", common)
						cancel()
					} else if r.Len() > common {
						made = r.Decrees()
					}
				})
			}
			repeat(time.Second, func() {
				host := rand.IntN(len(c))
				_, old := c[host].look()
				time.Sleep(rand.N(10 * time.Second))
				c[host].start(host, []*disk{nil, &old, {membership: founding}}[rand.IntN(3)], false)
				for votes := false; !votes && ctx.Err() == nil; time.Sleep(time.Second) {
					acceptor, _ := c[host].look()
					_, _, votes = acceptor.State()
				}
			})
			all.Wait()
			time.Sleep(time.Minute)
			if len(made) < 10 {
				t.Errorf("only %d decrees were made", len(made))
			}
		})
	}
}

// Host 0 grants a slow proposer's request, and loses its disk. It recalls from the others before they have heard of that request, and
// helps a quick proposer to a decree. No time passes: that is how it looks to a proposer whose clock stands still, as in a suspended machine.
func TestAGrantEndsWithItsProcess(t *testing.T) {
	for _, accept := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, founding := newCluster(3, 3)
			wish := func(name string) Decree { return Decree{Wish: Wish{Name: name}} }
			goOn, made := make(chan struct{}), make(chan *Membership)
			answer := func(host int, req Request) (Answer, error) {
				acceptor, _ := c[host].look()
				return acceptor.Answer(req), nil
			}
			// Its ballot is the higher one if it is held up at the promise, and the lower one if at the vote.
			slow := Proposer{round: map[bool]uint64{false: 9}[accept], Ask: func(_ context.Context, host int, req Request) (Answer, error) {
				if host == 2 {
					return Answer{}, errors.New("it is cut off")
				}
				if host == 1 && req.Accept == accept {
					<-goOn
				}
				return answer(host, req)
			}}
			go func() {
				r, _ := slow.Propose(t.Context(), founding, wish("slow"))
				made <- r
			}()
			synctest.Wait()

			c[0].start(0, &disk{membership: founding}, false)
			recalled := map[int]Answer{}
			recalled[1], _ = answer(1, c[0].acceptor.Claim())
			recalled[2], _ = answer(2, c[0].acceptor.Claim())
			if err := c[0].acceptor.Recall(recalled); err != nil {
				t.Fatal(err)
			}
			quick := Proposer{round: 5, Ask: func(_ context.Context, host int, req Request) (Answer, error) {
				if host == 1 {
					return Answer{}, errors.New("it is cut off")
				}
				return answer(host, req)
			}}
			first, err := quick.Propose(t.Context(), founding, wish("quick"))
			close(goOn)
			if second := <-made; err != nil || second.Len() > 0 && !slices.Equal(first.Decrees(), second.Decrees()) {
				t.Errorf("the first decree is both %v and %v (%v)", first.Decrees(), second.Decrees(), err)
			}
		})
	}
}

func TestAHostIsLostOnlyIfAMajorityMissesIt(t *testing.T) {
	for missing, wanted := range []int{0, 0, 0, 1, 1} {
		c, founding := newCluster(5, 5)
		for _, m := range c[missing:] {
			m.misses = false
		}
		p := Proposer{Ask: func(_ context.Context, host int, req Request) (Answer, error) {
			return c[host].acceptor.Answer(req), nil
		}}
		if r, _ := p.Propose(t.Context(), founding, Decree{Change: replica.Change{Kind: replica.Lose, Host: 4}}); r.Len() != wanted {
			t.Errorf("missed by %d of 5, %d decrees were made", missing, r.Len())
		}
	}
}

func TestNoSeatsAreGivenUpForAHostThatIsHeardAndWanted(t *testing.T) {
	c, founding := newCluster(5, 5)
	objects := func(r *Membership) bool {
		return c[0].acceptor.Answer(Request{Decrees: r.Decrees(), Decree: Decree{Change: replica.Change{Kind: replica.PlanNarrow, Host: 4, Second: 4}}}).Objects
	}
	missed := objects(founding)
	c[0].misses = false
	heard, unwanted := objects(founding), objects(founding.With([]Decree{{Wish: Wish{Host: 4, Name: "e"}}}))
	if missed || !heard || unwanted {
		t.Errorf("it objects if the host is missed: %t; heard: %t; asked to leave: %t", missed, heard, unwanted)
	}
}

func TestHealth(t *testing.T) {
	quick, slow := Vitals{Disk: time.Millisecond}, Vitals{Disk: 400 * time.Millisecond}
	for name, c := range map[string]struct {
		own         func(second int, ailing bool) Vitals
		others      Vitals
		least, most int // times that it falls ill in an hour
	}{
		"slow everywhere":         {func(int, bool) Vitals { return slow }, slow, 0, 0},
		"slow for two seconds":    {func(s int, _ bool) Vitals { return pick(s%5 < 2, slow, quick) }, quick, 0, 0},
		"slow on and off":         {func(s int, _ bool) Vitals { return pick(s%12 < 6, slow, quick) }, quick, 1, 1},
		"full for a moment":       {func(s int, _ bool) Vitals { return Vitals{Full: s == 7} }, quick, 1, 1},
		"slow under its own load": {func(_ int, ailing bool) Vitals { return pick(ailing, quick, slow) }, quick, 2, 12},
	} {
		var h Health
		falls := 0
		for second := range 3600 {
			was := h.Ailment != ""
			h.Judge(time.Unix(int64(second), 0), c.own(second, was), []Vitals{c.others, c.others})
			if !was && h.Ailment != "" {
				falls++
			}
		}
		if falls < c.least || falls > c.most {
			t.Errorf("%s: it falls ill %d times", name, falls)
		}
	}
}

func pick(which bool, a, b Vitals) Vitals {
	if which {
		return a
	}
	return b
}

// A host is asked again and again, and each question takes as long as trip says at that time.
func TestReach(t *testing.T) {
	const usual, tick = 2 * time.Millisecond, 10 * time.Millisecond
	between := func(from, to time.Duration, slow func(at time.Duration) time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration {
			if at >= from && at < to {
				return slow(at)
			}
			return usual
		}
	}
	always := func(d time.Duration) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return d }
	}
	const s = time.Second
	for name, c := range map[string]struct {
		trip func(at time.Duration) time.Duration
		// It is complained of from between 5 s and by, until between from and to.
		by, from, to time.Duration
	}{
		"one late answer":     {trip: between(5*s, 6*s, always(s))},
		"60 ms away":          {between(5*s, 20*s, always(60*time.Millisecond)), 8 * s, 30 * s, 32 * s},
		"a queue of seconds":  {between(5*s, 20*s, always(4*s)), 8 * s, 30 * s, 36 * s},
		"frozen for a while":  {between(5*s, 20*s, func(at time.Duration) time.Duration { return 20*s - at }), 8 * s, 20 * s, 21 * s},
		"under ten times off": {trip: always(9 * usual)},
	} {
		var r Reach
		var began, ended, askAt, answerAt, trip time.Duration
		for at := tick; at < time.Minute; at += tick {
			now := time.Unix(0, 0).Add(at)
			if answerAt != 0 && at >= answerAt {
				r.Answered(trip)
				askAt, answerAt = at+s/2, 0
			}
			if complains := r.Judge(now, usual) != ""; complains && began == 0 {
				began = at
			} else if complains {
				ended = at
			}
			if answerAt == 0 && at >= askAt {
				r.Ask(now)
				trip = c.trip(at)
				answerAt = at + trip
			}
		}
		if began > c.by || c.by > 0 && began < 5*s || ended < c.from || ended > c.to {
			t.Errorf("%s: it is complained of from %v to %v", name, began, ended)
		}
	}
}

func TestOneBadLinkIsNoAilment(t *testing.T) {
	if Consensus([]string{"slow", ""}) != "" || Consensus([]string{"slow", "", "slow"}) != "slow" {
		t.Error("it must take more than half")
	}
}

// On a busy host one sync in some dozens is late. That must not keep it ailing for ever.
func TestAHostRecoversThoughASyncIsLateNowAndThen(t *testing.T) {
	const tick, slowUntil = 250 * time.Millisecond, 5 * time.Second
	quick, slow := Vitals{Disk: time.Millisecond}, Vitals{Disk: 400 * time.Millisecond}
	var h Health
	for at := tick; at < slowUntil+2*firstRest; at += tick {
		h.Judge(time.Unix(0, 0).Add(at), pick(at <= slowUntil || at%(3*time.Second) == 0, slow, quick), []Vitals{quick, quick})
		if at == slowUntil+firstRest/2 && h.Ailment == "" {
			t.Fatal("it has had no rest")
		}
	}
	if h.Ailment != "" {
		t.Error("it still ails")
	}
}

func TestAThrottledHostAilsAmongBusyOnes(t *testing.T) {
	const ms = time.Millisecond
	busy := Vitals{Processor: 85 * ms, Unqueued: 20 * ms}
	for own, ails := range map[Vitals]bool{{Processor: 600 * ms, Unqueued: 435 * ms}: true, {Processor: 600 * ms, Unqueued: 22 * ms}: false} {
		var h Health
		for at := time.Duration(0); at <= slowLasts; at += slowLasts / 3 {
			h.Judge(time.Unix(0, 0).Add(at), own, []Vitals{busy, busy})
		}
		if (h.Ailment != "") != ails {
			t.Errorf("with %+v its ailment is %q", own, h.Ailment)
		}
	}
}

func TestAHostDoesNotAilForTheWorkThatTheChipGivesIt(t *testing.T) {
	const ms = time.Millisecond
	idle := Vitals{Processor: 10 * ms, Unqueued: 10 * ms, Disk: ms}
	for own, ails := range map[Vitals]bool{
		{Processor: 200 * ms, Unqueued: 10 * ms, Disk: ms}:                           true,
		{Processor: 200 * ms, Unqueued: 10 * ms, Backlog: 190 * ms, Disk: 300 * ms}:  false,
		{Processor: 200 * ms, Unqueued: 10 * ms, Backlog: 190 * ms, Disk: 2000 * ms}: true,
		{Processor: 400 * ms, Unqueued: 210 * ms, Backlog: 190 * ms, Disk: 300 * ms}: true,
	} {
		var h Health
		for at := time.Duration(0); at <= slowLasts; at += slowLasts / 3 {
			h.Judge(time.Unix(0, 0).Add(at), own, []Vitals{idle, idle})
		}
		if (h.Ailment != "") != ails {
			t.Errorf("with %+v its ailment is %q", own, h.Ailment)
		}
	}
}

func TestHostsAreWeighedByCoresAndSpeed(t *testing.T) {
	for _, c := range []struct {
		cores         [3]int
		paces         [3]time.Duration
		inForce, want replica.Weights
	}{
		{[3]int{8, 8, 8}, [3]time.Duration{}, "", ""},
		{[3]int{8, 8, 0}, [3]time.Duration{}, "", ""},
		{[3]int{8, 8, 4}, [3]time.Duration{}, "", "800 800 400"},
		{[3]int{8, 8, 4}, [3]time.Duration{100, 110, 95}, "800 800 400", ""},
		{[3]int{8, 8, 8}, [3]time.Duration{100, 100, 125}, "", ""},
		{[3]int{8, 8, 8}, [3]time.Duration{100, 100, 160}, "", "800 800 500"},
		{[3]int{8, 8, 8}, [3]time.Duration{100, 100, 125}, "800 800 500", ""},
		{[3]int{8, 8, 8}, [3]time.Duration{100, 100, 110}, "800 800 600", "800 800 800"},
		{[3]int{8, 8, 16}, [3]time.Duration{100, 200, 0}, "800 400", "800 400 1600"},
	} {
		vitals := map[int]Vitals{}
		for host := range 3 {
			vitals[host] = Vitals{Cores: c.cores[host], Pace: c.paces[host]}
		}
		if got := Weigh(vitals, c.inForce); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestAHostAilsOnlyIfItAloneIsNearlyFull(t *testing.T) {
	const reserve = 64 << 20
	with := func(room int64) Vitals { return Vitals{Room: room, Reserve: reserve} }
	for name, c := range map[string]struct {
		own, others int64
		ails        bool
	}{
		"nearly full":     {reserve / 8, 10 * reserve, true},
		"all nearly full": {reserve / 8, reserve / 2, false},
		"only smaller":    {2 * reserve, 1000 * reserve, false},
	} {
		var h Health
		if h.Judge(time.Unix(0, 0), with(c.own), []Vitals{with(c.others), with(c.others)}); (h.Ailment != "") != c.ails {
			t.Errorf("%s: its ailment is %q", name, h.Ailment)
		}
	}
}
