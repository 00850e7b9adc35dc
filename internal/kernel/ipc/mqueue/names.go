package mqueue

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register(Open{}, Unlink{}, unlinkAll{})
	namespace.Declare(cred.IPCKind, nil, func(id namespace.ID) node.Request { return unlinkAll{id} })
	proc.QueueBytes = func(n *node.Node, uid uint32) uint64 { return part.Of(n).charged[uid] }
}

// A key is a name in an IPC namespace.
type key struct {
	namespace namespace.ID
	name      string
}

func keyOf(name string, by *cred.Credentials) key { return key{by.Namespace(cred.IPCKind).ID, name} }

type state struct {
	queues map[key]*queue
	// charged is what counts against the RLIMIT_MSGQUEUE of each user.
	charged map[uint32]uint64
}

var part = node.NewPart(func(*node.Node) *state { return &state{map[key]*queue{}, map[uint32]uint64{}} })

// Home is where the queue of a name is.
func Home(n *node.Node, name string) node.ID {
	return node.ID(xxh3.HashString(name) % uint64(n.Kernels()))
}

func checkName(name string) error {
	switch {
	case name == "":
		return abi.ENOENT
	case name == "." || name == ".." || strings.Contains(name, "/"):
		return abi.EACCES
	case len(name) > abi.NAME_MAX:
		return abi.ENAMETOOLONG
	}
	return nil
}

// DefaultAttributes are those of a queue that is made with none.
var DefaultAttributes = Attributes{MostMessages: 10, MessageSize: 8192}

// Open is the request of mq_open. Its answer is a caps.Ticket.
type Open struct {
	Name        string
	Flags, Mode uint32
	// Most is what takes no privilege.
	Attributes, Most Attributes
	By               *cred.Credentials
	// Room is what RLIMIT_MSGQUEUE leaves for a new queue.
	Room uint64
}

// Serve implements node.Request.
func (r Open) Serve(t *node.Task) (any, error) {
	const device, statusSize, exclusive = 0xd, 80, abi.O_CREAT | abi.O_EXCL
	if err := checkName(r.Name); err != nil {
		return nil, err
	}
	n, a := t.Node, r.Attributes
	q := part.Of(n).queues[keyOf(r.Name, r.By)]
	switch {
	case q != nil && r.Flags&exclusive == exclusive:
		return nil, abi.EEXIST
	case q != nil && r.Flags&abi.O_ACCMODE == abi.O_ACCMODE:
		return nil, abi.EINVAL
	case q != nil:
		if err := r.By.Permit(cred.FileOf(&q.stat), cred.OpenAccess(r.Flags&abi.O_ACCMODE)); err != nil {
			return nil, err
		}
	case r.Flags&abi.O_CREAT == 0:
		return nil, abi.ENOENT
	case a.MostMessages <= 0 || a.MostMessages > MostMessages || a.MessageSize <= 0 || a.MessageSize > LargestMessage,
		(a.MostMessages > r.Most.MostMessages || a.MessageSize > r.Most.MessageSize) && !r.By.Capable(abi.CAP_SYS_RESOURCE):
		return nil, abi.EINVAL
	case charge(a.MostMessages, a.MessageSize) > r.Room:
		return nil, abi.EMFILE
	case !caps.Reserve(n, overhead):
		return nil, abi.ENOSPC
	default:
		q = &queue{stat: ipc.NewStat(n, device, abi.S_IFREG|r.Mode, r.By.Owner()), most: int(a.MostMessages), size: int(a.MessageSize), named: true}
		q.stat.Size, q.maker = statusSize, r.By.Real().UID
		part.Of(n).charged[q.maker] += charge(a.MostMessages, a.MessageSize)
		part.Of(n).queues[keyOf(r.Name, r.By)] = q
	}
	q.opens++
	return caps.NewRoot(n, &end{queue: q}, r.Flags&(abi.O_ACCMODE|abi.O_NONBLOCK), "/"+r.Name), nil
}

// Unlink is the request of mq_unlink.
type Unlink struct {
	Name string
	By   *cred.Credentials
}

// Serve implements node.Request.
func (r Unlink) Serve(t *node.Task) (any, error) {
	q := part.Of(t.Node).queues[keyOf(r.Name, r.By)]
	if q == nil {
		return nil, cmp.Or[error](checkName(r.Name), abi.ENOENT)
	} else if !r.By.Owns(cred.FileOf(&q.stat)) { // the names are as in a sticky directory
		return nil, abi.EPERM
	}
	unlink(t.Node, keyOf(r.Name, r.By))
	return nil, nil
}

func unlink(n *node.Node, k key) {
	q := part.Of(n).queues[k]
	delete(part.Of(n).queues, k)
	q.named, q.stat.Nlink = false, 0
	q.reap(n)
}

// unlinkAll removes a kernel's names of a namespace that has ended.
type unlinkAll struct{ ID namespace.ID }

func (r unlinkAll) Serve(t *node.Task) (any, error) {
	for _, k := range slices.SortedFunc(maps.Keys(part.Of(t.Node).queues), func(a, b key) int {
		return cmp.Or(cmp.Compare(a.namespace, b.namespace), cmp.Compare(a.name, b.name))
	}) {
		if k.namespace == r.ID {
			unlink(t.Node, k)
		}
	}
	return nil, nil
}

// charge is Linux's sum, which counts what it needs to keep each message.
func charge(messages, size int64) uint64 {
	return uint64(messages*(size+48) + min(messages, MostPriority+1)*48)
}
