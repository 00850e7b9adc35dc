// Package namespace keeps the state of the namespaces that guests make: a table of mounts, the maps of ids, the machine's names,
// a network's interface or the numbers of processes.
//
// Each is homed on the kernel where it was made, and its value is granted from there, whole, as package coherence says.
// It lives while there is a caps.Ticket for it, which each of its processes has. It belongs to one job.
//
// The namespaces in which a job begins have no record, until a guest changes the mounts of that one. So a job that makes
// no such call sends no message, and leaves no state.
package namespace

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register(fetch{}, grant{}, recall{}, (*keeper)(nil), end{}, hold{}, Held{}, describe{}, cred.Namespace{})
}

// An ID has a serial number, a home, a bit for a job's first, and a kind.
type ID = cred.NamespaceID

const (
	firstBit    = 1 << 3
	homeShift   = 4
	serialShift = 20
)

func idOf(name node.Name, kind cred.NamespaceKind) ID {
	return ID(name.Serial<<serialShift | uint64(name.Home)<<homeShift | uint64(kind))
}

// NewID is for a namespace that is to be made on n.
func NewID(n *node.Node, kind cred.NamespaceKind) ID { return idOf(n.NewName(), kind) }

// First names the one in which a job begins. Its home is the job's anchor. All jobs begin with the same of the other kinds.
func First(job node.Name, kind cred.NamespaceKind) ID {
	if kind != cred.MountKind && kind != cred.UTSKind {
		job = node.Name{}
	}
	return idOf(job, kind) | firstBit
}

// Of names the one that a thread of a job is in.
func Of(job node.Name, thread *cred.Credentials, kind cred.NamespaceKind) ID {
	if kind == cred.PIDKind {
		return cmp.Or(thread.PIDs().Name(), First(job, kind))
	}
	return cmp.Or(thread.Namespace(kind).ID, First(job, kind))
}

// IsFirst reports whether First gave the ID.
func IsFirst(id ID) bool { return id&firstBit != 0 }

// Kind is that of the namespace.
func Kind(id ID) cred.NamespaceKind { return cred.NamespaceKind(id % firstBit) }

// Home is the kernel that has its Record.
func Home(id ID) node.ID { return node.ID(id >> homeShift) }

// A Record is a namespace at its home.
type Record struct {
	cred.Namespace
	Job node.Name
	// Value is what is granted, and is never changed in place. Private stays here. Both are of registered types.
	Value, Private any
	// End, if it is set, is served here once the last ticket has gone, and must see to Remove.
	End node.Request
	// OwnerHold keeps the user namespace in which it was made, unless that is the first. ParentHold does so for the PID namespace
	// above one.
	OwnerHold, ParentHold caps.Ticket
	// Visitors are the other kernels that have ever been granted it.
	Visitors node.Set

	line   coherence.Line
	keeper caps.Cap
	bytes  int
}

type state struct {
	records map[ID]*Record
	// granted may be forgotten at any time. grantedBytes counts all that has been put there since it last was.
	granted      map[ID]any
	grantedBytes int
}

var part = node.NewPart(func(*node.Node) *state { return &state{records: map[ID]*Record{}, granted: map[ID]any{}} })

const (
	// recordBytes is what a namespace is charged beside its value.
	recordBytes = 16 << 10
	mostGranted = 16 << 20
)

// Leftovers is zero once every job has ended.
func Leftovers(n *node.Node) int { return len(part.Of(n).records) + len(part.Of(n).granted) }

// Begin makes n the home of a namespace that no ticket keeps, unless it is that already.
func Begin(n *node.Node, r *Record) {
	if records := part.Of(n).records; records[r.ID] == nil {
		records[r.ID] = r
	}
}

// Create makes n the home of a new namespace, whose value takes so many bytes, and returns its one ticket. It may fail with ENOMEM.
func Create(n *node.Node, r *Record, bytes int) (caps.Ticket, error) {
	if err := r.Resize(n, bytes); err != nil {
		return caps.Ticket{}, err
	}
	return r.keep(n), nil
}

func (r *Record) keep(n *node.Node) caps.Ticket {
	ticket := caps.NewRoot(n, &keeper{id: r.ID}, abi.O_PATH, "")
	r.keeper = ticket.Cap
	Begin(n, r)
	return ticket
}

// Resize pays for a value of so many bytes. It may fail with ENOMEM, if that is more than before.
func (r *Record) Resize(n *node.Node, bytes int) error {
	if bytes += recordBytes; bytes <= r.bytes {
		caps.Unreserve(n, r.bytes-bytes)
	} else if !caps.Reserve(n, bytes-r.bytes) {
		return abi.ENOMEM
	}
	r.bytes = bytes
	return nil
}

// Look returns the record of a namespace that is homed on n, or nil.
func Look(n *node.Node, id ID) *Record { return part.Of(n).records[id] }

// HomedOn lists the namespaces of a kind that Look finds.
func HomedOn(n *node.Node, kind cred.NamespaceKind) []ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(part.Of(n).records)), func(id ID) bool { return Kind(id) != kind })
}

// Peek returns the value of a namespace, if it is homed on n or granted.
func Peek[V any](n *node.Node, id ID) (value V, known bool) {
	if r := Look(n, id); r != nil {
		return r.Value.(V), true
	}
	value, known = part.Of(n).granted[id].(V)
	return value, known
}

