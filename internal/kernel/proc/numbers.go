package proc

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A thread that is in a PID namespace knows itself and others by that one's numbers (namespace/pids.go). Nothing else here does:
// a pid is translated where it passes to or from the guest. The kernel that made a pid gets its numbers, and gives them back.

// Numbers are those of a thread and of its process, in the PID namespace that they are in.
type Numbers struct{ PID, TID PID }

// Own returns what getpid and gettid do.
func (t *Thread) Own() Numbers {
	if t.numbers.TID == 0 {
		return Numbers{t.Process.PID, t.TID}
	}
	return t.numbers
}

// ShownUID is what getuid returns.
func (t *Thread) ShownUID() int32 {
	return int32(t.Credentials.Users().Show(cred.UserIDs, t.Credentials.Real().UID))
}

// translating is what a thread remembers until its call ends, or until it has acted on a signal.
type translating struct {
	namespace.Translator
	// unread is a signal that the call has taken, and whose sender has yet to be translated.
	unread *abi.SigInfo
}

// Translator returns the one for the thread's call.
func (t *Thread) Translator() *namespace.Translator {
	if t.translating == nil {
		t.translating = new(translating)
	}
	return &t.translating.Translator
}

// EndTranslation follows each call. A signal that the call has taken and not come back for is pending again.
func (t *Thread) EndTranslation() {
	if s := t.translating; s != nil {
		if t.translating = nil; s.unread != nil {
			_ = t.Signal(*s.unread)
		}
	}
}

// TakePIDs replaces numbers that the thread has given by the chip's pids, as Translator.Take does. It may return ErrWait.
func (t *Thread) TakePIDs(ids ...*PID) error {
	if t.Credentials.PIDs() == nil {
		return nil
	}
	return t.translate(ids, Numbers{t.Process.PID, t.TID}, t.numbers, (*namespace.Translator).Take)
}

// TakeAwaitedPIDs is TakePIDs for a wait, as Translator.TakeLast is.
func (t *Thread) TakeAwaitedPIDs(ids ...*PID) error {
	return t.translate(ids, Numbers{t.Process.PID, t.TID}, t.numbers, (*namespace.Translator).TakeLast)
}

// ShowPIDs is the reverse of TakePIDs.
func (t *Thread) ShowPIDs(ids ...*PID) error {
	if t.Credentials.PIDs() == nil {
		return nil
	}
	return t.translate(ids, t.numbers, Numbers{t.Process.PID, t.TID}, (*namespace.Translator).Show)
}

// translate asks nobody if all the ids are the thread's own. It gives ask a copy of them, which keeps the callers' off the heap.
func (t *Thread) translate(ids []*PID, to, from Numbers, ask func(*namespace.Translator, *node.Task, namespace.ID, ...*PID) error) error {
	answers := make([]PID, len(ids))
	var others []*PID
	for i, id := range ids {
		switch answers[i] = *id; *id {
		case from.PID:
			answers[i] = to.PID
		case from.TID:
			answers[i] = to.TID
		default:
			others = append(others, &answers[i])
		}
	}
	if err := ask(t.Translator(), t.Task, t.Credentials.PIDs().ID, others...); err != nil {
		return err
	}
	for i, id := range ids {
		*id = answers[i]
	}
	return nil
}

// showSender gives a signal's sender the numbers that the thread knows it and its user by, once. It may return ErrWait.
func (t *Thread) showSender(info *abi.SigInfo) error {
	if !info.HasPID {
		return nil
	}
	if err := t.ShowPIDs(&info.PID); err != nil {
		return err
	}
	*info = t.Credentials.Users().ShowSignal(*info)
	info.HasPID = false
	return nil
}

// ReadSignal is TakeSignal for a call that gives the guest the signal's information.
func (t *Thread) ReadSignal(wanted abi.SigSet) (info *abi.SigInfo, err error) {
	if s := t.translating; s != nil && s.unread != nil {
		info, s.unread = s.unread, nil
	} else if info, err = t.TakeSignal(wanted); info == nil {
		return nil, err
	}
	if err := t.showSender(info); err != nil {
		t.translating.unread = info
		return nil, err
	}
	return info, nil
}

