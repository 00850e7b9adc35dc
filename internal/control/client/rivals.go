package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rookery/internal/kernel/job/message"
	"rookery/internal/wait"
)

// A solitude finds out whether any other program can read the job's stdin. Only if none can may the job's reads go ahead of the host.
// See journal/another-reader-of-stdin.md.
type solitude struct {
	fd      int
	calls   int
	looking atomic.Bool
	// rivals is as in message.Claimed, and counted is what it was when calls was 0.
	rivals  atomic.Uint64
	counted uint64
	// aloneAfter is nil unless the last look has found nobody. It then has what rivals was before that.
	aloneAfter     atomic.Pointer[uint64]
	lookedForHeirs sync.Once
	sole           atomic.Bool // see message.SoleReader
}

// afterCall counts one of the job's calls, and reports what is known. It looks again, in the background, each time that their number has doubled.
func (s *solitude) afterCall() (alone bool) {
	rivals := s.rivals.Load()
	if rivals != s.counted {
		s.calls, s.counted = 0, rivals
	}
	if s.calls++; s.calls >= message.CallsPerLook && s.calls&(s.calls-1) == 0 && s.looking.CompareAndSwap(false, true) {
		go func() {
			defer s.looking.Store(false)
			found := &rivals
			if !readsAlone(s.fd, (*hostProcess).onlyWaits) {
				found = nil
			}
			s.aloneAfter.Store(found)
		}()
	}
	after := s.aloneAfter.Load()
	return after != nil && *after == rivals
}

// noteStart follows the start of a program of the host's, even one that has failed.
func (s *solitude) noteStart(program *message.HostProgram) {
	for _, d := range program.Descriptors {
		if d.Kind == message.CopyOfClients && d.Of == 0 {
			s.rivals.Add(1)
		}
	}
}

// hasAlone reports whether no other process has a regular file's description, and that owns no lock. In doubt it says no.
func hasAlone(fd int) bool {
	link := fmt.Sprint("/proc/self/fd/", fd)
	before, _ := os.Readlink(link)
	alone := readsAlone(fd, hasNoExcuse)
	after, _ := os.Readlink(link) // others are searched for by that name
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
	return alone && before == after && err == nil && !bytes.Contains(info, []byte("\nlock:"))
}

func hasNoExcuse(*hostProcess, int) bool { return false }

// lookForHeirs tells the kernel if nobody could read the input even after this process has ended, as the shell that waits for it can.
// A job that is over soon is spared that look. It is repeated ever more seldom, since a holder may leave.
func (in *input) lookForHeirs(ctx context.Context) {
	const soon = 250 * time.Millisecond
	s := &in.solitude
	s.lookedForHeirs.Do(func() {
		go func() {
			for pause := soon; !s.sole.Load() && wait.Sleep(ctx, pause); pause *= 2 {
				s.sole.Store(readsAlone(s.fd, func(p *hostProcess, _ int) bool { return p.isWrapper() }))
				in.tellIfSole(ctx)
			}
		}()
	})
}

// tellIfSole is also for each new link, since the last may have lost that.
func (in *input) tellIfSole(ctx context.Context) {
	if in.solitude.sole.Load() {
		in.tell(ctx, message.SoleReader{})
	}
}

// A hostProcess is what /proc says of one.
type hostProcess struct {
	name                     string
	parent, session, threads int
	caught                   uint64 // a bit for each signal
	// reads says that it has the input open, and hidden that it does not show what it has.
	reads, hidden bool
}

// readsAlone reports whether all other processes that have an input open are ancestors which have an excuse, and no other child. In doubt it says no.
func readsAlone(fd int, hasExcuse func(p *hostProcess, pid int) bool) bool {
	name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	var stat syscall.Stat_t
	if err != nil || syscall.Fstat(fd, &stat) != nil {
		return false
	}
	regular := stat.Mode&syscall.S_IFMT == syscall.S_IFREG
	if !regular && strings.HasPrefix(name, "/") { // anyone may open a FIFO later
		return false
	}
	all, self := surveyProcesses(func(pid, theirs int) bool {
		link := fmt.Sprintf("/proc/%d/fd/%d", pid, theirs)
		if target, _ := os.Readlink(link); target != name {
			return false
		} else if regular {
			return sharesDescription(fd, pid, theirs)
		}
		info, err := os.Lstat(link)
		return err != nil || info.Mode()&0o400 != 0
	}), os.Getpid()
	if all[self] == nil {
		return false
	}
	children := map[int]int{}
	for _, p := range all {
		children[p.parent]++
	}
	excused := map[int]bool{self: true}
	for pid := all[self].parent; all[pid] != nil && !excused[pid] && children[pid] == 1 && hasExcuse(all[pid], pid); pid = all[pid].parent {
		excused[pid] = true
	}
	for pid, p := range all {
		if !excused[pid] && (p.reads || p.hidden && p.session == all[self].session) {
			return false
		}
	}
	return true
}

// onlyWaits reports whether a process does nothing until its child has ended, as a script's shell and timeout(1) do.
func (p *hostProcess) onlyWaits(pid int) bool {
	const ofAnyShell = 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGCHLD-1)
	place, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", pid))
	return p.isWrapper() || p.threads == 1 && p.caught&^ofAnyShell == 0 && string(place) == "do_wait"
}

// isWrapper reports whether a process runs one command, never reads its stdin, and ends with that command.
func (p *hostProcess) isWrapper() bool {
	return slices.Contains([]string{"timeout", "time", "flock", "setsid", "unshare", "nsenter"}, p.name)
}

// surveyProcesses goes on until it finds no new process, since one may pass a descriptor to a child and close its own. It returns nil if that takes too long.
func surveyProcesses(isInput func(pid, fd int) bool) map[int]*hostProcess {
	const mostRounds = 100
	all, seen := map[int]*hostProcess{}, map[int]bool{}
	for range mostRounds {
		pids, _ := numbersIn("/proc")
		before := len(seen)
		for _, pid := range pids {
			if !seen[pid] {
				if p := describeProcess(pid, isInput); p != nil {
					all[pid] = p
				}
			}
			seen[pid] = true
		}
		if len(seen) == before {
			return all
		}
	}
	return nil
}

// describeProcess returns nil for one that is gone.
func describeProcess(pid int, isInput func(pid, fd int) bool) *hostProcess {
	const state, parent, session, threads, caught = 0, 1, 3, 17, 31 // counted from the end of the name
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	begin, end := bytes.IndexByte(stat, '('), bytes.LastIndexByte(stat, ')')
	fields := strings.Fields(string(stat[end+1:]))
	if len(fields) <= caught {
		return nil
	}
	number := func(field int) int {
		n, _ := strconv.Atoi(fields[field])
		return n
	}
	p := &hostProcess{name: string(stat[begin+1 : end]), parent: number(parent), session: number(session), threads: number(threads), caught: uint64(number(caught))}
	fds, err := numbersIn(fmt.Sprintf("/proc/%d/fd", pid))
	p.hidden = errors.Is(err, fs.ErrPermission) && fields[state] != "Z"
	for _, fd := range fds {
		p.reads = p.reads || isInput(pid, fd)
	}
	return p
}

// numbersIn lists the names in a directory that are numbers.
func numbersIn(dir string) (numbers []int, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if n, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}
