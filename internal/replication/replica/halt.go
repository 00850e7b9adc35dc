package replica

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
)

// halt does nothing if why is empty. Otherwise it stops the kernel
// for the rest of the term, and leaves a bundle from which Replay shows why. The seat stays leader, so that no backup meets the same end.
func (l *leader) halt(why string) {
	if l.halted != "" || why == "" {
		return
	}
	s := l.g.store
	bundle := &wal.Store{Disk: s.Disk, Prefix: bundlePrefix(l.g.kernel), Chip: s.Chip}
	summary, _, _ := strings.Cut(why, "\n")
	l.halted = fmt.Sprintf("kernel %d has halted: %s; see %s", l.g.kernel, summary, s.Disk.Path(bundle.Prefix+"txt"))
	l.n.cfg.Host.Logf("kernel %d has halted: %s", l.g.kernel, why)
	l.engine.drop()
	l.inbox.ready, l.inbox.quarantine = nil, nil
	if err := bundle.Fill(s, why); err != nil {
		l.halted += fmt.Sprintf(" (which could not be written: %v)", err)
	}
}

func bundlePrefix(kernel int) string { return "halted." + wal.StorePrefix(kernel) }

// ErrBadBundle is among the errors of a Replay that could not begin.
var ErrBadBundle = errors.New("the bundle cannot be read")

// Replay executes the bundle that a halted kernel left on cfg.Disk, and returns the panic or the
// divergence that it meets, if any. It uses cfg's Layout, Chip, Factory, Observer and Host.Now.
func Replay(cfg Config, kernel int) (err error) {
	defer diskio.Catch(&err)
	s := &wal.Store{Disk: cfg.Disk, Prefix: bundlePrefix(kernel), Chip: cfg.Chip}
	log := s.ReadBest()
	if s.Doubt != "" {
		return fmt.Errorf("%w: %s* is %s", ErrBadBundle, cfg.Disk.Path(s.Prefix), s.Doubt)
	}
	s.Log = log
	names, err := cfg.Disk.List()
	diskio.Must(err)
	for _, name := range names { // the seat keeps the chunks of a large checkpoint for as long as the kernel halts
		var of int
		if _, err := fmt.Sscanf(name, "k%d", &of); err == nil && of == kernel && wal.IsChain(name) {
			s.Chunks().Spares = append(s.Chunks().Spares, snapshot.OpenChunks(cfg.Disk, prefixOf(name), nil, nil))
		}
	}
	l, err := replayStore(cfg, kernel, s, wholeLog)
	if l != nil {
		l.engine.release()
	}
	if l == nil || !l.progress.loaded {
		return fmt.Errorf("%w: %s*: %w", ErrBadBundle, cfg.Disk.Path(s.Prefix), err)
	}
	return err
}

// replayEnd is so many ticks into a window.
type replayEnd struct{ window, ticks uint64 }

var wholeLog = replayEnd{math.MaxUint64, math.MaxUint64}

// replayStore executes a log, or the start of it. The leader is nil if its checkpoint cannot be read.
func replayStore(cfg Config, kernel int, s *wal.Store, end replayEnd) (_ *leader, err error) {
	defer diskio.Catch(&err)
	cfg.Rand = rand.New(rand.NewPCG(0, 0)) // it times only checkpoints, and none is taken here
	l := newReplayer(&group{n: &Node{cfg: cfg}, kernel: kernel, store: s})
	if l.loadEngine() != nil {
		return nil, diskio.ErrDamaged
	}
	for _, e := range s.Log.Since(s.Log.Base.Index) {
		if isWindow(e) && e.GetIndex() <= end.window {
			w := windowOf(e)
			l.engine.feed(job{window: w, inputs: l.take(w, nil)}, true)
		}
	}
	l.engine.limit = min(l.engine.limit, end.ticks)
	for l.engine.Work(Anything) != Stalled {
		var outputs []output
		outputs, l.progress = l.engine.collect(nil)
		l.enqueueAll(outputs)
	}
	return l, l.progress.failure
}

// coolOff returns when a new leader may replay its kernel: at once, unless the last several leaders
// all vanished before they had done so. A fault that cannot be caught, such as a wild store in
// generated code, looks like that, and would otherwise take down one instance after another without
// pause. So does bad luck, so the kernel is tried again, at longer and longer intervals.
func (g *group) coolOff() int64 {
	const tolerated = 6
	var successors int
	var last int64
	for _, e := range slices.Backward(g.store.Log.Since(g.store.Log.Base.Index)) {
		if !isWindow(e) {
			continue
		}
		w := windowOf(e)
		if !w.successor {
			break
		}
		successors, last = successors+1, max(last, w.Now)
	}
	if successors < tolerated {
		return 0
	}
	wait := backoff(2*second, 600*second, successors-tolerated)
	g.logf("its last %d leaders were lost before they had replayed it; the next try comes %d s after the last", successors, wait/second)
	return min(g.n.byHostClock(last), g.n.now) + wait
}

// obituary says why a client should not wait for g's kernel, if so. g is nil if this instance has
// no seat in it, or has failed.
func (n *Node) obituary(g *group) string {
	switch {
	case g == nil && n.failure != nil && n.cfg.Layout.Kernels < usualSeats:
		return n.failure.Error()
	case g == nil:
		return ""
	case g.lead != nil:
		return g.lead.halted
	}
	return g.round.refusal
}