// Value returns that of a namespace, or ErrWait, or ENOENT if it has ended.
func Value[V any](t *node.Task, id ID) (V, error) {
	value, known := Peek[V](t.Node, id)
	if known {
		return value, nil
	} else if Home(id) == t.Node.ID {
		return value, abi.ENOENT
	}
	return value, t.Fetch(Home(id), fetch{id})
}

type fetch struct{ ID ID }

func (f fetch) Serve(t *node.Task) (any, error) {
	r := Look(t.Node, f.ID)
	if r == nil {
		return nil, abi.ENOENT
	} else if err := r.line.Grant(t); err != nil {
		return nil, err
	}
	r.Visitors.Add(t.From)
	return grant{f.ID, r.Value, r.bytes}, nil
}

type grant struct {
	ID    ID
	Value any
	Bytes int
}

func (g grant) Install(n *node.Node) {
	s := part.Of(n)
	if s.grantedBytes += g.Bytes; s.grantedBytes > mostGranted {
		clear(s.granted)
		s.grantedBytes = g.Bytes
	}
	s.granted[g.ID] = g.Value
}

type recall struct{ ID ID }

func (r recall) Serve(t *node.Task) (any, error) {
	delete(part.Of(t.Node).granted, r.ID)
	return nil, nil
}

// Lock returns the record, at its home, once it is t's turn to change it. It fails with ENOENT if there is none.
func Lock(t *node.Task, id ID) (*Record, error) {
	r := Look(t.Node, id)
	if r == nil {
		return nil, abi.ENOENT
	}
	return r, r.line.Lock(t)
}

// Recall follows Lock, and returns nil once no other kernel has the value.
func (r *Record) Recall(t *node.Task) error { return r.line.Change(t, recall{r.ID}) }

// Unlock ends the turn.
func (r *Record) Unlock(t *node.Task) { r.line.Unlock(t) }

// Remove follows Recall, and ends the namespace.
func (r *Record) Remove(n *node.Node) {
	r.line.Abandon()
	for _, hold := range [...]caps.Ticket{r.OwnerHold, r.ParentHold} {
		if hold.Cap != (caps.Cap{}) {
			hold.Drop(n)
		}
	}
	caps.Unreserve(n, r.bytes)
	delete(part.Of(n).records, r.ID)
}

// Change is all of a request that edits a value, and waits for nothing else.
func Change[V any](t *node.Task, id ID, edit func(V) (V, error)) error {
	r, err := Lock(t, id)
	if err != nil {
		return err
	}
	next, err := edit(r.Value.(V))
	if err == nil {
		if err := r.Recall(t); err != nil {
			return err
		}
		r.Value = next
	}
	r.Unlock(t)
	return err
}

// A keeper is what the tickets of a namespace are for.
type keeper struct {
	caps.Inert
	id ID
}

func (k *keeper) Close(t *node.Task, c *caps.Call) error {
	var last node.Request = end{k.id}
	if r := Look(t.Node, k.id); r != nil && r.End != nil {
		last = r.End
	}
	return c.Ask.Do(t, t.Node.ID, last)
}

type end struct{ ID ID }

func (e end) Serve(t *node.Task) (any, error) {
	r := Look(t.Node, e.ID)
	if err := r.Recall(t); err != nil {
		return nil, err
	}
	r.Remove(t.Node)
	cleanUp(t.Node, e.ID)
	return nil, nil
}

// Held is a namespace as Credentials have it, with a ticket that must be used up. It is zero for a job's first.
type Held struct {
	cred.Namespace
	Ticket caps.Ticket
}

// Hold gives a process of a job a ticket. It may return ErrWait, or ENOENT, or EPERM if the namespace is another job's.
func Hold(t *node.Task, ask *node.Ask, id ID, job node.Name) (Held, error) {
	if id == First(job, Kind(id)) {
		return Held{}, nil
	} else if IsFirst(id) {
		return Held{}, abi.EPERM
	}
	return node.Do[Held](t, ask, Home(id), hold{id, job})
}

type hold struct {
	ID  ID
	Job node.Name
}

func (h hold) Serve(t *node.Task) (any, error) {
	r := Look(t.Node, h.ID)
	if r == nil {
		return nil, abi.ENOENT
	} else if r.Job != h.Job {
		return nil, abi.EPERM
	}
	keeper, err := caps.Find(t.Node, r.keeper)
	if err != nil {
		return nil, abi.ENOENT
	}
	held := Held{r.Namespace, keeper.Share()}
	if users, is := r.Value.(*cred.UserNamespace); is {
		held.Owner = users
	}
	return held, nil
}

// Describe returns a namespace as Credentials have it. It may return ErrWait, or ENOENT.
func Describe(t *node.Task, ask *node.Ask, id ID) (cred.Namespace, error) {
	if IsFirst(id) {
		return cred.Namespace{}, nil
	}
	return node.Do[cred.Namespace](t, ask, Home(id), describe{id})
}

type describe struct{ ID ID }

func (d describe) Serve(t *node.Task) (any, error) {
	if r := Look(t.Node, d.ID); r != nil {
		return r.Namespace, nil
	}
	return nil, abi.ENOENT
}
