package sysv

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

// A key's home takes the gets of that key one at a time, and remembers which object it last made. Only the
// object's home knows whether that still has the key, so each get asks there. A removal thus waits for no one.
//
// Invariant: at most one object has a key, and it is the one that the key's home remembers.

func init() {
	codec.Register((*Get)(nil), (*create)(nil), (*createIfFew)(nil), confirm{}, confirmed{}, forgetKey{}, Got{})
}

type key struct {
	kind      Kind
	value     int32
	namespace cred.NamespaceID
}

func (k key) home(n *node.Node) node.ID {
	return node.ID(xxh3.Hash(binary.LittleEndian.AppendUint32(nil, uint32(k.value))) % uint64(n.Kernels()))
}

type keyEntry struct {
	line  coherence.Line
	id    ID
	taken bool
}

// Get is the request of msgget, semget and shmget. Its answer is a Got.
type Get struct {
	Kind   Kind
	Key    int32
	Size   uint64 // in semaphores, or bytes
	Flags  uint32
	PID    int32
	By     *cred.Credentials
	Limits Limits
	// Next, unless it is negative, is the identifier that a new object should have.
	Next ID

	confirm, create node.Ask
}

// Limits are those of the caller's job, for one kind of object. Bytes is a new queue's capacity, or the most that a segment can have.
type Limits struct{ Objects, Bytes uint64 }

// usualObjects are the limits that a job begins with. These and higher ones bound the indexes, which all namespaces share.
var usualObjects = [kinds]uint64{Queue: abi.MSGMNI, Set: abi.SEMMNI, Segment: abi.SHMMNI}

// Got is an object, and whether it has just been made.
type Got struct {
	ID  ID
	New bool
}

func (g *Get) key() key { return key{g.Kind, g.Key, namespaceOf(g.By)} }

// Do makes the request, as node.Do would.
func (g *Get) Do(t *node.Task, ask *node.Ask) (Got, error) {
	if g.Key == abi.IPC_PRIVATE {
		return g.make(t, ask, t.Node.ID)
	}
	return node.Do[Got](t, ask, g.key().home(t.Node), g)
}

// Serve implements node.Request.
func (g *Get) Serve(t *node.Task) (any, error) {
	return g.key().inTurn(t, func(entry *keyEntry) (Got, error) { return g.open(t, entry) })
}

// inTurn takes a step of some work, at the key's home, while no other is under way for that key.
func (k key) inTurn(t *node.Task, step func(*keyEntry) (Got, error)) (any, error) {
	keys := part.Of(t.Node).keys
	if keys[k] == nil {
		keys[k] = new(keyEntry)
	}
	entry := keys[k]
	if err := entry.line.Lock(t); err != nil {
		return nil, err
	}
	id, err := step(entry)
	if err != node.ErrWait {
		entry.line.Unlock(t)
		dropIfUnused(t.Node, k)
	}
	return id, err
}

func (g *Get) open(t *node.Task, entry *keyEntry) (Got, error) {
	if entry.taken || g.confirm.Begun() {
		found, err := node.Do[confirmed](t, &g.confirm, entry.id.Home(t.Node), confirm{g.key(), entry.id})
		switch {
		case err == abi.ENOENT:
			entry.taken = false
		case err != nil:
			return Got{}, err
		case g.Flags&(abi.IPC_CREAT|abi.IPC_EXCL) == abi.IPC_CREAT|abi.IPC_EXCL:
			return Got{}, abi.EEXIST
		case g.Size > found.size:
			return Got{}, abi.EINVAL
		default:
			return Got{ID: entry.id}, found.permit(g.By, accessOf(g.Flags))
		}
	}
	if g.Flags&abi.IPC_CREAT == 0 {
		return Got{}, abi.ENOENT
	}
	got, err := g.make(t, &g.create, t.From)
	entry.id, entry.taken = got.ID, err == nil
	return got, err
}

func dropIfUnused(n *node.Node, k key) {
	if entry := part.Of(n).keys[k]; !entry.taken && entry.line.Unused() {
		delete(part.Of(n).keys, k)
	}
}

// confirm answers with a confirmed if the object still has its key, and otherwise fails with ENOENT.
type confirm struct {
	key key
	id  ID
}

func (c confirm) Serve(t *node.Task) (any, error) {
	o, err := find[object](t.Node, c.key.kind, c.id)
	if err != nil || o.common().perm.Key != c.key.value {
		return nil, abi.ENOENT
	}
	return confirmed{*o.common(), o.size()}, nil
}

