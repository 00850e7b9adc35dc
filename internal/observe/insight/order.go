package insight

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// This file knows which calls make one thread wait for another.

type process struct {
	// threads lacks some of those that have ended. So many were born, and it was last pruned at that count.
	threads      []*thread
	born, pruned int
	layout       *layout
	parent       *process
	children     children
	signal       mark // the last that was sent to it, until it takes effect
	lastExit     mark
	released     mark   // its first exec or its end, which a parent in vfork waits for
	unjoined     []mark // the ends of its threads
}

// mostEnded is about how many of a process's threads are remembered after their ends.
const mostEnded = 1024

func (s *script) process(pid int32) *process { return obtain(&s.processes, pid) }

// cause notes, as an event begins, what others may be waiting for.
func (s *script) cause(t *thread, e *event.Event) {
	if nameOf(e) == "futex" {
		s.beginFutex(t, e)
	} else if e.Kind == event.Poll {
		s.beginPolling(t, e)
	}
	if e.Errno != 0 {
		return
	}
	s.noteFiles(e)
	if signalSent(e) == abi.SIGCONT {
		s.resumed = resumption{t.sofar(), e.Began}
	}
	switch p := t.process; nameOf(e) {
	case "exit", "exit_group": // which wake others before the event of the thread's end
		t.exits, p.lastExit = true, t.sofar()
		p.unjoined = append(lastOf(p.unjoined, mostEnded), p.lastExit)
		if e.TID != e.PID && t.creator != nil {
			t.creator.unmet = append(t.creator.unmet, p.lastExit)
		}
		p.children.round.end()
		if p.released = cmp.Or(p.released, p.lastExit); p.parent != nil {
			p.parent.children.last = p
		}
	case "execve", "execveat":
		p.released = cmp.Or(p.released, t.sofar())
	case "clone", "clone3":
		t.hunches = nil
		s.fork(t, e)
	case "write", "writev", "sendto", "sendmsg":
		if c := s.files.get(e.Files[0]).out; c != nil {
			c.write(t, e.Result)
			t.hunches, t.filled = nil, c.stream && c.backlog > leastRoom
		}
	case "read", "readv", "recvfrom", "recvmsg":
		if c := s.files.get(e.Files[0]).in; c != nil {
			c.lastRead = t.sofar()
		}
	case "kill", "tgkill", "rt_sigqueueinfo", "rt_tgsigqueueinfo":
		t.hunches, s.process(int32(e.Args[0])).signal = nil, t.sofar()
	}
}

func (s *script) fork(t *thread, e *event.Event) {
	id := int32(e.Result)
	t.process.children.fork(t)
	t.awaited = t.sofar().count
	if early := s.byTID[id]; early == nil || early.since < e.Began {
		child := s.newThread(t.layout.fork(), t.sofar())
		child.creator, child.allowed, child.since = t, t.allowed, e.Began
		if t.layout.company == &s.sharers || e.MadeThread || nameOf(e) == "clone" && e.Args[0]&(abi.CLONE_VM|abi.CLONE_VFORK) == abi.CLONE_VM {
			child.layout.company = t.layout.company
		}
		s.byTID[id] = child
		s.processes.remove(id) // an id may be used again
	}
	s.process(id).parent = t.process
}

