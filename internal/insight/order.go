package insight

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// This file knows which calls make one thread wait for another.

type process struct {
	threads  []*thread
	parent   *process
	children children
	futexes  map[uint64]mark // the last wake of each
	signal   mark            // the last that was sent to it, until it takes effect
	lastExit mark
	unjoined []mark // the ends of its threads
}

func (s *script) process(pid int32) *process {
	if s.processes[pid] == nil {
		s.processes[pid] = &process{futexes: map[uint64]mark{}, children: children{buried: s.newTally()}}
	}
	return s.processes[pid]
}

// cause notes, as an event begins, what others may be waiting for.
func (s *script) cause(t *thread, e *event.Event) {
	if e.Errno != 0 {
		return
	}
	s.noteFiles(e)
	switch p := s.process(e.PID); nameOf(e) {
	case "exit", "exit_group": // which wake others before the event of the thread's end
		t.exits, p.lastExit = true, t.sofar()
		p.unjoined = append(p.unjoined, p.lastExit)
		if e.TID != e.PID && t.creator != nil {
			t.creator.unmet = append(t.creator.unmet, p.lastExit)
		}
		p.children.round.end()
		if p.parent != nil {
			p.parent.children.last = p
		}
	case "clone", "clone3":
		p.children.fork(t)
		child := s.newThread(t.layout.fork(), t.sofar())
		t.awaited = t.sofar().count
		child.creator, child.allowed, child.since = t, t.allowed, e.Began
		s.byTID[int32(e.Result)] = child
		delete(s.processes, int32(e.Result)) // an id may be used again
		s.process(int32(e.Result)).parent = p
	case "write", "writev", "sendto", "sendmsg":
		if c := s.files[e.Files[0]].out; c != nil {
			c.write(t, e.Result)
		}
	case "futex":
		if !e.IsFutexWait() {
			p.futexes[e.Args[0]] = t.sofar()
		}
	case "kill", "tgkill":
		s.process(int32(e.Args[0])).signal = t.sofar()
	}
}

// effect makes a thread wait, as an event ends, for what it took.
func (s *script) effect(t *thread, index int32, e *event.Event) {
	p, name := s.process(e.PID), nameOf(e)
	t.cross(index, e, s.latency)
	for _, end := range t.unmet {
		t.steps = append(t.steps, step{after: end, event: index, doubt: doubtUnseen})
	}
	t.unmet = nil
	t.vigil.noteAttempt(e)
	if e.Kind == event.Call && foundNothing(e) {
		s.sleep(t, index, e)
		return
	}
	s.noteMissedWake(t, index)
	switch name {
	case "ppoll", "pselect6", "epoll_pwait", "epoll_pwait2", "rt_sigsuspend":
		if e.Errno != 0 {
			p.children.round.end()
		}
		t.polled, t.pollTime = sources(e), e.Ended-e.Began
	}
	switch {
	case e.Kind == event.Signal || e.Kind == event.End || name == "rt_sigtimedwait" && e.Errno == 0:
		s.takeSignal(t, index, e)
	case e.Kind == event.Spin:
		s.guess(t, index)
	case name == "futex" && e.IsFutexWait() && (e.Errno == 0 || abi.Errno(e.Errno) == abi.EAGAIN):
		s.wake(t, index, e)
	case e.Errno != 0:
	case name == "nanosleep" || name == "clock_nanosleep":
		p.children.round.end()
		s.sleep(t, index, e)
	case name == "read" || name == "readv" || name == "recvfrom" || name == "recvmsg":
		s.receive(t, index, e)
	case name == "wait4":
		s.reap(t, index, e)
	case name == "waitid" && p.children.last != nil:
		s.await(t, index, s.bury(p.children.last).sofar())
	case name == "accept" || name == "accept4" || e.Waited && waitsUnseen(e):
		s.guess(t, index)
	}
}

// sources is how many things a poll waited for, as far as its arguments show.
func sources(e *event.Event) uint64 {
	switch nameOf(e) {
	case "ppoll":
		return e.Args[1]
	case "epoll_pwait", "epoll_pwait2":
		return e.Args[2]
	}
	return 1
}

// wake is for a wait on a futex that another thread has ended.
func (s *script) wake(t *thread, index int32, e *event.Event) {
	p := s.process(e.PID)
	switch woken, known := p.futexes[e.Args[0]]; {
	case known:
		s.await(t, index, woken)
		t.doubtLast(doubtOrder)
	case len(p.unjoined) > 0: // a thread's end wakes those who join it
		for _, end := range p.unjoined {
			s.await(t, index, end)
		}
		p.unjoined = nil
	case e.Errno == 0: // by another process
		s.guess(t, index)
	}
}

func (s *script) receive(t *thread, index int32, e *event.Event) {
	const ofOneChild = 2 // sources: its stdout and its stderr
	switch f := s.files[e.Files[0]]; {
	case f.in != nil:
		if m := s.read(f.in, e.Result); m.count > 0 {
			s.await(t, index, m)
			if t.polled > ofOneChild {
				t.doubtLast(doubtOrder)
			}
		}
	case f.socket:
		s.guess(t, index)
	case f.timer:
		t.awaitTimer(index, t.pollTime+e.Ended-e.Began)
	}
	t.pollTime = 0
}

func (s *script) takeSignal(t *thread, index int32, e *event.Event) {
	p := s.process(e.PID)
	if e.Kind == event.Signal && e.Number == uint64(abi.SIGALRM) && t.last.Errno != 0 {
		t.awaitTimer(index, t.last.Ended-t.last.Began)
		t.awaited = t.sofar().count
		return
	}
	if e.Kind == event.End && t.last.Kind == event.Signal && slices.Contains(crashes, abi.Signal(t.last.Number)) {
		t.exits = true
	}
	s.await(t, index, p.signal)
	p.signal = mark{}
}

// crashes are the signals that a thread brings on itself.
var crashes = []abi.Signal{abi.SIGILL, abi.SIGTRAP, abi.SIGABRT, abi.SIGBUS, abi.SIGFPE, abi.SIGSEGV, abi.SIGPIPE}

func waitsUnseen(e *event.Event) bool {
	switch nameOf(e) {
	case "flock", "semop", "semtimedop", "msgrcv", "mq_timedreceive", "futex_waitv":
		return true
	case "fcntl":
		return e.Args[1] == abi.F_SETLKW || e.Args[1] == abi.F_OFD_SETLKW
	}
	return false
}

// guess is for a wait whose cause is not known. It can have been for no more than the job's latest event.
func (s *script) guess(t *thread, index int32) {
	t.steps = append(t.steps, step{after: s.latest.besides(t), event: index, doubt: doubtUnseen})
}

// latest has the last event to begin, and the last of any other thread.
type latest [2]mark

func (l *latest) note(m mark) {
	if l[0].tally != m.tally {
		l[1] = l[0]
	}
	l[0] = m
}

func (l *latest) besides(t *thread) mark {
	if l[0].tally == t.progress {
		return l[1]
	}
	return l[0]
}
