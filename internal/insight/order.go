package insight

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// This file knows which calls make one thread wait for another.

type process struct {
	threads  []*thread
	parent   *process
	futexes  map[uint64]mark // the last wake of each
	signal   mark            // the last that was sent to it, until it takes effect
	lastExit mark
	unjoined []mark // the ends of its threads

	// reaped is how many children it has waited for, and buried counts those that have ended.
	reaped    int32
	buried    tally
	lastChild *process // to exit
}

func (s *script) process(pid int32) *process {
	if s.processes[pid] == nil {
		s.processes[pid] = &process{futexes: map[uint64]mark{}, buried: s.newTally()}
	}
	return s.processes[pid]
}

// cause notes, as an event begins, what others may be waiting for.
func (s *script) cause(t *thread, e *event.Event) {
	if e.Errno != 0 {
		return
	}
	switch p := s.process(e.PID); nameOf(e) {
	case "exit", "exit_group": // which wake others before the event of the thread's end
		t.exits, p.lastExit = true, t.sofar()
		p.unjoined = append(p.unjoined, p.lastExit)
		if p.parent != nil {
			p.parent.lastChild = p
		}
	case "clone", "clone3":
		child := s.newThread(t.layout.fork(), t.offer())
		child.pinned, s.byTID[int32(e.Result)] = t.pinned, child
		delete(s.processes, int32(e.Result)) // an id may be used again
		s.process(int32(e.Result)).parent = p
	case "pipe2", "socketpair":
		s.peers[e.Files[0]], s.peers[e.Files[1]] = e.Files[1], e.Files[0]
	case "write", "writev", "sendto", "sendmsg":
		if peer, paired := s.peers[e.Files[0]]; paired {
			s.written[peer] = t.offer()
		} else { // an eventfd, say
			s.written[e.Files[0]] = t.offer()
		}
	case "futex":
		if !isFutexWait(e) {
			p.futexes[e.Args[0]] = t.offer()
		}
	case "kill", "tgkill":
		s.process(int32(e.Args[0])).signal = t.offer()
	}
}

func isFutexWait(e *event.Event) bool {
	op := e.Args[1] & 0x7f
	return op == abi.FUTEX_WAIT || op == abi.FUTEX_WAIT_BITSET
}

// effect makes a thread wait, as an event ends, for what it took.
func (s *script) effect(t *thread, index int32, e *event.Event) {
	p, succeeded := s.process(e.PID), e.Errno == 0
	sleep := func(e *event.Event) { t.delay(index, float64(e.Ended-e.Began), true) }
	if e.Crossed {
		t.delay(index, 2*s.latency, false)
	}
	switch name := nameOf(e); {
	case e.Kind == event.Leave:
		t.delay(index, s.latency, false)
	case e.Kind == event.Signal && e.Number == uint64(abi.SIGALRM) && t.last.Errno != 0:
		sleep(t.last)
		t.offer()
	case e.Kind == event.Signal || e.Kind == event.End:
		t.await(index, p.signal)
		p.signal = mark{}
	case name == "futex" && isFutexWait(e):
		if abi.Errno(e.Errno) == abi.ETIMEDOUT {
			sleep(e)
		} else if woken, known := p.futexes[e.Args[0]]; known {
			t.await(index, woken)
		} else { // a thread's end wakes those who join it
			t.await(index, p.unjoined...)
			p.unjoined = nil
		}
	case !succeeded:
	case name == "nanosleep" || name == "clock_nanosleep":
		sleep(e)
	case name == "ppoll" || name == "pselect6" || name == "epoll_pwait":
		if e.Waited && e.Result == 0 { // or else the read that follows waits
			sleep(e)
		}
	case name == "read" || name == "readv" || name == "recvfrom" || name == "recvmsg":
		t.await(index, s.written[e.Files[0]])
	case name == "wait4" && e.Result != 0:
		t.await(index, s.reap(p, s.process(int32(e.Result)), int32(e.Args[0]) <= 0))
	case name == "waitid" && p.lastChild != nil:
		t.await(index, s.bury(p.lastChild).sofar())
	}
}

// reap returns what a parent waited for. One that takes any child, as make does, would on the chip have
// taken whichever ended first there: so its nth wait is for the nth end.
func (s *script) reap(parent, child *process, any bool) mark {
	end := s.bury(child)
	end.ends = parent.buried
	if parent.reaped++; any {
		return mark{parent.buried, parent.reaped}
	}
	return end.sofar()
}

// bury returns a thread that only waits for all those of a process.
func (s *script) bury(p *process) *thread {
	end := s.newThread(nil, mark{})
	for _, t := range p.threads {
		end.await(-1, t.sofar())
	}
	return end
}
