package test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/harness/stamp"
	_ "rookery/internal/kernel" // for the types of its messages
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

// loadKernel is home to the load. It is the first that has no part in any scene.
const loadKernel = 4

// A tripwire listens to the breakpoints of a chip's instances. It names the messages that the parties make
// between the guest's first stamp and its last, follows them, and strikes at one stage of one.
type tripwire struct {
	t         *testing.T
	dir       string
	lastStamp int
	// only, if it is set, has it follow the first few messages of each kind that it names, between kernel 1 and whatever kernel, and nothing else.
	only func(replica.Step) (kind string)
	// gathers, if it is set, is a kind of message to kernel 0 that is made to come in bursts.
	gathers    string
	gatheredAt atomic.Int64

	mu     sync.Mutex
	target kill
	strike func(replica.Step) error // nil unless it is armed
	names  map[string]string        // by channel and payload
	counts map[string]int           // by channel and type
	passed map[string]map[replica.Stage]bool
	hit    bool
}

func newTripwire(t *testing.T, target kill, lastStamp int) *tripwire {
	w := &tripwire{
		t: t, dir: must(os.MkdirTemp(scratch, ""))(t), target: target, lastStamp: lastStamp,
		names: map[string]string{}, counts: map[string]int{}, passed: map[string]map[replica.Stage]bool{},
	}
	must(0, os.Mkdir(w.stamps(), 0o700))(t)
	listener := must(net.Listen("unix", w.socket()))(t)
	t.Cleanup(func() {
		listener.Close()
		os.RemoveAll(w.dir)
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go w.serve(conn)
		}
	}()
	return w
}

func (w *tripwire) socket() string { return filepath.Join(w.dir, "socket") }
func (w *tripwire) stamps() string { return filepath.Join(w.dir, "stamps") }

func (w *tripwire) attach(b rig.Binary) rig.Binary {
	return b.With(instance.BreakpointVariable, w.socket()).With(stamp.Variable, w.stamps())
}

func (w *tripwire) arm(strike func(replica.Step) error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.strike = strike
}

func (w *tripwire) disarm() { w.arm(nil) }

func (w *tripwire) serve(conn net.Conn) {
	defer conn.Close()
	for steps := json.NewDecoder(conn); ; {
		var step replica.Step
		if steps.Decode(&step) != nil {
			return
		}
		if w.gathers != "" && step.Stage == replica.Arrived && step.To == 0 && step.From != loadKernel && !step.From.IsClient() && kindOf(step) == w.gathers {
			w.gather()
		}
		if w.concerns(step) {
			w.follow(step)
		}
		_, _ = conn.Write([]byte{0}) // it may have been killed
	}
}

// gather holds an instance up at the first of a burst of messages, so that the rest come in the same window.
func (w *tripwire) gather() {
	const pause, rest = 50 * time.Millisecond, 30 * time.Millisecond
	if time.Now().UnixNano() > w.gatheredAt.Load()+int64(rest) {
		time.Sleep(pause)
	}
	w.gatheredAt.Store(time.Now().UnixNano())
}

func (w *tripwire) concerns(step replica.Step) bool {
	if w.only != nil {
		return (step.From == 1 || step.To == 1) && !step.From.IsClient() && !step.To.IsClient() && w.only(step) != ""
	}
	return step.From < loadKernel && step.To < loadKernel
}

func deltas(step replica.Step) string {
	if step.From == 1 && node.InSeries(step.Payload) {
		return "delta"
	}
	return ""
}

// ofKinds is for a tripwire's only.
func ofKinds(kinds ...string) func(replica.Step) string {
	return func(step replica.Step) string {
		if len(step.Payload) > 0 && slices.Contains(kinds, kindOf(step)) {
			return kindOf(step)
		}
		return ""
	}
}

func kindOf(step replica.Step) string {
	return strings.NewReplacer("*", "", "<nil>", "answer").Replace(fmt.Sprintf("%T", nodetest.BodyOf(step.Payload)))
}

func (w *tripwire) underWay() bool {
	made := stamp.Count(w.stamps())
	return made > 0 && made < w.lastStamp
}

// follow runs while the instance stands at the step.
func (w *tripwire) follow(step replica.Step) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.strike == nil {
		return
	}
	channel := fmt.Sprintf("k%d to k%d", step.From, step.To)
	key := channel + string(step.Payload)
	if w.names[key] == "" && step.Stage == replica.Made && w.underWay() {
		const mostOfAKind = 3
		kind := channel + " " + kindOf(step)
		if w.only != nil {
			kind = "k1 " + w.only(step)
		}
		if w.counts[kind]++; w.only != nil && w.counts[kind] > mostOfAKind {
			return
		}
		w.names[key] = fmt.Sprint(kind, " ", w.counts[kind])
		w.passed[w.names[key]] = map[replica.Stage]bool{}
	}
	name := w.names[key]
	if name == "" {
		return
	}
	if w.passed[name][step.Stage] = true; name == w.target.message && step.Stage == w.target.stage {
		if err := w.strike(step); err != nil {
			w.t.Error(err)
		}
		w.hit, w.strike = true, nil
	}
}
