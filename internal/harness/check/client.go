package check

import (
	"context"
	"embed"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"rookery/internal/control/client"
	"rookery/internal/harness/check/wire"
)

//go:embed agent maker wire
var guestSources embed.FS

// buildGuest builds a guest in a folder, with more flags for the linker, and returns its path.
func buildGuest(ctx context.Context, dir, name, linking string) (string, error) {
	if err := os.CopyFS(filepath.Join(dir, "internal/harness/check"), guestSources); err != nil {
		return "", err
	}
	if err := os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module rookery\ngo 1.26\n"), 0o644); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s "+linking, "./internal/harness/check/"+name)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64", "CGO_ENABLED=0", "GOFLAGS=", "GOWORK=off")
	if words, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the checker's guest, which needs Go: %w\n%s", err, words)
	}
	return filepath.Join(dir, name), nil
}

// inFlight is the most requests that an agent is sent before it has answered.
const inFlight = 16

// agent is the host's end of an Agent: its job's stdin and stdout. It records all that passes.
type agent struct {
	run *run
	id  int
	Agent
	home int    // the kernel that it starts on, and often goes back to
	pid  uint64 // of its process
	// spare is a file of its own.
	spare uint64

	turn     sync.Mutex // held from a request to its reply, so that Start is close to the truth
	sent     uint64
	requests chan []byte
	waiting  chan *exchange
	unread   []byte // of a request
	partial  []byte // of a reply
	// leaving says that its job is meant to end, and left is closed when it has.
	leaving atomic.Bool
	left    chan struct{}
	// progress is the Start of the last state change that was confirmed.
	progress atomic.Int64
}

// exchange is a request that waits for its reply.
type exchange struct {
	call *Call
	// out, if set, finds the call's Out in a reply that is no error. It may make it one.
	out   func(*wire.Reply) uint64
	reply chan wire.Reply
}

// newAgent starts a job with no folder.
func (r *run) newAgent(role string, home int, via, roams bool) *agent {
	return r.newAgentIn("", role, home, via, roams)
}

// newAgentIn starts a job in a folder of the host.
func (r *run) newAgentIn(folder, role string, home int, via, roams bool) *agent {
	a := &agent{run: r, home: home, requests: make(chan []byte, inFlight), waiting: make(chan *exchange, inFlight)}
	a.left = make(chan struct{})
	a.Agent = Agent{Name: role, Via: Anywhere, Roams: roams}
	var stderr strings.Builder
	job := client.Job{Args: []string{r.program}, Dir: folder, Stdin: a, Stdout: a, Stderr: &stderr}
	if via {
		a.Name, a.Via, job.Via = fmt.Sprintf("%s/via%d", role, home), home, &home
	}
	r.record(func(h *History) { a.id, h.Agents = len(h.Agents), append(h.Agents, a.Agent) })
	r.jobs.Go(func() {
		result, err := client.Run(r.ctx, r.chip, job)
		if err == nil && result.Status == 0 && a.leaving.Load() {
			close(a.left)
			return
		}
		r.fail("the job of %s ended: %s", a.Name, describeEnd(result, err, stderr.String()))
	})
	return a
}

func describeEnd(result client.Result, err error, stderr string) string {
	return fmt.Sprintf("status %d, error %v, notes %q, stderr %q", result.Status, err, result.Notes, stderr)
}

// leave ends the job's input, and so the job.
func (a *agent) leave() {
	a.leaving.Store(true)
	close(a.requests)
	select {
	case <-a.left:
	case <-a.run.ctx.Done():
	}
}

// Read is the job's stdin.
func (a *agent) Read(p []byte) (int, error) {
	if len(a.unread) == 0 {
		select {
		case a.unread = <-a.requests:
		case <-a.run.ctx.Done():
		}
	}
	if len(a.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(p, a.unread)
	a.unread = a.unread[n:]
	return n, nil
}

// Write is the job's stdout.
func (a *agent) Write(p []byte) (int, error) {
	a.partial = append(a.partial, p...)
	for {
		var reply wire.Reply
		n, err := binary.Decode(a.partial, binary.LittleEndian, &reply)
		if err != nil { // the rest is yet to come
			return len(p), nil
		}
		a.partial = a.partial[n:]
		a.receive(reply)
	}
}

func (a *agent) receive(reply wire.Reply) {
	if a.run.ctx.Err() != nil { // the checker is killing the agents, so a call on another may rightly have found it gone
		return
	}
	var x *exchange
	select {
	case x = <-a.waiting:
	default:
		x = a.begin(Call{Op: Stray}, nil)
	}
	c, out := x.call, reply.Value
	if x.out != nil && reply.Errno == 0 {
		out = x.out(&reply)
	}
	a.run.record(func(*History) {
		c.End, c.Out, c.Err = a.run.now(), out, syscall.Errno(reply.Errno)
		c.Number, c.Serial, c.CPU, c.Damage = uint32(reply.Number), uint32(reply.Serial), uint32(reply.CPU), uint32(reply.Damage)
	})
	if reply.Errno == 0 && c.Op.changesState() {
		a.progress.Store(int64(c.Start))
	}
	if c.Op == Stray || reply.Number != reply.Serial {
		a.run.fail("%s is out of step with its client", a.Name)
	}
	x.reply <- reply
}

func (a *agent) begin(c Call, out func(*wire.Reply) uint64) *exchange {
	a.run.record(func(h *History) {
		c.Agent, c.Start, c.End = a.id, a.run.now(), Never
		h.Calls = append(h.Calls, &c)
	})
	return &exchange{&c, out, make(chan wire.Reply, 1)}
}

// send needs the turn.
func (a *agent) send(c Call, q wire.Request, out func(*wire.Reply) uint64) *exchange {
	x := a.begin(c, out)
	q.Number = a.sent
	a.sent++
	bytes, _ := binary.Append(nil, binary.LittleEndian, &q) // a Request has a fixed size
	a.waiting <- x
	a.requests <- bytes
	return x
}

// do makes a call, and returns the reply. If the run is over first, the goroutine ends.
func (a *agent) do(c Call, q wire.Request, out func(*wire.Reply) uint64) wire.Reply {
	a.turn.Lock()
	defer a.turn.Unlock()
	a.run.exitIfOver()
	return await(a.run, a.send(c, q, out).reply)
}
