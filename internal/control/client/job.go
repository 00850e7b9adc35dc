// Package client runs jobs on a chip: it has the job's folders served, and carries its streams and signals.
package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/gateway"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Job describes a program to be run. Only Args must be set.
type Job struct {
	// Args[0] is a program of the chip, or a riscv64 file of the host, which is carried in.
	Args []string
	// User is who it runs as: see message.Start.
	User string
	// Name, In, Copies and Chore are as in message.Start. A job that is In another has no folder, volume or root of its own.
	Name          string
	In            message.JobID
	Copies, Chore bool
	// Drafts is too.
	Drafts string
	// Image, unless it is zero, is a tree of the chip's store that takes the place of the chip's image.
	Image image.Hash
	// Env holds KEY=VALUE pairs, which add to or replace PATH, HOME and those of the image.
	Env []string
	// Dir is the host's folder that the job works in, and to which /job is a link. Without it /job starts empty, and is lost.
	Dir string
	// NoteUnkept asks for a note if files are lost so.
	NoteUnkept bool
	// Mounts are more folders.
	Mounts []Mount
	// Volumes are named trees of the chip's.
	Volumes []VolumeMount
	// Outputs are the files that OpenOutput has opened. The job cannot replace them.
	Outputs []string
	// Layout is nil but for a job that makes the files of another again.
	Layout *Layout
	// WritableRoot gives the job a layer of its own over the image. So does SaveImage, which is the name to keep the
	// result under if the job's status is 0.
	WritableRoot bool
	SaveImage    string
	// OwnStore, if set, returns the store to keep that image in, which is otherwise the chip's.
	OwnStore func() (store.Store, error)
	// Cwd is absolute, or relative to /job. With neither it nor Dir, it is this process's own if a mount has that.
	Cwd string
	// Emulated, if set, gives the job this process's files, working directory and user in the place of all those, and just Env for its environment.
	Emulated *message.Emulated
	// Network, if set, opens the job's network. The client serves it, unless it detaches: see ServeNetwork.
	Network *gateway.Gateway
	// Via is the one instance to talk to, and the kernel to start on.
	Via *int
	// Anchor, without Via, is the kernel to start on, wherever that runs.
	Anchor *int
	// fullKernels have refused it, since they hold too many results.
	fullKernels []int

	// Stdin is read only when the job wants input; a Read may still be waiting after Run has returned.
	// Nil streams are empty, or dropped. One Write is made at a time to each of Stdout and Stderr.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// OneOutput says that the two are one file, so that the order between writes to them is kept. Stderr then goes to Stdout
	// too, unless each has an offset of its own.
	OneOutput bool
	// Closed says which of descriptors 0, 1 and 2 a new job begins without.
	Closed [3]bool
	// Terminal, if set, makes the streams a terminal.
	Terminal *Terminal
	// Signals are passed on to the job.
	Signals <-chan os.Signal
	// Continued has SIGCONT, which is passed on too. Unlike those, it does not end a wait for the chip or for the output's reader.
	Continued <-chan os.Signal
	// Timeout ends the job, with status 124.
	Timeout time.Duration
	// Memory and PIDs, unless they are 0, bound the memory and the threads of all its processes together.
	Memory config.Bytes
	PIDs   uint
	// Priority is as in message.Start.
	Priority int
	// Lasting makes the job outlive its client, and keep its results until one has had them all. Otherwise
	// it is killed when its client is lost.
	Lasting bool
	// Sweep kills the processes that are left when the job ends.
	Sweep bool
	// Detach has Run return as soon as the program has started, with only Result.ID. The job must be Lasting.
	// Stdin is then not read, but the next client is told if the job misses it.
	Detach bool
	// Stats asks for Result.Counters.
	Stats bool
	// Observe, if set, is given the job's events as they come.
	Observe func(event.Batch)
	// Profile adds samples of what it executes.
	Profile bool
	// Lockstep has the threads of an observed job get on at one pace.
	Lockstep bool
	// Detail is what a job with both of those is to tell besides.
	Detail event.Detail
	// Chaos, unless it is nil, has the job run as a seed chooses.
	Chaos *chaos.Options
	// Crashed, if set, is told of each process that dies of a fault, or of another signal that would dump core.
	Crashed func(debug.Crash)
	// Debugger, if set, is where gdb connects. The first process waits for it, before its first instruction.
	Debugger net.Listener
	// LateDebugger has it run instead, until gdb connects.
	LateDebugger bool
	// Prepared, if set, is called when the job's folders are being served, which may take long, and may
	// still set the streams and the signals; and the terminal, if the job can have one.
	Prepared func(job *Job, terminal bool)
	// Started, if set, is called once the chip lists the job.
	Started func()
	// Waiting, if set, is called when something begins that may take long, and its result when that ends.
	Waiting func(what string) (done func())
	// Say, if set, is given a line that cannot wait for the job's end.
	Say func(text string)

	// folderNumber, once Dir's own path has been found taken, tells it from all other folders.
	folderNumber string
}