type confirmed struct {
	header
	size uint64
}

// giveUpKey makes an object private, as it is removed.
func (h *header) giveUpKey(n *node.Node, kind Kind) {
	if k := (key{kind, h.perm.Key, h.namespace}); k.value != abi.IPC_PRIVATE {
		h.perm.Key = abi.IPC_PRIVATE
		n.Tell(k.home(n), forgetKey{k, h.id})
	}
}

// forgetKey only frees memory.
type forgetKey confirm

func (f forgetKey) Deliver(n *node.Node, _ node.ID) {
	if entry := part.Of(n).keys[f.key]; entry != nil && entry.id == f.id {
		entry.taken = false
		dropIfUnused(n, f.key)
	}
}

// make has the object made, on the caller's kernel if that has room.
func (g *Get) make(t *node.Task, ask *node.Ask, caller node.ID) (Got, error) {
	if g.Limits.Objects >= usualObjects[g.Kind] {
		return node.Do[Got](t, ask, caller, g.creation())
	}
	r := &createIfFew{create: g.creation(), most: g.Limits.Objects, by: g.By, caller: caller}
	r.create.limits.Objects = usualObjects[g.Kind]
	return node.Do[Got](t, ask, r.turn().home(t.Node), r)
}

// createIfFew is create under a limit that has been lowered. It counts the namespace's objects, while no other does.
type createIfFew struct {
	create *create
	most   uint64
	by     *cred.Credentials
	caller node.ID

	counting node.Round
	creating node.Ask
}

// turn is a key that no object has.
func (r *createIfFew) turn() key { return key{r.create.kind, abi.IPC_PRIVATE, r.create.namespace} }

func (r *createIfFew) Serve(t *node.Task) (any, error) {
	return r.turn().inTurn(t, func(*keyEntry) (Got, error) {
		if objects, err := List(t, &r.counting, r.create.kind, r.by); err != nil {
			return Got{}, err
		} else if uint64(len(objects)) >= r.most {
			return Got{}, abi.ENOSPC
		}
		return node.Do[Got](t, &r.creating, r.caller, r.create)
	})
}

// create makes an object on the first kernel that has a free index, starting with the caller's.
type create struct {
	kind      Kind
	key       int32
	size      uint64
	flags     uint32
	pid       int32
	owner     cred.Owner
	limits    Limits
	next      ID
	namespace cred.NamespaceID
	tried     int
}

func (g *Get) creation() *create {
	return &create{kind: g.Kind, key: g.Key, size: g.Size, flags: g.Flags, pid: g.PID, owner: g.By.Acting(), limits: g.Limits, next: g.Next, namespace: namespaceOf(g.By)}
}

func (c *create) Serve(t *node.Task) (any, error) {
	n := t.Node
	if c.kind != Queue && (c.size == 0 || c.size > min(largestSegment, c.limits.Bytes)) {
		return nil, abi.EINVAL
	}
	if c.next >= 0 && c.next.Home(n) != n.ID {
		return nil, t.Forward(c.next.Home(n))
	}
	if c.kind == Set {
		if err := ipc.AwaitHold(t, int(c.size)*semaphoreCost); err != nil {
			return nil, err
		}
	}
	id, free := c.next, false
	if c.next >= 0 {
		id, free = chosenID(n, c.kind, c.next, int(c.limits.Objects))
	}
	if c.next = -1; !free {
		id, free = newID(n, c.kind, int(c.limits.Objects))
	}
	if c.tried++; !free && c.tried == n.Kernels() {
		return nil, abi.ENOSPC
	} else if !free {
		return nil, t.Forward(node.ID((int(n.ID) + 1) % n.Kernels()))
	}
	o, err := constructors[c.kind](n, c)
	if err != nil {
		return nil, err
	}
	*o.common() = header{id, abi.IPCPerm{Key: c.key, Mode: c.flags & permissions, Seq: uint16(id >> indexBits)}, seconds(n), c.namespace}
	perm := &o.common().perm
	perm.UID, perm.GID, perm.CUID, perm.CGID = c.owner.UID, c.owner.GID, c.owner.UID, c.owner.GID
	insert(n, c.kind, o)
	return Got{id, true}, nil
}

var constructors = [kinds]func(*node.Node, *create) (object, error){Queue: newQueue, Set: newSet, Segment: newSegment}
