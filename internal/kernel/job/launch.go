package job

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/storage/image"
)

// carriedDir is where package fs shows a program that was carried in.
const carriedDir = "/host/"

// launch starts a job's first process.
type launch struct {
	name      node.Ask
	release   node.Ask
	hostname  node.Ask
	folder    node.Round
	openedFor string // the mount point of the last named volume
	caughtUp  bool   // a copy has its view
	mounting  fs.Mounting
	chdir     fs.Chdir
	search    fs.FolderSearch
	program   proc.Program // has Files once the working directory is found
	aliasing  aliasing
	untried   []string
	spawn     proc.Spawn
	refusal   *message.Refused  // the best reason so far
	awaited   *foldermsg.Folder // while it waits for that
	cutBy     abi.Signal        // by which its user has asked for it to be over
}

// stepUnlessStopped is step, which it cuts short for a job that is stopped while it waits for a folder.
func (l *launch) stepUnlessStopped(t *node.Task, j *job) (*proc.Root, *message.Refused, error) {
	root, refusal, err := l.step(t, j)
	switch {
	case err == node.ErrWait:
		if (j.stopping != nil || l.cutBy != 0) && fs.WatchAwaited(t, j.folders) {
			t.Kill()
		}
	case t.Killed() && root == nil:
		refusal = &message.Refused{Status: message.Failure, Reason: "the job was stopped while it waited for the server of a folder"}
		if j.exited.TimedOut {
			refusal.Status = message.TimedOut
		} else if l.cutBy != 0 {
			refusal.Status = 128 + int(l.cutBy)
		}
		fallthrough
	default:
		t.Resume()
	}
	return root, refusal, err
}

// step returns the process, or why there is none, or ErrWait.
func (l *launch) step(t *node.Task, j *job) (*proc.Root, *message.Refused, error) {
	if l.program.Files == nil {
		if err := l.prepare(t, j); err == node.ErrWait {
			return nil, nil, err
		} else if err != nil && j.exited.TimedOut {
			return nil, &message.Refused{Status: message.TimedOut, Reason: err.Error()}, nil
		} else if err != nil {
			return nil, &message.Refused{Status: message.Failure, Reason: err.Error(), PathTaken: err == errPathTaken}, nil
		}
	}
	if err := l.aliasing.step(t, j, &l.program); err != nil {
		return nil, nil, err
	}
	if j.start.Emulated != nil {
		if err := j.inherited.give(t, j, &l.program); err != nil {
			return nil, nil, err
		}
	}
	for len(l.untried) > 0 {
		p := l.program
		if p.Path = l.untried[0]; strings.HasPrefix(p.Path, carriedDir) {
			p.Argv = append([]string{p.Path}, p.Argv[1:]...) // so that it can start itself again
		}
		root, err := l.spawn.Step(t, p)
		if failure, failed := err.(*proc.LoadError); failed {
			l.note(failure)
			continue
		}
		if err == nil {
			terminal.Assign(t.Node, p.Terminal, root.Session, root.Group)
		}
		return root, nil, err
	}
	if err := l.program.Files.CloseAll(t); err != nil {
		return nil, nil, err
	}
	return nil, cmp.Or(l.refusal, notFound(programOf(&j.start))), nil
}

