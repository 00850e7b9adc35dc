// Package supervisor keeps one host's processes running. Main is the life of the process that does so, Processes is how
// commands act on it and on its instances, and an Owner has them all end with the caller.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

// LookAgain tells a supervisor that a hold has been lifted. Its default action is to do nothing, so
// it is safe to send to one that is still starting.
const LookAgain = syscall.SIGWINCH

const (
	// adoptedPoll is how often instances that are not the supervisor's children are looked at.
	adoptedPoll = 100 * time.Millisecond
	// An instance that fails by itself within shortLife is restarted ever more slowly, and after
	// hopeless such failures in a row it is reported to whoever waits for the chip.
	shortLife    = 5 * time.Second
	firstBackoff = 10 * time.Millisecond
	lastBackoff  = 5 * time.Second
	hopeless     = 5
	// One that ends within relapseWithin to be started again has relapsed. That is longer than it waits before it does so.
	relapseWithin = 90 * time.Second
)

// supervisor restarts instances that die, and the folder server, and rolls the chip back after a loss of power.
// Its only other duties are to have them take turns at the
// host's cores, and to keep their memos. Nothing is lost with those, so another can take its place at any time.
type supervisor struct {
	chip      Processes
	tied      bool // to an owner
	version   int  // of the Layout
	local     []int
	wards     []ward      // by instance
	children  map[int]int // instances by pid
	memos     memos
	rollbacks rollbacks
	folders   ward // the folder server
	// isDisowned reports that the state folder has been removed, even if there is another in its place.
	isDisowned func() bool
}

// ward is what the supervisor knows of one instance.
type ward struct {
	pid       int // of a child, or 0
	first     bool
	arrived   int // instance.Config's, until it has been started
	started   time.Time
	failures  int
	relapses  int // instance.Config's
	notBefore time.Time
}

// Main is the life of a supervisor. One that is tied to an owner starts work on the first byte of
// its standard input. At the end of that input it kills the instances, and removes a temporary chip.
// On a chip that stays up on one machine, it runs sentry beside its work.
func Main(state string, flags []string, sentry func(*statedir.Dir)) error {
	temporary := slices.Contains(flags, process.TemporaryFlag)
	signal.Ignore(syscall.SIGHUP)
	s := &supervisor{tied: temporary || slices.Contains(flags, process.TiedFlag), children: map[int]int{}}
	ownerGone := make(chan struct{})
	if temporary {
		defer statedir.Remove(state)
	}
	if s.tied {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGTERM) // only the owner decides
		defer s.killChildren()
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return nil
		}
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // an error is an end too
			close(ownerGone)
		}()
	}
	events := make(chan os.Signal, 1)
	signal.Notify(events, syscall.SIGCHLD, LookAgain)
	name, err := process.FlagValue(process.MemoFlag, flags)
	if err != nil {
		return err
	}
	s.memos.name, s.memos.all = replica.MemoName(name), map[int]memo{}
	if s.chip.Dir, err = statedir.Open(state); err != nil {
		return err
	}
	// That of an owner which has been killed may still be waiting for its instances to die.
	for err = s.chip.SupervisorProcess().Claim(); err == process.ErrTaken && s.tied; err = s.chip.SupervisorProcess().Claim() {
		select {
		case <-ownerGone:
			return nil
		case <-time.After(adoptedPoll):
		}
	}
	if err != nil {
		return err
	}
	if err := hostnet.CheckMembership(s.chip.Instances()); err != nil {
		return err
	}
	if slices.Contains(flags, process.KeptFlag) {
		if err := s.memos.takeKept(s.chip.Dir); err != nil {
			return err
		}
	}
	s.isDisowned = s.chip.SupervisorProcess().WatchClaim()
	go func() {
		// Without it they are only slower.
		log.Print(instance.ServeTurns(context.Background(), s.chip.Instances(), runtime.GOMAXPROCS(0)))
	}()
	if len(s.chip.Hosts) == 0 && !temporary {
		go sentry(s.chip.Dir)
	}
	s.chip.NoteRoom()
	s.version = -1
	s.follow()
	widenFileTable(len(s.local))
	for _, id := range s.local {
		if s.wards[id].first = slices.Contains(flags, process.FirstFlag); !s.wards[id].first && !s.tied {
			s.memos.adopt(id, s.chip.Process(id))
		}
	}
	for {
		s.reapChildren()
		wait, over := s.tend(ownerGone)
		if over {
			return nil
		}
		select {
		case <-ownerGone:
			return nil
		case <-events:
		case <-time.After(wait):
		}
	}
}

