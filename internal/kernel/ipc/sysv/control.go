package sysv

import (
	"cmp"
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Control)(nil), Status{}, (*list)(nil), []Status(nil)) }

// permissions are the bits of a mode that a guest chooses.
const permissions = 0o777

// Status describes an object, in the field of its kind.
type Status struct {
	ID      ID
	Queue   abi.MsqidDS
	Set     abi.SemidDS
	Segment abi.ShmidDS
	// Resident is how many bytes of a segment have been touched.
	Resident uint64
}

// PIDs are the places at which it names processes.
func (s *Status) PIDs() []*int32 {
	return []*int32{&s.Queue.Lspid, &s.Queue.Lrpid, &s.Segment.Cpid, &s.Segment.Lpid}
}

// ShowIn gives it the ids of a user namespace.
func (s *Status) ShowIn(users *cred.UserNamespace) {
	for _, p := range []*abi.IPCPerm{&s.Queue.Perm, &s.Set.Perm, &s.Segment.Perm} {
		p.UID, p.GID = users.Show(cred.UserIDs, p.UID), users.Show(cred.GroupIDs, p.GID)
		p.CUID, p.CGID = users.Show(cred.UserIDs, p.CUID), users.Show(cred.GroupIDs, p.CGID)
	}
}

func statusOf(n *node.Node, o object) Status {
	status := Status{ID: o.common().id}
	o.describe(n, &status)
	return status
}

// Control is the request of the commands that work alike for every kind. Its answer is a Status.
type Control struct {
	Kind Kind
	ID   ID
	// Command is IPC_STAT, IPC_SET, IPC_RMID, SHM_LOCK or SHM_UNLOCK.
	Command int
	// ByIndex says that any object with the index of ID will do, and Any that the caller need not be allowed to read it.
	ByIndex, Any bool
	// Perm, and for a queue Capacity, are what IPC_SET sets.
	Perm     abi.IPCPerm
	Capacity uint64
	// MostCapacity is what takes no privilege.
	MostCapacity uint64
	By           *cred.Credentials
	// MayNotLock says that the caller has an RLIMIT_MEMLOCK of zero.
	MayNotLock bool

	census census
}

// Serve implements node.Request.
func (c *Control) Serve(t *node.Task) (any, error) {
	n := t.Node
	if o := atIndex(n, c.Kind, c.ID); c.ByIndex && o != nil {
		c.ID, c.ByIndex = o.common().id, false
	}
	if c.Kind == Segment {
		if err := c.census.ifNeeded(t, c.ID, c.Command == abi.IPC_STAT); err != nil {
			return nil, err
		}
	}
	o, err := find[object](n, c.Kind, c.ID)
	if err == nil {
		err = c.permit(o.common())
	}
	if err != nil {
		return nil, err
	}
	switch h := o.common(); c.Command {
	case abi.IPC_STAT:
		return statusOf(n, o), nil
	case abi.IPC_SET:
		return nil, c.set(n, o)
	case abi.IPC_RMID:
		h.giveUpKey(n, c.Kind)
		o.remove(n)
	case abi.SHM_LOCK: // pages never leave memory, so there is nothing more to do
		h.perm.Mode |= abi.SHM_LOCKED
	case abi.SHM_UNLOCK:
		h.perm.Mode &^= abi.SHM_LOCKED
	}
	return nil, nil
}

func (c *Control) permit(h *header) error {
	if h.namespace != namespaceOf(c.By) {
		return abi.EINVAL
	}
	switch c.Command {
	case abi.IPC_STAT:
		if c.Any {
			return nil
		}
		return h.permit(c.By, abi.R_OK)
	case abi.SHM_LOCK, abi.SHM_UNLOCK:
		if c.MayNotLock && !c.By.Capable(abi.CAP_IPC_LOCK) {
			return abi.EPERM
		}
		return h.requireOwner(c.By, abi.CAP_IPC_LOCK)
	}
	return h.requireOwner(c.By, abi.CAP_SYS_ADMIN)
}

func (c *Control) set(n *node.Node, o object) error {
	if c.Capacity > c.MostCapacity && !c.By.Capable(abi.CAP_SYS_RESOURCE) {
		return abi.EPERM
	} else if c.Perm.UID == math.MaxUint32 || c.Perm.GID == math.MaxUint32 {
		return abi.EINVAL
	}
	h := o.common()
	h.perm.UID, h.perm.GID, h.perm.Mode = c.Perm.UID, c.Perm.GID, h.perm.Mode&^permissions|c.Perm.Mode&permissions
	h.ctime = seconds(n)
	if q, ok := o.(*queue); ok {
		q.capacity = c.Capacity
		q.senders.WakeAll()
	}
	return nil
}

// List returns every object of a kind in a thread's namespace, in the order of their indexes. It may return ErrWait.
func List(t *node.Task, round *node.Round, kind Kind, by *cred.Credentials) ([]Status, error) {
	if err := round.AskAll(t, t.Node.Everyone(), &list{kind: kind, namespace: namespaceOf(by)}); err != nil {
		return nil, err
	}
	var objects []Status
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		some, _ := answer.([]Status)
		objects = append(objects, some...)
	}
	slices.SortFunc(objects, func(a, b Status) int { return cmp.Compare(a.ID.Index(), b.ID.Index()) })
	return objects, nil
}

type list struct {
	kind      Kind
	namespace cred.NamespaceID
	census    census
}

func (l *list) Serve(t *node.Task) (any, error) {
	if l.kind == Segment {
		if err := l.census.take(t, all(t.Node, Segment)); err != nil {
			return nil, err
		}
	}
	var objects []Status
	for _, o := range all(t.Node, l.kind) {
		if o.common().namespace == l.namespace {
			objects = append(objects, statusOf(t.Node, o))
		}
	}
	return objects, nil
}
