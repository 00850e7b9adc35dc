package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// Program is a file that is about to be executed.
type Program struct {
	// Source has a Right with one reference, or none. Its Path is canonical.
	Source vm.Source
	Size   int64
	// File is what /proc/PID/exe opens. It is not set if that would get round a capability.
	File Node
	// At is where File was found.
	At Sighting
	// Ownership has the set-id bits only if they count, which they do not by way of a capability that was lent.
	Ownership cred.File
	Granted   cred.Granted
}

// OpenProgram opens a file for execve and for the loader. Set it to its zero value for another.
type OpenProgram struct {
	// PID is the process that /proc/self stands for.
	PID int32
	By  *cred.Credentials
	// Guardian is as in Caller.
	Guardian Guardian
	// Interpreter says that it is a dynamic linker, which may be written while it runs.
	Interpreter bool

	path    *Path
	name    string
	naming  node.Ask
	program *Program
	// reading asks for the capabilities of a file whose ctime was readAt.
	reading node.Ask
	readAt  int64
	watched *watchedExec // nil unless some file was watched when it was opened
}

// watchedExec does for an exec what package syscalls does for an open and a read.
type watchedExec struct {
	leases LeaseBreak
	report Report
}

// Step returns the program, with one reference however often it is called. The error is EACCES unless
// it is a regular file that may be executed. flags are those of execveat, and table may be nil.
func (o *OpenProgram) Step(t *node.Task, ctx Context, table *caps.Table, dirfd int, path string, flags int) (Program, error) {
	if o.path == nil {
		p := NewPath(Caller{Context: ctx, Files: table, PID: o.PID, TID: o.PID, Credentials: o.By, Guardian: o.Guardian, SeesSysroot: o.Interpreter}, dirfd, path, flags)
		o.path, p.purpose = &p, toKeep
	}
	for o.program == nil {
		if err := o.open(t); o.path.stale(err) {
			o.name, o.naming, o.reading = "", node.Ask{}, node.Ask{}
		} else if err != nil {
			return Program{}, err
		}
	}
	if o.watched != nil {
		if err := o.tell(t); err != nil {
			return Program{}, err
		}
	}
	return *o.program, nil
}

// tell breaks the file's leases, and then tells its watchers. A signal ends the wait for a lease, and the exec.
func (o *OpenProgram) tell(t *node.Task) error {
	err := o.watched.leases.Step(t, o.path, abi.O_RDONLY)
	if err == nil {
		return o.watched.report.Step(t)
	}
	if err != node.ErrWait {
		o.program.Source.Right.Release(t.Node)
	}
	return err
}

func (o *OpenProgram) open(t *node.Task) error {
	p, s := o.path, part.Of(t.Node)
	if err := p.find(t, wantAttributes); err != nil {
		return err
	}
	switch {
	case p.found.Type == abi.S_IFLNK:
		return abi.ELOOP
	case p.found.Type != abi.S_IFREG, p.via.Lent() && !p.via.Offers().Has(caps.MayRead|caps.MayMap), p.restricted(abi.MS_NOEXEC):
		return abi.EACCES
	}
	if o.name == "" {
		open := opened{Node: p.found, Dir: p.dir, Name: p.name, Path: p.whole}
		if p.via != (caps.Cap{}) { // a file with no name is called what its descriptor calls it
			described, err := caps.DoCap[opened](t, &o.naming, p.via, identify{})
			if err != nil {
				return err
			}
			open.Path = described.Path
		}
		p.progress().namer.Mounts = p.caller.Mounts
		p.more.namer.useTable(t.Node, &p.caller.Context, p.foundMount(), false)
		name, err := open.path(t, &p.more.namer)
		if err == node.ErrWait {
			return err
		}
		o.name = cmp.Or(name, open.Path)
	}
	a, granted, err := o.attributes(t)
	if err != nil {
		return err
	}
	if err := o.By.Permit(a.ownership(), abi.X_OK); err != nil {
		return err
	}
	if !t.Node.CanRead(a.Content) {
		return abi.EIO
	}
	opened := p.opened()
	source := vm.Source{Content: a.ownContent(), Object: a.Object, Path: o.name, File: opened.mapped(), Device: a.deviceIn(opened.Volume), Inode: cmp.Or(a.Number, opened.number())}
	if !a.hasObject() {
		source.Origin = origin{Subject: opened.subject(), Open: t.Node.NewName()}
	}
	if t.Node.Watching {
		o.watched = new(watchedExec)
		o.watched.report.Used(p.Subject(), abi.IN_OPEN)
		o.watched.report.Used(p.Subject(), abi.IN_ACCESS)
	}
	counted := a.hasObject() || p.found.Volume.Kind == Live
	if counted || o.watched != nil { // immutable content is kept open only so that its close is told
		s.hold(t.Node, p.found.Ref)
		file := p.newRegular()
		if counted && !o.Interpreter {
			file.begin(t.Node, running)
		}
		source = file.keep(t.Node, source)
	}
	o.program = &Program{Source: source, Size: a.Size, File: p.found, At: Sighting{Location{opened.Dir, opened.Name}, opened.Since, opened.Mount}, Ownership: a.ownership(), Granted: granted}
	if p.via.Lent() {
		o.program.File, o.program.At = Node{}, Sighting{}
	}
	if p.via.Lent() || p.restricted(abi.MS_NOSUID) {
		o.program.Granted = cred.Granted{}
		o.program.Ownership.Mode &^= abi.S_ISUID | abi.S_ISGID
	}
	return nil
}

// attributes are good for this step, and the capabilities are those that the file has with them.
func (o *OpenProgram) attributes(t *node.Task) (a Attributes, granted cred.Granted, err error) {
	p := o.path
	if o.reading.Pending() {
		return a, granted, node.ErrWait
	}
	if a, err = part.Of(t.Node).acquire(t, &p.ask, p.found, wantProgram); err != nil || !a.Extended {
		return a, granted, err
	}
	if o.readAt != a.Ctime {
		o.reading, o.readAt = node.Ask{}, a.Ctime
	}
	list, err := askXattrs(t, &o.reading, readXattrs{File: p.found.Ref, Name: cred.FileCapabilities})
	if len(list) > 0 {
		granted, _ = cred.ParseGranted(list[0].Value)
	}
	return a, granted, err
}