// effect makes a thread wait, as an event ends, for what it took.
func (s *script) effect(t *thread, e *event.Event) {
	p, name := t.process, nameOf(e)
	s.cross(t, e)
	for _, end := range t.unmet {
		t.wait(step{after: end, doubt: doubtUnseen})
	}
	t.unmet = nil
	t.vigil.noteAttempt(e)
	if e.Kind == event.Call && foundNothing(e) {
		s.sleep(t, e)
		return
	}
	s.noteMissedWake(t)
	if e.Waited && mayHaveSlept(e) {
		s.suspect(t)
	}
	switch name {
	case "ppoll", "pselect6", "epoll_pwait", "epoll_pwait2", "rt_sigsuspend":
		if e.Errno != 0 {
			p.children.round.end()
		}
		t.polled, t.pollTime = sources(e), e.Ended-e.Began
	}
	switch {
	case e.Kind == event.Signal || e.Kind == event.End || name == "rt_sigtimedwait" && e.Errno == 0:
		s.takeSignal(t, e)
	case e.Kind == event.Spin:
		s.guess(t)
	case name == "futex" && e.IsFutexWait() && (e.Errno == 0 || abi.Errno(e.Errno) == abi.EAGAIN):
		s.wake(t, e)
	case e.Errno != 0:
	case name == "nanosleep" || name == "clock_nanosleep":
		p.children.round.end()
		s.sleep(t, e)
	case name == "read" || name == "readv" || name == "recvfrom" || name == "recvmsg":
		s.receive(t, e)
	case name == "write" || name == "writev" || name == "sendto" || name == "sendmsg":
		s.awaitRoom(t, e)
	case name == "clone" && e.Args[0]&abi.CLONE_VFORK != 0 || name == "clone3" && !e.MadeThread: // whose flags are not told, but no other returns so late
		s.await(t, s.process(int32(e.Result)).released)
	case name == "execve" || name == "openat" && e.Args[2]&abi.O_ACCMODE == abi.O_RDONLY:
		s.awaitMade(t, e.Texts[0])
	case name == "wait4":
		s.reap(t, e)
	case name == "waitid" && p.children.last != nil:
		s.await(t, s.bury(p.children.last).sofar())
	case name == "accept" || name == "accept4" || e.Waited && waitsUnseen(e):
		s.guess(t)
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

func (s *script) receive(t *thread, e *event.Event) {
	const ofOneChild = 2 // sources: its stdout and its stderr
	switch f := s.files.get(e.Files[0]); {
	case f.in != nil:
		m, isAll := f.in.read(e.Result)
		if m.count > 0 {
			s.await(t, m)
			if t.polled > ofOneChild {
				t.doubtLast(doubtOrder)
			}
		}
		if !isAll && (e.Waited || t.pollTime > 0) {
			s.suspect(t)
		}
	case f.unseen:
		s.guess(t)
	case f.timer:
		t.awaitTimer(t.pollTime + e.Ended - e.Began)
	}
	t.pollTime = 0
}

// leastRoom is what the smallest pipe holds.
const leastRoom = 4096

// awaitRoom is for a write. How much its pipe holds is not known, so to wait for the reader is only a guess.
func (s *script) awaitRoom(t *thread, e *event.Event) {
	switch f := s.files.get(e.Files[0]); {
	case !e.Waited:
	case t.filled && f.out != nil && f.out.lastRead != mark{}:
		t.wait(step{after: f.out.lastRead, doubt: doubtUnseen})
	case t.filled || f.unseen && e.Result > leastRoom:
		s.guess(t)
	}
	t.filled = false
}

func (s *script) takeSignal(t *thread, e *event.Event) {
	p := t.process
	if e.Kind == event.Signal && e.Number == uint64(abi.SIGALRM) && t.last.Errno != 0 {
		t.awaitTimer(t.last.Ended - t.last.Began)
		t.awaited = t.sofar().count
		return
	}
	if e.Kind == event.End && t.last.Kind == event.Signal && slices.Contains(crashes, abi.Signal(t.last.Number)) {
		t.exits = true
	}
	s.await(t, p.signal)
	p.signal = mark{}
}

// A resumption is the job's last SIGCONT, and when the host sent it.
type resumption struct {
	sent mark
	at   int64
}

// awaitResumption precedes a thread's work. No event tells of a stop, so any thread that was between two events at a SIGCONT may have waited for it.
func (s *script) awaitResumption(t *thread) {
	if r := s.resumed; r.sent != (mark{}) && r.at >= t.since && r.sent.tally != &t.progress {
		t.wait(step{after: r.sent, doubt: doubtUnseen})
	}
}

// signalSent is 0 for any other call.
func signalSent(e *event.Event) abi.Signal {
	switch nameOf(e) {
	case "kill", "tkill", "rt_sigqueueinfo", "pidfd_send_signal":
		return abi.Signal(e.Args[1])
	case "tgkill", "rt_tgsigqueueinfo":
		return abi.Signal(e.Args[2])
	}
	return 0
}

// crashes are the signals that a thread brings on itself.
var crashes = []abi.Signal{abi.SIGILL, abi.SIGTRAP, abi.SIGABRT, abi.SIGBUS, abi.SIGFPE, abi.SIGSEGV, abi.SIGPIPE}

func waitsUnseen(e *event.Event) bool {
	switch nameOf(e) {
	case "flock", "semop", "semtimedop", "msgsnd", "msgrcv", "mq_timedsend", "mq_timedreceive", "futex_waitv":
		return true
	case "futex":
		return slices.Contains([]uint64{abi.FUTEX_LOCK_PI, abi.FUTEX_LOCK_PI2}, e.Args[1]&0x7f)
	case "fcntl":
		return e.Args[1] == abi.F_SETLKW || e.Args[1] == abi.F_OFD_SETLKW
	}
	return false
}

// guess is for a wait whose cause is not known. It can have been for no more than the job's latest event.
func (s *script) guess(t *thread) {
	t.wait(step{after: s.latest.besides(t), doubt: doubtUnseen})
}

// mayHaveSlept reports whether a call that took more than one step may have waited for another thread, by a cause that its
// own event does not show. Any call may have, if it was cut short.
func mayHaveSlept(e *event.Event) bool {
	if errno := abi.Errno(e.Errno); errno != 0 {
		return errno == abi.EINTR || errno.Restarts() || errno == abi.EPIPE || errno == abi.ECONNRESET || errno == abi.EIDRM
	}
	switch nameOf(e) {
	case "ppoll", "pselect6", "epoll_pwait", "epoll_pwait2", "rt_sigtimedwait", "sendfile", "splice", "tee", "vmsplice",
		"connect", "sendmmsg", "recvmmsg", "preadv2", "pwritev2":
		return true
	case "openat":
		return e.Files[0].Named
	case "clone":
		return e.Args[0]&abi.CLONE_VFORK != 0
	}
	return false
}

// A hunch is a guess that is dropped if the thread goes straight on to a wait whose cause is known, as when a poll is
// followed by a read, or the end of a child's output by a wait for the child. Otherwise no build would be sound.
type hunch struct {
	step         int
	instructions uint64
}

// straightOn is how many instructions may lie between.
const straightOn = 200_000

func (s *script) suspect(t *thread) {
	const mostHunches = 64
	t.hunches = append(lastOf(t.hunches, mostHunches), hunch{t.sofar().count, t.instructions})
	s.guess(t)
}

func (t *thread) dropHunches() {
	for _, h := range t.hunches {
		if step := t.step(h.step); step != nil && t.instructions-h.instructions < straightOn {
			step.after, step.doubt = mark{}, 0
		}
	}
	t.hunches = nil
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
	if l[0].tally == &t.progress {
		return l[1]
	}
	return l[0]
}
