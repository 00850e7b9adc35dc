package gdb

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/debug"
	"rookery/internal/riscv"
)

// gdb wants one stop at a time, with everything halted. So the stub keeps the others until gdb resumes their process.

// A process is one that gdb has been told of, or is about to be.
type process struct {
	pid          int32
	running      bool
	heard        uint32 // as in debug.Request
	watchpoints  []riscv.Watchpoint
	*breakpoints // shared with a child of vfork
	// reported has the signal that each thread was said to have halted for, until that thread is resumed.
	reported map[int32]int
}

func (s *stub) add(pid int32, b *breakpoints) {
	s.processes[pid] = &process{pid: pid, breakpoints: b, reported: map[int32]int{}}
}

// parseThread reads "pPID.TID" or "TID". Either is 0 for all, or any.
func parseThread(text string) (pid, tid int32) {
	if rest, both := strings.CutPrefix(text, "p"); both {
		first, second, _ := strings.Cut(rest, ".")
		return int32(number(first)), int32(number(second))
	}
	return 0, int32(number(text))
}

func (s *stub) threadName(pid, tid int32) string {
	if !s.multiprocess {
		return fmt.Sprintf("%x", tid)
	}
	return fmt.Sprintf("p%x.%x", pid, tid)
}

// choose answers an Hg.
func (s *stub) choose(pid, tid int32) string {
	p := s.processes[cmp.Or(pid, s.halted.PID)]
	if p == nil {
		return failure
	}
	if s.process, s.thread = p, cmp.Or(tid, p.pid); p.pid == s.halted.PID {
		s.thread = cmp.Or(tid, s.halted.TID)
	}
	return "OK"
}

func (s *stub) hear(news debug.Halted) {
	parent := s.processes[news.PID]
	switch {
	case parent == nil:
		s.abandon(news)
		return
	case news.Event == debug.Vforked:
		s.add(news.Child, parent.breakpoints)
	case news.Event == debug.Forked:
		s.add(news.Child, &breakpoints{parent.told, slices.Clone(parent.planted)})
	}
	s.pending, parent.heard = append(s.pending, news), max(parent.heard, news.Serial)
}

func (s *stub) hearAll() {
	for len(s.target.Halted) > 0 {
		s.hear(<-s.target.Halted)
	}
}

// abandon lets go a child that gdb will never hear of.
func (s *stub) abandon(news debug.Halted) {
	if news.Child != 0 {
		s.drop(news.Child, debug.Detach)
	}
}

// drop detaches or kills a process.
func (s *stub) drop(pid int32, op debug.Op) {
	if delete(s.processes, pid); op == debug.Kill && pid == s.first && s.target.Kill != nil {
		s.target.Kill()
	} else {
		s.target.Ask(debug.Request{Op: op, PID: pid})
	}
	all := s.pending
	s.pending = slices.DeleteFunc(slices.Clone(all), func(news debug.Halted) bool { return news.PID == pid })
	for _, news := range all {
		if news.PID == pid {
			s.abandon(news)
		}
	}
}

// known lists the processes that gdb has been told of.
func (s *stub) known() []int32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.processes)), func(pid int32) bool {
		return slices.ContainsFunc(s.pending, func(news debug.Halted) bool { return news.Child == pid })
	})
}

// nextStop returns the reply for the first stop of a process that gdb takes to be running, or "" if there is none.
func (s *stub) nextStop() string {
	i := slices.IndexFunc(s.pending, func(news debug.Halted) bool {
		endsJob := news.Event == debug.Ended && news.PID == s.first && s.target.Exited != nil // which is told after its output
		return !endsJob && s.processes[news.PID] != nil && s.processes[news.PID].running
	})
	if i < 0 {
		return ""
	}
	s.halted = s.pending[i]
	s.pending = slices.Delete(s.pending, i, i+1)
	for pid, p := range s.processes {
		if p.running && (pid != s.halted.PID || s.halted.Event != debug.Signalled) {
			s.target.Ask(debug.Request{Op: debug.Pause, PID: pid})
		}
		p.running = false
	}
	switch s.choose(0, 0); s.halted.Event {
	case debug.Signalled:
		s.reported[s.thread] = s.halted.Signal
	case debug.Execed:
		s.breakpoints, s.watchpoints = new(breakpoints), nil
	case debug.Ended:
		delete(s.processes, s.pid)
	}
	return s.why()
}

func (s *stub) why() string {
	news, reason := s.halted, ""
	switch news.Event {
	case debug.Ended:
		return s.end(news.PID, news.Code, news.Signal)
	case debug.Forked:
		reason = "fork:" + s.threadName(news.Child, news.Child) + ";"
	case debug.Vforked:
		reason = "vfork:" + s.threadName(news.Child, news.Child) + ";"
	case debug.VforkDone:
		reason = "vforkdone:;"
	case debug.Execed:
		reason = fmt.Sprintf("exec:%x;", news.Path)
	case debug.Signalled:
		if reason = s.watched(); news.Signal == 0 {
			return "N" // no thread that was resumed is left
		}
	}
	return fmt.Sprintf("T%02x%sthread:%s;", signalNumber(cmp.Or(news.Signal, int(abi.SIGTRAP))), reason, s.threadName(news.PID, news.TID))
}

func (s *stub) end(pid int32, code, signal int) string {
	reply := fmt.Sprintf("W%02x", code)
	if signal != 0 {
		reply = fmt.Sprintf("X%02x", signalNumber(signal))
	}
	if s.multiprocess {
		reply += fmt.Sprintf(";process:%x", pid)
	}
	return reply
}

// resume does the actions of a vCont, unless it returns a stop that was waiting. gdb resumes one thread alone to take it past a breakpoint.
func (s *stub) resume(actions []string) string {
	s.hearAll()
	var requests []debug.Request
	for _, pid := range s.known() {
		if r, resumed := s.prepare(s.processes[pid], actions); resumed {
			requests = append(requests, r)
		}
	}
	if stop := s.nextStop(); stop != "" {
		return stop
	}
	for _, r := range requests {
		s.target.Ask(r)
	}
	return ""
}

// prepare gives a process's threads their signals, if any action is for it, and returns what resumes them.
func (s *stub) prepare(p *process, actions []string) (r debug.Request, resumed bool) {
	r = debug.Request{Op: debug.Resume, PID: p.pid, Watchpoints: p.watchpoints, Follows: s.follows, Heard: p.heard}
	setSignal := func(tid int32, signal int) {
		s.target.Ask(debug.Request{Op: debug.SetSignal, PID: p.pid, TID: tid, Signal: signal, Reported: p.reported[tid]})
		delete(p.reported, tid)
	}
	for _, action := range actions {
		verb, thread, _ := strings.Cut(action, ":")
		pid, tid := parseThread(thread)
		if pid != 0 && pid != p.pid {
			continue
		}
		if signal, given := strings.CutPrefix(verb, "C"); given {
			setSignal(cmp.Or(tid, s.halted.TID), signalOf(int(number(signal))))
		}
		if r.TID = tid; resumed {
			r.TID = 0
		}
		resumed = true
	}
	for tid := range p.reported {
		if resumed && (r.TID == 0 || r.TID == tid) {
			setSignal(tid, 0)
		}
	}
	p.running = resumed
	return r, resumed
}