func (l *launch) prepare(t *node.Task, j *job) error {
	start := &j.start
	if len(start.Args) == 0 {
		return errors.New("there is no program to run")
	}
	size := 0
	for _, list := range [][]string{start.Args, start.Env} {
		for _, s := range list {
			size += len(s) + 1 + 8
		}
	}
	if most := proc.MostArguments(proc.DefaultStack); size > most {
		return fmt.Errorf("the arguments and environment take %d bytes, and %d is the most", size, most)
	}
	account, err := accountOf(t.Node, start)
	if err != nil {
		return err
	}
	if err := l.claimName(t, j); err != nil {
		return err
	}
	if err := l.catchUp(t, j); err != nil {
		return err
	}
	if err := l.claimPaths(t, j); err != nil {
		return err
	}
	if err := l.mountFolders(t, j, account.credentials.Owner()); err != nil {
		return err
	}
	if e := start.Emulated; e != nil && e.Release != "" {
		if err := sysctl.Release.Set(t, &l.release, j.view.Job.Name(), e.Release[:min(len(e.Release), abi.HOST_NAME_MAX)]); err != nil {
			return err
		}
	}
	if e := start.Emulated; e != nil && e.HostName != "" {
		if err := sysctl.Hostname.Set(t, &l.hostname, j.view.Job.Name(), e.HostName[:min(len(e.HostName), abi.HOST_NAME_MAX)]); err != nil {
			return err
		}
	}
	cwd := start.Cwd
	if !path.IsAbs(cwd) {
		cwd = "/job/" + cwd
	}
	view, err := l.chdir.Step(t, j.view, account.credentials, cwd)
	if err == node.ErrWait {
		return err
	} else if err != nil && start.Emulated != nil {
		return fmt.Errorf("the working folder %s cannot be entered (%w); /dev, /proc and /sys are the chip's, and Rookery's own folders are hidden", cwd, err)
	} else if err != nil {
		return fmt.Errorf("--cwd %s cannot be entered (%w); give a folder of the chip's, from / or from /job", start.Cwd, err)
	}
	carried := start.Carried != image.Hash{}
	if name := start.Args[0]; carried && strings.Contains(name, "/") { // the client cannot follow the links of /proc or /tmp
		own, err := l.search.Step(t, view, account.credentials, name)
		if err != nil {
			return err
		}
		carried = !own
	}
	tickets, tty, err := j.streams.open(t.Node, j)
	if err != nil {
		return fmt.Errorf("kernel %d has no terminal left (%w): run the job with its input from a pipe", t.Node.ID, err)
	}
	l.program = proc.Program{Argv: start.Args, Env: account.environment(start.Env), FS: view, Files: caps.NewTable(t.Node), Terminal: tty}
	l.program.Credentials = account.credentials.OfTenant(message.Tenant(start.Owner))
	l.program.Quota = proc.Quota{Memory: start.Memory, Threads: start.PIDs}
	if e := start.Emulated; e != nil {
		l.program.Env, l.program.Limits, l.program.Ignored = start.Env, e.Limits, e.Ignored
		l.program.CPU, l.program.Blocked = e.CPU.Complete(), e.Blocked
		l.program.HostMachine, l.program.HostPID = e.HostMachine, e.HostPID
		l.program.Follows = e.Follows
	}
	if l.program.Chaos, l.program.Jostled = start.Chaos, start.Jostle; !start.Input.Regular {
		j.streams.stdin.activity.Outside = node.AwaitsInput
	}
	if start.Observe {
		l.program.Observer, l.program.Profiled, l.program.Lockstep = j.starter, start.Profile, start.Lockstep
		l.program.Detail = start.Detail
	}
	if start.Crashes {
		l.program.ToldOfCrashes = j.starter
	}
	if start.Debug {
		l.program.Debugger = j.starter
	}
	for fd, ticket := range tickets {
		if start.Closed[fd] {
			ticket.Drop(t.Node)
		} else {
			l.program.Files.Add(ticket, fd)
		}
	}
	l.untried = candidates(start, carried)
	return nil
}

func programOf(start *message.Start) string {
	if start.Emulated != nil {
		return start.Emulated.Program
	}
	return start.Args[0]
}

// candidates lists where the program may be, in order.
func candidates(start *message.Start, carried bool) (paths []string) {
	name := programOf(start)
	if start.Emulated != nil && !strings.Contains(name, "/") {
		paths = append(paths, name)
	}
	if name != "" && !strings.Contains(name, "/") {
		for _, pair := range start.Env {
			if dirs, found := strings.CutPrefix(pair, "PATH="); found {
				for dir := range strings.SplitSeq(dirs, ":") {
					paths = append(paths, cmp.Or(dir, ".")+"/"+name)
				}
			}
		}
	}
	switch {
	case carried:
		return append(paths, carriedDir+path.Base(name))
	case strings.Contains(name, "/"):
		return []string{name}
	}
	return paths
}

// note goes on to the next candidate, as a shell would, unless this one is there and is a program.
func (l *launch) note(failure *proc.LoadError) {
	l.untried = l.untried[1:]
	switch {
	case failure.Absent:
	case failure.Errno == abi.EACCES:
		l.refusal = cmp.Or(l.refusal, &message.Refused{Status: message.CannotExecute, Reason: failure.Reason})
	case failure.Errno == abi.ENOENT: // its loader or interpreter is what is missing
		l.refusal, l.untried = &message.Refused{Status: message.NotFound, Reason: failure.Reason}, nil
	default:
		l.refusal, l.untried = &message.Refused{Status: message.CannotExecute, Reason: failure.Reason}, nil
	}
}

func notFound(name string) *message.Refused {
	what := "command not found"
	if strings.Contains(name, "/") {
		what = "no such file"
	}
	return &message.Refused{Status: message.NotFound, Absent: true, Reason: name + ": " + what}
}
