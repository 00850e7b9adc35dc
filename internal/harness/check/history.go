package check

import (
	"fmt"
	"math"
	"strings"
	"syscall"
	"time"
)

// Never is the End of a call that got no answer. Such a call may or may not have happened.
const Never = time.Duration(math.MaxInt64)

// History is all that was seen from outside the chip. Times are the host's, from the start of the run.
type History struct {
	Agents []Agent
	// Calls of one agent are in the order in which they were sent.
	Calls  []*Call
	Faults []Fault
	// Rounds are those of the background workloads, as they ended.
	Rounds     []Round
	Looks      []Look
	Footprints []Footprint
	// Trouble is what ended the run early: a job that died, a kernel that halted, a chip that stood still.
	Trouble []string
}

// Agent is one guest thread, with a client of its own.
type Agent struct {
	Name string
	// Via is the one instance that its client talks to, or Anywhere.
	Via int
	// Roams says that others move it, so that its place cannot be foretold.
	Roams bool
}

// Anywhere is the Via of a client that finds its own way.
const Anywhere = -1

// Kind is a kind of object.
type Kind string

// The kinds. The last three can be withdrawn, and a Mapping or a Capability leads to a word as well.
const (
	Word       Kind = "file"
	Log        Kind = "log"
	Names      Kind = "names"
	Folder     Kind = "folder"
	Pipe       Kind = "pipe"
	Mapping    Kind = "mapping"
	Capability Kind = "capability"
	Process    Kind = "process"
)

// Object names what a call acts on. Calls that only prepare or tidy up have none, and must succeed.
type Object struct {
	Kind   Kind
	Number int64
}

func (o Object) String() string {
	if o.Kind == "" {
		return "-"
	}
	return fmt.Sprintf("%s-%d", o.Kind, o.Number)
}

// Op is what a call does. Those that are not listed here only prepare or tidy up.
type Op string

// The operations that the checks know.
const (
	// On a word. Inspect reads it by a right that is never withdrawn.
	Load, Store, Add, Read, Write, Inspect Op = "load", "store", "amoadd", "pread", "pwrite", "inspect"
	// On a log: add the record In; tell the number of records; tell their sum.
	Append, Count, Sum Op = "append", "count", "sum"
	// On a pipe: write the record In; read one, without waiting.
	Put, Take Op = "put", "take"
	// On names: From is the name, To the second name, and In or Out the target of the link.
	Symlink, Readlink, Unlink, Rename Op = "symlink", "readlink", "unlink", "rename"
	// On a folder, besides Unlink and Rename: make a file whose mode is In; tell its mode; give it a second
	// name, where In tells the callers apart; tell which names there are, as bits.
	Create, Stat, Link, List Op = "create", "stat", "link", "list"
	// These set the rights on their object to Rights. Only those that take all rights away may overlap.
	Map, Protect, Unmap, Share, Revoke, Fork, Reap Op = "mmap", "mprotect", "munmap", "share", "revoke", "fork", "wait4"
	// These use a right and learn nothing else: a call that is given the mapping as its buffer, a
	// cap_derive, and a look for a process.
	Pass, Derive, Probe Op = "pass", "derive", "probe"
	// On threads: go to CPU In; compute for a while; move another.
	Move, Work, Push Op = "move", "work", "push"
	// Stray is an answer that nobody asked for.
	Stray Op = "stray"
)

// changesState reports whether a success is a state change, as docs/interface.md defines it.
func (op Op) changesState() bool {
	switch op {
	case Write, Append, Symlink, Create, Link, Unlink, Rename, Map, Protect, Unmap, Share, Revoke, Fork, Reap, Pass, Derive:
		return true
	}
	return false
}

// Rights are numbered as for mprotect.
type Rights uint8

// The rights.
const (
	MayRead Rights = 1 << iota
	MayWrite
)

// Call is one request and its answer. It began no sooner than Start, and was over by End.
type Call struct {
	Agent      int
	Object     Object
	Op         Op
	In         uint64
	From, To   uint8
	Rights     Rights
	Start, End time.Duration

	Out uint64
	Err syscall.Errno
	// See wire.Reply.
	Number, Serial, CPU, Damage uint32
}

func (c *Call) answered() bool  { return c.End != Never }
func (c *Call) succeeded() bool { return c.answered() && c.Err == 0 }

// Fault is one fault, or several at once. It was in force all the way from Start to End.
type Fault struct {
	// Kind is for counting, and What tells it all.
	Kind, What string
	Start, End time.Duration
	// Isolated lists the instances that were cut off from a majority.
	Isolated []int
	// Slowed lists the instances of a host that ails. Nobody else should wait long for them.
	Slowed []int
	// Spared lists the agents that must carry on. The fault is held until they have, or patience ends.
	Spared []int
}

// byAgent lists each agent's calls, in the order in which they were sent.
func (h *History) byAgent() [][]*Call {
	lists := make([][]*Call, len(h.Agents))
	for _, c := range h.Calls {
		lists[c.Agent] = append(lists[c.Agent], c)
	}
	return lists
}

func (h *History) describe(c *Call) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s %s  %-22s %-17s %s", seconds(c.Start), seconds(c.End), h.Agents[c.Agent].Name, c.Object, c.Op)
	names := names
	if c.Object.Kind == Folder {
		names = files
	}
	switch c.Op {
	case Store, Add, Write, Append, Put, Move:
		fmt.Fprintf(&b, " %d", c.In)
	case Symlink, Create:
		fmt.Fprintf(&b, " %s to %d", names[c.From], c.In)
	case Readlink, Stat, Unlink:
		fmt.Fprintf(&b, " %s", names[c.From])
	case Rename, Link:
		fmt.Fprintf(&b, " %s %s", names[c.From], names[c.To])
	case Protect:
		fmt.Fprintf(&b, " %s", [...]string{"--", "r-", "-w", "rw"}[c.Rights])
	}
	switch {
	case !c.answered():
		return b.String() + ": no answer"
	case c.Err == syscall.EFAULT && c.Op != Pass:
		b.WriteString(": SIGSEGV")
	case c.Err != 0:
		fmt.Fprintf(&b, ": %v", c.Err)
	default:
		fmt.Fprintf(&b, " = %d", c.Out)
	}
	fmt.Fprintf(&b, "  (cpu %d, request %d, reply %d)", c.CPU, c.Number, c.Serial)
	return b.String()
}

func (f Fault) String() string {
	return fmt.Sprintf("%s %s  FAULT %s", seconds(f.Start), seconds(f.End), f.What)
}

func seconds(d time.Duration) string {
	if d == Never {
		return "     never"
	}
	return fmt.Sprintf("%10.6f", d.Seconds())
}