// Terminal describes the user's terminal.
type Terminal struct {
	// Kind is the job's TERM, unless Env has one.
	Kind    string
	Size    message.Size
	Resized <-chan message.Size
	// Modes, unless it is nil, are those with which a new job's terminal begins.
	Modes *abi.Termios
	// StderrApart keeps stderr a pipe.
	StderrApart bool
	// Take, if set, makes the terminal raw. It is called once the job has started, and perhaps again. It returns
	// the keys that it had to read in order to do so.
	Take func() []byte
}

// Result tells how a job went.
type Result struct {
	// ID is zero if the job did not start.
	ID message.JobID
	// Status is the guest's exit status, 128 plus a signal, or one of package message's.
	Status int
	// Signal is the one that the first process died of, or 0.
	Signal int
	// Notes are for the user: why the program could not start, or which files were kept twice.
	Notes []string
	// Counters are the job's own; but messages, page transfers, commits and take-overs are those of
	// the whole chip while it ran.
	Counters chip.Counters
	// Wall runs from asking for the job until its changes are on the host's disk.
	Wall time.Duration
	// CPUTime is that of its first process, with the children that that has waited for.
	CPUTime time.Duration
	// ReadProgram returns a reader of a program of the job's by the name that it was started by, or nil.
	ReadProgram func(name string) debug.Reader
}

// Run runs a job to its end. An error is Rookery's own failure, or the end of ctx; then
// a job that is not Lasting is killed. Only the failure of a stream lets such a job run on, and is told afterwards.
func Run(ctx context.Context, c *chip.Chip, job Job) (Result, error) {
	failed := Result{Status: message.Failure}
	c = c.Holding()
	defer c.Release()
	s, err := newSession(c, job)
	defer s.closeFolders()
	leased := time.Now()
	if err == nil && job.Emulated != nil && !c.IsTemporary() { // such a job may be over in a few commits, so it does not wait for one more
		s.dial(ctx)
		defer s.dialling.abandon()
	}
	if err == nil {
		err = s.prepare(ctx)
	}
	if err == nil && c.IsOutside() && time.Since(leased) > store.LeaseTerm/4 {
		err = c.Files().Secure(ctx, s.start.Trees()...)
	}
	if errors.Is(err, errTimedOut) {
		return Result{Status: message.TimedOut, Notes: []string{fmt.Sprintf("timed out after %v before the chip took the job's folders", job.Timeout)}}, nil
	} else if err != nil {
		return failed, err
	}
	if job.Prepared != nil {
		job.Prepared(&s.job, true)
	}
	s.start.Closed, s.start.Input = s.job.Closed, describeInput(s.job.Stdin)
	s.start.NoInput = !job.Detach && s.start.Input == message.Source{}
	s.describeOutputs()
	if !job.Detach && (s.start.Input.Pipe != message.PipeID{} || s.start.Input.Typed && s.start.Input.Some) {
		s.start.InputWaits = unreadIn(s.job.Stdin.(*os.File))
	}
	if job.Detach && hasEnded(s.job.Stdin) {
		s.start.Input.Some = false
	}
	if t := s.job.Terminal; t != nil {
		s.start.Terminal, s.start.TerminalModes, s.start.StderrApart = &t.Size, t.Modes, t.StderrApart
		if keyboard, isFile := s.job.Stdin.(*os.File); isFile && job.Emulated != nil {
			s.start.Emulated.Descriptors = onJobsTerminal(s.start.Emulated.Descriptors, keyboard)
		}
		if t.Kind != "" && job.Emulated == nil && !slices.ContainsFunc(job.Env, hasKey("TERM")) {
			s.start.Env = append(slices.DeleteFunc(s.start.Env, hasKey("TERM")), "TERM="+t.Kind)
		}
	}
	var before chip.Status
	if s.fresh = c.IsFresh(); job.Stats && !s.fresh {
		before = c.Status(ctx)
	}
	began := time.Now()
	if result, err := s.conclude(s.run(ctx)); err != nil {
		return result, err
	}
	if s.asksAgain() {
		return Run(ctx, c, s.atAnotherPath())
	}
	if s.anchorIsFull && job.Via == nil && s.job.Anchor == nil && len(job.fullKernels) < c.Kernels()-1 {
		job = s.job
		job.Prepared, job.fullKernels = nil, append(job.fullKernels, s.link.Load().kernel)
		return Run(ctx, c, job)
	}
	s.result.Wall = time.Since(began)
	s.result.ReadProgram = s.readProgramLater
	if job.Stats {
		own, all := &s.result.Counters, c.Status(ctx).Since(before)
		own.Messages, own.PageTransfers, own.Commits, own.Takeovers = all.Messages, all.PageTransfers, all.Commits, all.Takeovers
		own.Causes = all.Causes
	}
	return s.result, nil
}

// asksAgain reports whether the job has been refused for its path, and is to be given another.
func (s *session) asksAgain() bool { return s.pathTaken && s.job.folderNumber == "" }

