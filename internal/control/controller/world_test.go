package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

const (
	testPatience = 8 * time.Second
	// Instances take catchUp after a start or a change of the layout until they are up.
	catchUp = 300 * time.Millisecond
)

// A world is the hosts of one chip, in a bubble of package synctest. Its seed draws the faults, but not the order of goroutines.
type world struct {
	t     *testing.T
	first replica.Layout
	began time.Time

	mu    sync.Mutex
	rng   *rand.Rand
	hosts []*host
	// Each call or heartbeat is lost at that rate, and each of its two ways takes up to delay.
	loss  float64
	delay time.Duration
	// decrees is the longest list that any host has saved.
	decrees *members.Membership
	story   []string
}

// A host is a machine. The world's lock guards it.
type host struct {
	disk hostDisk
	life *life // or nil
	// isCut says that no other host hears it or is heard, and isSlow that its disk is.
	isCut, isSlow bool
	// troubledAt is when it was last seen down or cut off.
	troubledAt time.Time
}

type hostDisk struct {
	membership *members.Membership
	vote       *members.Vote
	advice     hostnet.Advice
}

// A life is one process of a host, and all three interfaces of its Controller.
type life struct {
	*world
	here       int
	ctx        context.Context
	end        context.CancelFunc
	controller *Controller
	// told is what its instances have last read, and changedAt when that was another layout.
	told      hostDisk
	changedAt time.Time
}

var errSilent = errors.New("the host does not answer")

func newWorld(t *testing.T, seed uint64, hosts, failures int) *world {
	w := &world{t: t, began: time.Now(), rng: rand.New(rand.NewPCG(seed, uint64(hosts))), delay: time.Millisecond}
	w.first = replica.Layout{Kernels: 3 * hosts, Hosts: hosts, Failures: failures}
	w.decrees = members.Found(w.first)
	for range hosts {
		w.hosts = append(w.hosts, &host{disk: hostDisk{membership: w.decrees}})
	}
	for here := range hosts {
		w.start(here, true)
	}
	t.Cleanup(func() {
		for here := range hosts {
			w.kill(here)
		}
		time.Sleep(time.Minute) // for the calls that are under way
		if t.Failed() {
			t.Log("\n" + strings.Join(w.story, "\n"))
		}
	})
	return w
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) tell(format string, args ...any) {
	w.locked(func() {
		w.story = append(w.story, fmt.Sprintf("%8.3f ", time.Since(w.began).Seconds())+fmt.Sprintf(format, args...))
	})
}

func (w *world) draw(n int) (drawn int) {
	w.locked(func() { drawn = w.rng.IntN(n) })
	return drawn
}

func (w *world) start(here int, first bool) {
	l := &life{world: w, here: here, changedAt: time.Now()}
	l.ctx, l.end = context.WithCancel(context.Background())
	w.locked(func() { l.told = w.hosts[here].disk })
	c, err := New(Config{
		Here: here, Process: fmt.Sprint(here, "-", w.draw(1<<60)), First: first, Memory: 1 << 30, Patience: testPatience,
		Say: func(text string) { w.tell("%d says: %s", here, text) }, Peers: l, Disk: l, Processes: l,
	})
	if err != nil {
		w.t.Fatal(err)
	}
	w.locked(func() { l.controller, w.hosts[here].life, w.hosts[here].troubledAt = c, l, time.Now() })
	c.Start(l.ctx)
	go func() {
		for wait.Sleep(l.ctx, HeartbeatEvery) {
			c.NoteStock(c.CheckMarked() == nil, image.Hash{}, "", nil)
		}
	}()
}

func (w *world) kill(here int) {
	w.locked(func() {
		if h := w.hosts[here]; h.life != nil {
			h.life.end()
			h.life = nil
		}
	})
}

// cross takes one way of a call to a host, and returns the process that is there by then. What is lost is waited for until ctx is done.
func (l *life) cross(ctx context.Context, to int) (*life, error) {
	var delay time.Duration
	var lost bool
	l.locked(func() {
		if to != l.here {
			delay, lost = time.Duration(l.rng.Int64N(int64(l.delay))), l.rng.Float64() < l.loss || l.hosts[to].isCut || l.hosts[l.here].isCut
		}
	})
	if lost {
		delay = members.AskTime
	}
	var there *life
	if wait.Sleep(ctx, delay) && !lost && l.ctx.Err() == nil {
		l.locked(func() { there = l.hosts[to].life })
	}
	if there == nil {
		return nil, errSilent
	}
	return there, nil
}

// call has serve done on a host, whose answer may be lost too.
func (l *life) call(ctx context.Context, to int, serve func(*life)) error {
	there, err := l.cross(ctx, to)
	if err != nil {
		return err
	}
	serve(there)
	if now, err := l.cross(ctx, to); err != nil || now != there {
		return errSilent
	}
	return nil
}

// callAll is call for several hosts side by side. answered is called for one at a time.
func (l *life) callAll(ctx context.Context, hosts []int, answered func(*life)) {
	var calls sync.WaitGroup
	for _, to := range hosts {
		calls.Go(func() {
			var there *life
			if l.call(ctx, to, func(l *life) { there = l }) == nil {
				l.locked(func() { answered(there) })
			}
		})
	}
	calls.Wait()
}

func (*life) HostName(host int) string  { return fmt.Sprint(host) }
func (*life) AddressOf(host int) string { return fmt.Sprint(host) }

