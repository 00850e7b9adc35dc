package client

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/observe/gdb"
)

// debugger passes messages between a session and the gdb that connects to it. No send blocks: one
// request is out at a time, and a process halts again only after it was resumed.
type debugger struct {
	answers chan debug.Answer
	halted  chan debug.Halted
	exited  chan message.Exited
	ended   chan struct{} // closed with that, since the stub may ask more after it has taken it
	over    chan struct{} // closed when gdb has been told all
	// late has the process run until gdb connects.
	late    bool
	awaited atomic.Bool // gdb has yet to connect
}

// mostHalts is more than can wait for the stub, which takes them in between its requests.
const mostHalts = 4096

func newDebugger() *debugger {
	d := &debugger{answers: make(chan debug.Answer, 1), halted: make(chan debug.Halted, mostHalts), exited: make(chan message.Exited, 1)}
	d.ended, d.over = make(chan struct{}), make(chan struct{})
	d.awaited.Store(true)
	return d
}

// serve serves the first gdb that connects. It gives the target its Ask and Halted.
func (d *debugger) serve(ctx context.Context, listener net.Listener, send func(context.Context, any), target gdb.Target) {
	defer close(d.over)
	target.Halted = d.halted
	target.Ask = func(r debug.Request) debug.Answer {
		send(ctx, r)
		select {
		case answer := <-d.answers:
			return answer
		case <-d.ended:
		case <-ctx.Done():
		}
		return debug.Answer{Failed: true}
	}
	var first debug.Halted
	if d.late {
		select {
		case first = <-d.halted:
			target.Ask(debug.Request{Op: debug.Detach, PID: first.PID})
			d.awaited.Store(false)
		case <-d.ended:
		case <-ctx.Done():
		}
	}
	conn, err := listener.Accept()
	if listener.Close(); err != nil {
		return
	}
	defer conn.Close()
	if d.awaited.Store(false); !d.late || !target.Ask(debug.Request{Op: debug.Attach, PID: first.PID}).Failed {
		gdb.Serve(conn, target)
	}
}

// startDebugger is for a job that has started. One that is refused may be asked for again, with the same listener.
func (s *session) startDebugger(ctx context.Context) {
	d := s.debugger
	d.late = s.job.LateDebugger
	go d.serve(ctx, s.job.Debugger, s.link.send, gdb.Target{
		Exited: d.exited, ReadFile: s.readForDebugger,
		Kill: func() { s.link.send(ctx, message.Signal{Number: int(abi.SIGKILL)}) },
	})
}

func (s *session) readForDebugger(name string) debug.Reader {
	if strings.HasPrefix(name, "/host/") || s.readInJob(name) != nil {
		return s.readProgram(name)
	}
	return nil
}

// Debug halts a running process, calls attached, and serves the first gdb that connects until that leaves. It closes the listener.
func Debug(ctx context.Context, c *chip.Chip, pid int32, listener net.Listener, attached func()) error {
	defer listener.Close()
	l, err := askAny(ctx, c, debug.Request{Op: debug.Attach, PID: pid})
	if err != nil {
		return err
	}
	defer l.Close()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	for d, begun := newDebugger(), false; ; {
		m, err := l.receive(serving)
		if serving.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		switch answer, isAnswer := m.(debug.Answer); {
		case isAnswer && begun:
			offer(d.answers, answer)
		case answer.Failed:
			return fmt.Errorf("process %d is not running, or has a debugger already, or is another user's: see `rookery ps`", pid)
		case isAnswer:
			begun = true
			attached()
			go func() {
				defer stop()
				d.serve(serving, listener, l.send, gdb.Target{})
			}()
		}
		if news, ok := m.(debug.Halted); ok {
			offer(d.halted, news)
		}
	}
}

// finishDebugger gives gdb a moment to hear how the process ended.
func (s *session) finishDebugger() {
	if s.asksAgain() {
		return
	}
	if s.job.Debugger.Close(); !s.greeted {
		return
	}
	select {
	case <-s.debugger.over:
	case <-time.After(time.Second):
	}
}

// offer passes a message on, unless gdb has gone and left the last one unread.
func offer[T any](to chan T, m T) {
	select {
	case to <- m:
	default:
	}
}