// errTimedOut ends the preparation of a job whose timeout has passed.
var errTimedOut = errors.New("timed out")

// ownUmask is this process's. It is read from /proc, since the call that tells it also changes it. It is nil if it is not shown there.
func ownUmask() *uint32 {
	text, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(text), "\nUmask:")
	var mask uint32
	if _, err := fmt.Sscanf(rest, "%o", &mask); err != nil {
		return nil
	}
	return &mask
}

// prepare makes all that the job needs of the host available to the chip, and writes its Start.
func (s *session) prepare(ctx context.Context) (err error) {
	job := s.job
	if len(job.Args) == 0 {
		return errors.New("there is no program to run")
	}
	defer job.Waiting("taking the job's files in")()
	s.start = message.Start{Args: job.Args, Cwd: job.Cwd, Umask: ownUmask(), Count: job.Stats || job.Observe != nil, Observe: job.Observe != nil}
	s.start.Memory, s.start.PIDs = uint64(job.Memory), int(min(job.PIDs, math.MaxInt32))
	s.start.User, s.start.Crashes, s.start.Unkept = job.User, job.Crashed != nil, job.NoteUnkept
	s.start.Profile, s.start.Lockstep, s.start.Detail, s.start.Sweep = job.Profile, job.Lockstep, job.Detail, job.Sweep
	s.start.Priority, s.start.Name, s.start.Chaos = job.Priority, job.Name, job.Chaos
	if job.Network != nil {
		s.start.Network = &job.Network.Rules
	}
	s.start.Debug, s.start.Lasting, s.start.Detached = job.Debugger != nil, job.Lasting, job.Detach
	s.start.TemporaryChip, s.start.Chore = s.chip.IsTemporary(), job.Chore
	s.start.WritableRoot, s.start.SaveImage = job.WritableRoot || job.SaveImage != "", job.SaveImage
	if job.SaveImage != "" {
		if err := store.CheckName(job.SaveImage); err != nil {
			return err
		}
	}
	if job.Name != "" {
		if err := message.CheckJobName(job.Name); err != nil {
			return err
		}
	}
	if job.In != 0 || job.Copies {
		return s.prepareVisit(ctx)
	}
	if job.Emulated != nil { // which seldom needs the image
		return s.prepareEmulated(ctx)
	}
	if err := s.chip.Files().CheckImageIsWhole(); err != nil {
		return err
	}
	root, err := s.disk.OpenTree(s.image())
	if err != nil {
		return err
	}
	if s.start.Env, err = environment(&s.start, slices.Concat(root.Env(), job.Env)); err != nil {
		return err
	}
	if err := s.mountHome(root); err != nil {
		return err
	}
	s.avoidSharedTemporary()
	if err := s.placeFolders(root); err != nil {
		return err
	}
	s.openFolders()
	if s.start.Carried, err = s.carry(); err != nil {
		return err
	}
	if err := s.chip.Files().Secure(ctx, s.start.Trees()...); err != nil {
		return err
	}
	if err := s.secureRoot(ctx, root); err != nil {
		return err
	}
	if job.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, job.Timeout, errTimedOut)
		defer cancel()
	}
	return s.shareFolders(ctx)
}

// adopt is prepare for a job that another client has started, perhaps on another host.
func (s *session) adopt(ctx context.Context, greeting *message.Attached) error {
	if err := s.endTenures(ctx, greeting.Displaced); err != nil {
		return err
	}
	if err := s.adoptFolders(ctx, *greeting.Start); err != nil {
		return err
	}
	if greeting.Had != nil {
		if err := checkBeginning(s.job.Stdin.(*os.File), greeting.Had); err != nil {
			return err
		}
	}
	if s.job.Prepared != nil {
		s.job.Prepared(&s.job, greeting.Start.Terminal != nil)
	}
	return nil
}

func hasKey(key string) func(pair string) bool {
	return func(pair string) bool { return strings.HasPrefix(pair, key+"=") }
}

// environment lets later pairs replace earlier ones. It leaves the HOME of another user to the chip, which knows it.
func environment(start *message.Start, pairs []string) ([]string, error) {
	env := []string{"PATH=/usr/bin:/bin"}
	if start.WritableRoot { // dpkg needs the administrator's programs
		env[0] += ":/usr/sbin:/sbin"
	}
	if start.User == "" {
		env, start.DefaultHome = append(env, "HOME=/root"), !slices.ContainsFunc(pairs, hasKey("HOME"))
	}
	return overlay(env, pairs)
}

func overlay(env, pairs []string) ([]string, error) {
	for _, pair := range pairs {
		key, _, ok := strings.Cut(pair, "=")
		if !ok || key == "" {
			return nil, fmt.Errorf("%q cannot go in the environment: write KEY=VALUE", pair)
		}
		if i := slices.IndexFunc(env, hasKey(key)); i >= 0 {
			env[i] = pair
		} else {
			env = append(env, pair)
		}
	}
	return env, nil
}