// A wayOut is the end of a connection whose writes cross the network.
type wayOut struct {
	net.Conn
	from *life
	to   int
}

func (c wayOut) Write(data []byte) (int, error) {
	if _, err := c.from.cross(c.from.ctx, c.to); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (l *life) Feel(ctx context.Context, to int, talk func(net.Conn) error) error {
	there, err := l.cross(ctx, to)
	if err != nil {
		return err
	}
	near, far := net.Pipe()
	defer near.Close()
	defer context.AfterFunc(there.ctx, func() { far.Close() })()
	go func() {
		defer far.Close()
		there.controller.AnswerHeartbeats(wayOut{far, there, l.here}, l.here)
	}()
	return talk(wayOut{near, l, to})
}

func (l *life) Ask(ctx context.Context, to int, req members.Request) (answer members.Answer, err error) {
	err = l.call(ctx, to, func(there *life) { answer = there.controller.Answer(req) })
	return answer, err
}

func (l *life) Proclaim(ctx context.Context, r *members.Membership) {
	for to := range r.Hosts() {
		if to != l.here {
			go l.Ask(ctx, to, members.Request{Decrees: r.Decrees()})
		}
	}
	_, _ = l.Ask(ctx, l.here, members.Request{Decrees: r.Decrees()}) // only a process that has ended fails
}

func (l *life) Census(ctx context.Context, ids []int, _ Depth) replica.Census {
	layout, byHost, census := l.Membership().Layout(), map[int][]int{}, replica.Census{}
	for _, id := range ids {
		byHost[layout.HostOf(id)] = append(byHost[layout.HostOf(id)], id)
	}
	var kernels []int
	for kernel := range layout.Kernels {
		kernels = append(kernels, kernel)
	}
	l.callAll(ctx, slices.Collect(maps.Keys(byHost)), func(there *life) {
		status := replica.Status{State: replica.CatchingUp, Seating: replica.Seating{Version: there.told.membership.Layout().Version()}}
		if time.Since(there.changedAt) >= catchUp {
			status.State, status.Seating.Sound, status.Seating.Covered = replica.Up, kernels, kernels
		}
		for _, id := range byHost[there.here] {
			census[id] = status
		}
	})
	return census
}

func (l *life) MeasureRooms(ctx context.Context, hosts []int) map[int]DiskRoom {
	rooms := map[int]DiskRoom{}
	l.callAll(ctx, hosts, func(there *life) { rooms[there.here] = DiskRoom{Free: freeRoom} })
	return rooms
}

func (*life) StockAll(context.Context, int) error { return nil }

// onDisk fails for a process that has ended.
func (l *life) onDisk(use func(*hostDisk)) (err error) {
	l.locked(func() {
		if err = l.ctx.Err(); err == nil {
			use(&l.hosts[l.here].disk)
		}
	})
	return err
}

func (l *life) Membership() (r *members.Membership) {
	l.locked(func() {
		if r = l.hosts[l.here].disk.membership; l.ctx.Err() != nil {
			r = l.told.membership
		}
	})
	return r
}

func (l *life) SaveMembership(decrees []members.Decree) error {
	return l.onDisk(func(d *hostDisk) {
		if !members.Agree(decrees, l.decrees.Decrees()) {
			l.t.Errorf("host %d saves %+v, and another has saved %+v", l.here, decrees, l.decrees.Decrees())
		}
		for _, made := range decrees[min(l.decrees.Len(), len(decrees)):] {
			l.story = append(l.story, fmt.Sprintf("%8.3f decree: %s %d %v", time.Since(l.began).Seconds(), made.Change.Kind, made.Change.Host, made.Wish))
			if h := l.hosts[made.Change.Host]; made.Change.Kind == replica.Lose && h.life != nil && !h.isCut && h.troubledAt.Equal(l.began) {
				l.t.Errorf("host %d is lost, though it has never been down or cut off", made.Change.Host)
			}
		}
		l.decrees = l.decrees.With(decrees)
		if d.membership = d.membership.With(decrees); d.membership.Len() == l.decrees.Len() {
			d.membership = l.decrees // which has worked its layout out
		}
	})
}

func (l *life) ReadVote() (vote *members.Vote, err error) {
	err = l.onDisk(func(d *hostDisk) { vote = d.vote })
	return vote, err
}

func (l *life) WriteVote(v members.Vote) error { return l.onDisk(func(d *hostDisk) { d.vote = &v }) }

func (l *life) SaveAdvice(a hostnet.Advice) error {
	return l.onDisk(func(d *hostDisk) { d.advice = a })
}

func (l *life) Announce() {
	_ = l.onDisk(func(d *hostDisk) { // its instances have ended with it
		if d.membership.Layout().Version() != l.told.membership.Layout().Version() {
			l.changedAt = time.Now()
		}
		l.told = *d
	})
}

func (*life) LookAgain()                                   {}
func (*life) IsDown() bool                                 { return false }
func (*life) Memo() replica.MemoName                       { return replica.FirstMemo }
func (l *life) Measure(context.Context, func() bool) Meter { return l }
func (*life) Device() string                               { return "" }

func (l *life) Read() (members.Vitals, error) {
	v := members.Vitals{Disk: time.Millisecond, Processor: 10 * time.Millisecond, Room: freeRoom, Cores: 8}
	l.locked(func() {
		if l.hosts[l.here].isSlow {
			v.Disk = time.Second
		}
	})
	return v, nil
}
