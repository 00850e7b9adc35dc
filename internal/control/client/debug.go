package client

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"rookery/internal/abi"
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
	over    chan struct{} // closed when gdb has been told all
	awaited atomic.Bool   // gdb has yet to connect
}

// startDebugger serves the first gdb that connects.
func (s *session) startDebugger(ctx context.Context) *debugger {
	listener := s.job.Debugger
	d := &debugger{answers: make(chan debug.Answer, 1), halted: make(chan debug.Halted, 1), exited: make(chan message.Exited, 1), over: make(chan struct{})}
	d.awaited.Store(true)
	ask := func(r debug.Request) debug.Answer {
		s.link.send(ctx, r)
		select {
		case answer := <-d.answers:
			return answer
		case exit := <-d.exited:
			d.exited <- exit
		case <-ctx.Done():
		}
		return debug.Answer{Failed: true}
	}
	go func() {
		defer close(d.over)
		conn, err := listener.Accept()
		if listener.Close(); err != nil {
			return
		}
		defer conn.Close()
		d.awaited.Store(false)
		gdb.Serve(conn, gdb.Target{
			Ask: ask, Halted: d.halted, Exited: d.exited,
			ReadFile: func(name string) debug.Reader { return s.readForDebugger(name, ask) },
			Kill:     func() { s.link.send(ctx, message.Signal{Number: int(abi.SIGKILL)}) },
		})
	}()
	return d
}

// readForDebugger asks the chip for a file that has not come from the host, which it has only if the process has mapped it.
func (s *session) readForDebugger(name string, ask func(debug.Request) debug.Answer) debug.Reader {
	if strings.HasPrefix(name, "/host/") || s.readInJob(name) != nil {
		return s.readProgram(name)
	}
	read := func(buf []byte, offset int64) (int, error) {
		answer := ask(debug.Request{Op: debug.ReadMapped, Data: []byte(name), Addr: uint64(offset), Size: uint64(len(buf))})
		if answer.Failed {
			return 0, io.EOF
		}
		return copy(buf, answer.Data), nil
	}
	if _, err := read(make([]byte, 1), 0); err != nil {
		return nil
	}
	return read
}

// finish gives gdb a moment to hear how the process ended.
func (d *debugger) finish(listener net.Listener) {
	listener.Close()
	select {
	case <-d.over:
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
