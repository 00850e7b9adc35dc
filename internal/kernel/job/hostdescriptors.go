package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// What a program of the host's gets for each descriptor of its process.
//
// Invariant: it gets the host's own description wherever the host has the file, and the job uses that same one while any process there has it.
// Only what exists on the chip alone is relayed. So is a description that owns a lock in its folder, which no other could take over.

func init() { codec.Register((*examining)(nil), (*examine)(nil), finding{}) }

// examining has each of a process's descriptions examined. It has a task of its own, which no signal interrupts.
type examining struct {
	run         *RunOnHost
	show, round node.Round
	done        bool
}

func (e *examining) Serve(t *node.Task) (any, error) {
	if r := e.run; e.round.Len() == 0 {
		if err := r.job.showFolders(t, &e.show); err != nil { // so that the host has made the files
			return nil, err
		}
		for _, d := range r.Descriptors {
			e.round.Ask(t, d.Ticket.Cap.Where(t.Node), d.Ticket.Cap.Request(&examine{Job: r.Job, View: r.job.view}))
		}
	}
	if err := e.round.Wait(); err != nil {
		return nil, err
	}
	e.done = true
	e.run.changed.WakeAll()
	return nil, nil
}

// examine is the Operation that answers with a finding. It gives a file of the host's a description there, if it has none.
type examine struct {
	Job  node.Name
	View fs.Context

	name    fs.HostName
	open    node.Ask
	closing caps.Call
}

// A finding has the host's own descriptor, if there is one. Or else it says whether the file's bytes can be lent, and whether it owns a lock.
type finding struct {
	Own              *message.HostDescriptor
	Lendable, Locked bool
}

func clients(number int) finding {
	return finding{Own: &message.HostDescriptor{Kind: message.CopyOfClients, Of: number}}
}

func (e *examine) Apply(t *node.Task, d *caps.Description) (any, error) {
	if number, is := clientsNumber(t.Node, d, e.Job); is {
		return clients(number), nil
	}
	_, sized := d.File().(caps.Sized)
	if sized && d.LockOffset(t) != nil { // which also makes two programs that start at once take turns
		return nil, node.ErrWait
	}
	found, err := e.share(t, d)
	if err != nil {
		return nil, err
	}
	d.Position.Unlock(t)
	found.Lendable, found.Locked = sized || sourceOf(d) != nil, fs.OwnsLocks(d)
	return found, nil
}

// clientsNumber is for the files that are kept at the anchor, and whose bytes are only the host's.
func clientsNumber(n *node.Node, d *caps.Description, of node.Name) (number int, is bool) {
	j := part.Of(n).named[of]
	switch file := d.File().(type) {
	case *inheritedPipe:
		return file.descriptor, file.job == j
	case *namelessFile:
		return file.descriptor, file.job == j && !d.Cap.Derived
	case *sharedInput:
		return 0, file.job == j && !d.Cap.Derived
	case *outputFile:
		return int(file.out.which), file.job == j && !d.Cap.Derived
	case *input:
		return 0, file.job == j && file.admitRival(n)
	}
	return 0, false
}

// share returns no error but ErrWait.
func (e *examine) share(t *node.Task, d *caps.Description) (finding, error) {
	if host, is := fs.HostDescriptionOf(d).(*hostDescription); is {
		if host.far != e.Job && (host.job == nil || host.job.root.Job != e.Job) {
			return finding{}, nil
		}
		host.calls = 0
		return clients(host.descriptor), nil
	}
	if err := e.name.Step(t, d, &e.View); err != nil || e.name.Path == "" || !e.open.Begun() && fs.OwnsLocks(d) {
		return finding{}, err
	}
	file := message.HostOpen{Path: e.name.Path, Flags: d.Flags, Device: e.name.ID.Device, Inode: e.name.ID.Inode}
	if d.Cap.Rights.Has(caps.MayRead | caps.MayWrite) {
		file.Flags |= abi.O_RDWR
	} else if d.Cap.Rights.Has(caps.MayWrite) {
		file.Flags |= abi.O_WRONLY
	}
	if !e.name.Regular {
		return finding{Own: &message.HostDescriptor{Kind: message.OpensPath, Open: &file}}, nil
	}
	file.Type, file.Offset = abi.S_IFREG, d.Offset
	number, err := node.Do[int](t, &e.open, e.Job.Home, &opening{Job: e.Job, File: file})
	if err == node.ErrWait {
		return finding{}, err
	} else if err != nil { // as if its mode no longer allows that, or another has taken its name
		return finding{}, nil
	}
	host := newFarDescription(e.Job, number, d.Cap)
	if e.closing.Ask.Begun() || fs.OwnsLocks(d) { // one has been asked for meanwhile
		return finding{}, host.Close(t, &e.closing)
	}
	fs.ShareWithHost(d, host)
	return clients(number), nil
}

// admitRival reports whether a program of the host's can read the client's own stdin, which it can unless the chip has bytes that
// are no longer there. The client then hears how far the job has read, and later reads take effect there first, until it says that the job is alone again.
func (in *input) admitRival(n *node.Node) bool {
	admits := in.data.Len() == 0
	if in.looksAhead() {
		in.pace.alone = false
		in.report(n, len(in.ahead.marks))
		admits = in.ahead.claim != nil || in.ahead.reported() <= in.taken
	}
	if admits {
		in.pace.rivals++
	}
	return admits
}

// describe reports false for a descriptor that the program is not to have.
func (r *RunOnHost) describe(d SharedDescriptor, found finding) (message.HostDescriptor, bool) {
	if found.Own != nil {
		return *found.Own, true
	}
	s, c := r.job.streams, d.Ticket.Cap
	reads, writes := c.Rights.Has(caps.MayRead), c.Rights.Has(caps.MayWrite)
	if reads && writes { // a pipe has one direction
		reads, writes = d.Number == 0, d.Number == 1 || d.Number == 2 || found.Locked && d.Number > 2
	}
	switch {
	case reads && s.keyboard != nil && c == s.outputs[0]: // the keys are for whoever comes next
		return message.HostDescriptor{Kind: message.ReadsNothing}, true
	case !reads && !writes, reads && !found.Lendable:
		return message.HostDescriptor{}, false
	}
	kind := message.WritesPipe
	if reads {
		kind = message.ReadsPipe
	}
	if i := slices.IndexFunc(r.relays, func(lower *relay) bool { return lower.ticket.Cap == c && lower.kind == kind }); i >= 0 {
		return message.HostDescriptor{Kind: message.CopyOfLower, Of: r.relays[i].number}, true
	}
	r.relays = append(r.relays, &relay{run: r, number: d.Number, kind: kind, ticket: d.Ticket, locked: reads && found.Locked})
	return message.HostDescriptor{Kind: kind, Locked: reads && found.Locked}, true
}