// A numbered is the record of a pid that has numbers, at the kernel that made it.
type numbered struct {
	in *cred.PIDNamespace
	// hold keeps those namespaces until the process has been reaped. A thread needs none.
	hold caps.Ticket
	// doomed says that the init of one has ended, which may have been before there was a process to kill.
	doomed bool
}

// A numbering gets a new pid its numbers.
type numbering struct {
	round node.Round
	// own is the one in its own namespace, and forParent that in its parent's.
	own       namespace.Bound
	forParent PID
}

// step may return ErrWait. After any other error the pid must be freed.
func (s *numbering) step(t *node.Task, pid PID, in, parents *cred.PIDNamespace) error {
	lineage := in.Lineage()
	if s.round.Len() == 0 {
		Of(t.Node).numbered[pid] = &numbered{in: in}
		for _, id := range lineage {
			s.round.Ask(t, namespace.Home(id), namespace.Bind{ID: id, PID: pid})
		}
	}
	if err := s.round.Wait(); err != nil {
		return err
	}
	s.forParent = pid
	for i, id := range lineage {
		answer, err := s.round.Answer(i)
		if err != nil {
			return err
		}
		if s.own = answer.(namespace.Bound); id == parents.Name() {
			s.forParent = s.own.Number
		}
	}
	return nil
}

// number does nothing for a child that will be in the first PID namespace. It may return ErrWait.
func (c *Clone) number(t *Thread) error {
	in := c.credentials(t).Namespace(cred.PIDKind).PIDs
	if in == nil {
		return nil
	} else if c.numbering == nil {
		c.numbering = new(numbering)
	}
	return c.numbering.step(t.Task, c.tid, in, t.Credentials.PIDs())
}

// credentials are those from which the child's come.
func (c *Clone) credentials(t *Thread) *cred.Credentials {
	if c.Passage != nil {
		return c.Passage.credentials
	}
	return t.Credentials
}

// shown is the child's id as its parent knows it.
func (c *Clone) shown() PID {
	if c.numbering == nil {
		return c.tid
	}
	return c.numbering.forParent
}

// settleIn gives a new thread, which has not yet run, the number that it is to have.
func (t *Thread) settleIn(bound namespace.Bound, maker Numbers) {
	p := t.Process
	if t.numbers = (Numbers{maker.PID, bound.Number}); t.TID != p.PID {
		return
	}
	t.numbers.PID, t.Credentials = bound.Number, t.Credentials.OfChild()
	a, record := p.attributes, p.table.numbered[p.PID]
	a.Credentials, a.Reaper, a.IsReaper = t.Credentials, bound.Init, bound.Init == p.PID
	if record.hold = copyHold(&p.directories.namespaces[cred.PIDKind]); record.doomed {
		p.terminate(abi.StatusKilled(abi.SIGKILL))
	}
}

// reaper adopts the orphans that no subreaper wants.
func (a *Attributes) reaper() PID { return cmp.Or(a.Reaper, Init) }

// free lets a pid that this kernel made be used again.
func (k *Table) free(pid PID) {
	delete(k.taken, pid)
	k.unbind(pid)
}

// unbind gives back the numbers of a pid, if it has any, as far as it no longer names a thread or a group.
func (k *Table) unbind(pid PID) {
	record, namesGroup := k.numbered[pid], k.groups[pid] != nil
	if record == nil || k.taken[pid] {
		return
	}
	for _, id := range record.in.Lineage() {
		k.node.Tell(namespace.Home(id), namespace.Unbind{ID: id, PID: pid, NamesGroup: namesGroup})
	}
	if record.hold.Cap != (caps.Cap{}) {
		record.hold.Drop(k.node)
	}
	if record.hold = (caps.Ticket{}); !namesGroup {
		delete(k.numbered, pid)
	}
}