func (s *supervisor) reapChildren() {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if pid <= 0 || err != nil {
			return
		}
		if pid == s.folders.pid {
			s.folders.pid = 0
			if status.Exited() { // by itself, and so may the next
				s.folders.notBefore = s.folders.started.Add(time.Second)
			}
			continue
		}
		id := s.children[pid]
		delete(s.children, pid)
		w := &s.wards[id]
		if w.pid, w.relapses = 0, w.relapses+1; status.ExitStatus() != 0 || time.Since(w.started) > relapseWithin {
			w.relapses = 0
		}
		if status.Exited() && status.ExitStatus() != 0 {
			s.noteFailure(id, fmt.Sprintf("exited with status %d: %s", status.ExitStatus(), s.chip.Process(id).LastWords()))
		}
	}
}

func (s *supervisor) noteFailure(id int, how string) {
	log.Printf("instance %d %s", id, how)
	w := &s.wards[id]
	if time.Since(w.started) > shortLife {
		w.failures = 0
		return
	}
	w.notBefore = time.Now().Add(min(firstBackoff<<min(w.failures, 16), lastBackoff))
	if w.failures++; w.failures >= hopeless {
		s.chip.reportTrouble(fmt.Sprintf(cannotStayUp+": it %s", id, how))
	}
}

// tend starts the instances that should run and do not. It returns how soon to look again if
// nothing happens, and whether the supervisor's work is over.
func (s *supervisor) tend(abort <-chan struct{}) (wait time.Duration, over bool) {
	wait = time.Second
	if !s.chip.IsDescribed() || s.isDisowned() {
		log.Print("the state folder has been removed: killing the instances")
		s.killChildren()
		return 0, true
	}
	if s.chip.IsDown() {
		return wait, len(s.children) == 0 && !s.tied
	}
	s.follow()
	var due []int
	for _, id := range s.local {
		switch w, p := s.wards[id], s.chip.Process(id); {
		case w.first:
			due = append(due, id)
		case w.pid != 0 || p.Held():
		case p.PID() != 0:
			wait = min(wait, adoptedPoll)
		case time.Now().Before(w.notBefore):
			wait = min(wait, time.Until(w.notBefore))
		default:
			due = append(due, id)
		}
	}
	if len(due) > 0 && !s.mayStart() {
		return wait, false
	}
	// Keepers come first, or every other instance would keep trying to connect to them.
	first, _ := slices.BinarySearch(due, s.chip.Instances().Kernels)
	s.startAll(slices.Concat(due[first:], due[:first]), abort)
	return min(wait, s.tendFolderServer()), false
}

// tendFolderServer starts that if it should run and does not. It returns how soon to look again.
func (s *supervisor) tendFolderServer() time.Duration {
	w, p := &s.folders, s.chip.FolderProcess()
	if s.chip.OwnerServes || w.pid != 0 {
		return lastBackoff
	} else if p.PID() != 0 || time.Now().Before(w.notBefore) {
		return adoptedPoll
	}
	l := process.Launch{Args: []string{process.FoldersCommand, s.chip.State}, Output: p.Log()}
	if s.tied {
		l.Sys.Pdeathsig = syscall.SIGKILL
	}
	var err error
	w.started = time.Now()
	w.pid, err = l.Start()
	if err != nil {
		log.Printf("the folder server could not be started: %v", err)
	}
	return lastBackoff
}

func (s *supervisor) startAll(ids []int, abort <-chan struct{}) {
	// A fork waits for the child's exec, so a few at a time go faster.
	_ = parallel.Each(len(ids), min(8, runtime.NumCPU()), func(i int) error {
		select {
		case <-abort:
			return io.EOF
		default:
			s.start(ids[i])
			return nil
		}
	})
	for _, id := range ids {
		if pid := s.wards[id].pid; pid != 0 {
			s.children[pid] = id
		}
	}
}

func (s *supervisor) start(id int) {
	w := &s.wards[id]
	l := process.Launch{
		Args:   []string{process.InstanceCommand, s.chip.State, strconv.Itoa(id)},
		Output: s.chip.Process(id).Log(),
		Env:    []string{"GOMAXPROCS=1"}, // until it chooses, or the runtime sets up for every core of the host
	}
	if w.first {
		l.Args = append(l.Args, process.FirstFlag)
	}
	if w.arrived > 0 {
		l.Args = append(l.Args, process.ArrivedFlag, strconv.Itoa(w.arrived))
	}
	if w.relapses > 0 {
		l.Args = append(l.Args, process.RelapsesFlag, strconv.Itoa(w.relapses))
	}
	m := s.memos.of(id, s.chip.Instances().Layout())
	l.Memo, l.Args = m.file, append(l.Args, m.flags()...)
	if s.tied {
		l.Sys.Pdeathsig = syscall.SIGKILL
	}
	w.started = time.Now()
	var err error
	if w.pid, err = l.Start(); err != nil {
		s.noteFailure(id, "could not be started: "+err.Error())
		return
	}
	w.first, w.arrived = false, 0
}

// follow takes on the instances that have come to this host, and kills those that have left it.
func (s *supervisor) follow() {
	chip := s.chip.Instances()
	layout, before := chip.Layout(), s.local
	if layout.Version() == s.version {
		return
	}
	s.wards, s.local = append(s.wards, make([]ward, layout.Instances()-len(s.wards))...), nil
	for id := range s.wards {
		w, here := &s.wards[id], layout.Exists(id) && chip.IsLocal(id)
		if here {
			s.local = append(s.local, id)
			if !slices.Contains(before, id) {
				w.arrived = s.version + 1
			}
			continue
		}
		w.first = false
		if w.pid != 0 {
			_ = unix.Kill(w.pid, unix.SIGKILL) // it cannot fail for a child that has not been reaped
		}
		// The disks of a host that is no member are kept: they may be all that is left, if another is lost too.
		if layout.Version() > 0 && layout.IsMember(chip.Here) {
			if err := errors.Join(os.RemoveAll(chip.Dir(id)), s.chip.Process(id).Release()); err != nil {
				log.Print(err)
			}
		}
	}
	s.version = layout.Version()
}

func (s *supervisor) killChildren() {
	if s.folders.pid != 0 {
		_ = unix.Kill(s.folders.pid, unix.SIGKILL) // it cannot fail for a child that has not been reaped
		defer process.Reap(s.folders.pid)
		s.folders.pid = 0
	}
	for pid := range s.children {
		_ = unix.Kill(pid, unix.SIGKILL) // it cannot fail for a child that has not been reaped
	}
	for pid := range s.children {
		process.Reap(pid)
	}
	clear(s.children)
}

// widenFileTable has this process's children start with room for the sockets of so many instances.
//
// A table of descriptors starts with 64 places. To double it, Linux stops a process that has threads for a grace
// period of RCU, some 25 ms, and an instance would meet that in the middle of its work, at each doubling. But a
// child's table is made large enough for its parent's highest descriptor, even one that exec closes.
func widenFileTable(instances int) {
	const firstSize = 64
	if sockets := uint64(instances) * uint64(replica.Lanes); sockets > firstSize/2 {
		highest := min(2*sockets+limits.SpareFiles, limits.Rlimit(unix.RLIMIT_NOFILE).Cur) - 1
		_, _ = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(highest)) // without it they are only slower
	}
}
