package syscalls

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// Call is one system call in progress.
//
// Reading guest memory may have to wait, so a handler reads its arguments before it changes anything,
// and keeps in its state what it needs afterwards. Writing never waits: see vm.Accessor.Write.
type Call struct {
	Node   *node.Node
	Task   *node.Task
	Thread *proc.Thread
	Mem    *vm.Accessor
	Number uint64
	Args   [6]uint64
	// Changed is for a handler to set when this call, unlike some of its kind, is a state change.
	Changed bool
	// Yielded is set by a handler that gives up the rest of the thread's slice.
	Yielded   bool
	walked    bool  // it has begun on a path
	knowsMaps bool  // see learnMaps
	tookPIDs  bool  // see takePIDs
	resolve   uint8 // the flags with which openat2 confines its walk
	// Ask is for the handler that makes one request and needs no other state.
	Ask node.Ask
	// Sequel is set by a handler that has also run the instructions which follow the call.
	Sequel *Sequel

	state    any
	stock    node.Reuser `codec:"-"` // that state came from
	watched  *watchedCall
	reviewed *reviewedCall
	ended    *endedCall
	walk     *walkingCall
	// clockOwner, unless it is 0, is the pid for the number in the id of the call's clock.
	clockOwner proc.PID
	bill       caps.Bill // see keep
	sofar      uint64    // the result, while it is not known whether errCutShort ends the call
}

// A Sequel is some instructions that have only read memory, and the registers that they have left.
type Sequel struct {
	Registers riscv.Registers
	Executed  uint64
	// Blocks has each of them, if the thread is profiled.
	Blocks []riscv.Block
}

// stateOf declares what a handler remembers between steps. Call it only to set a package-level
// variable. The function that it returns gives a call's T, which starts as the zero value.
//
// It comes from a node.Scratch, so nothing may refer to it once the call has returned.
func stateOf[T any]() func(*Call) *T {
	codec.Register((*T)(nil))
	scratch := node.NewScratch[T]()
	return func(c *Call) *T {
		if c.state == nil {
			c.state, c.stock = scratch.Take(c.Node), scratch
		}
		return c.state.(*T)
	}
}

// End goes after the last use of the call. Its state is then blank and ready for another, however long it has waited.
func (c *Call) End() {
	if c.stock != nil {
		c.stock.Reuse(c.Node, c.state)
		c.state, c.stock = nil, nil
	}
}

// Step takes the call one step on.
func (c *Call) Step() (uint64, error) {
	if c.Number >= uint64(len(table)) || table[c.Number] == nil {
		c.Node.Counters.UnknownCalls++
		c.Thread.Process.Account.Counters.UnknownCalls++
		return 0, abi.ENOSYS
	}
	if c.users().Unfinished() {
		if err := c.learnMaps(); err != nil {
			return 0, err
		}
	}
	if c.Thread.Credentials.PIDs() != nil {
		if err := c.takePIDs(); err != nil {
			return 0, err
		}
	}
	if restate := table[c.Number].Restate; restate != nil {
		if err := restate(c); err != nil {
			return 0, err
		}
	}
	row := table[c.Number]
	run := row.Run
	if c.Node.Watching && stories[row.Name] != nil {
		run = runWatched
	}
	if c.Thread.Role != nil {
		if handle, s := run, cmp.Or(stories[row.Name], glances[row.Name]); s != nil {
			run = func(c *Call) (uint64, error) { return c.runReviewed(handle, s) }
		}
	}
	result, err := c.runWalking(run)
	if err == socket.ErrShut {
		err = abi.EPIPE
	}
	if err != node.ErrWait {
		if c.walked {
			fs.EndCall(c.Task)
		}
		c.Task.EndKill()
		c.Thread.EndTranslation()
		c.bill.Refund(c.Node)
		c.countTransfer(row, result, err)
	}
	if err == nil && (row.Changes || c.Changed) {
		c.Node.Counters.StateChanges++
		c.Thread.Process.Account.Counters.StateChanges++
		if c.Task.Crossed {
			c.Node.Counters.CrossKernelChanges++
			c.Thread.Process.Account.Counters.CrossKernelChanges++
		}
	}
	return result, err
}

func (c *Call) countTransfer(row *Syscall, bytes uint64, err error) {
	if err != nil {
		bytes = 0
	}
	if row.Reads && err != ErrGoHome {
		c.Thread.CountRead(bytes)
	}
	if row.Writes && err != ErrGoHome {
		c.Thread.CountWrite(bytes)
	}
}

// errCutShort comes from a handler with a result that is not 0, and is short because the call was interrupted.
// The handler is called again for the rest, with a new Ask, if the signal turns out to be another thread's.
// A watched call keeps it while it tells the watchers, so it must be fit for a checkpoint.
const errCutShort = cutShortError(0)

type cutShortError uint8

func init() { codec.Register(errCutShort) }

func (cutShortError) Error() string { return "the call was interrupted with a part of its work done" }

func (c *Call) run(h handler) (uint64, error) {
	for {
		if c.sofar != 0 {
			if disturbed, err := c.Thread.Disturbed(); disturbed || err != nil {
				return c.sofar, err
			}
			c.sofar, c.Ask = 0, node.Ask{}
		}
		result, err := h(c)
		if err != errCutShort {
			return result, err
		} else if c.revoked() { // which would cut it short again, for ever
			return result, nil
		}
		c.sofar = result
	}
}

// keep pays until the call ends for so many bytes in all, which it may hold while it waits. Many threads can name one
// buffer, so the guest's own memory does not bound that. It fails with ENOMEM, but never for an ordinary call.
func (c *Call) keep(bytes int) error {
	if !c.bill.Cover(c.Node, bytes-caps.OrdinaryCall) {
		return abi.ENOMEM
	}
	return nil
}

// cutShort reports whether a call that has moved so many bytes, and had more to move, stopped for an interruption.
func (c *Call) cutShort(done int, err error) bool {
	return done > 0 && c.Task.Interrupted() && (err == nil || err == abi.ERESTARTSYS)
}

// ErrGoHome is returned by a call that has done nothing yet, and must be made at the process's home.
var ErrGoHome = errors.New("the call must be made at the process's home")

// needHome returns ErrGoHome, unless the thread is there.
func (c *Call) needHome() error {
	if c.Thread.Process.Home != c.Node.ID {
		return ErrGoHome
	}
	return nil
}

// Int is argument i as a C int.
func (c *Call) Int(i int) int { return int(int32(c.Args[i])) }

// users is the caller's user namespace, in which its arguments and results have their ids.
func (c *Call) users() *cred.UserNamespace { return c.Thread.Credentials.Users() }

// Files is the caller's descriptor table.
func (c *Call) Files() *caps.Table { return c.Thread.Process.Files }

// Attributes returns what the caller's threads share: working directory, limits, group and so on.
// It may have to wait. The result is good for this step, and must not be written to.
func (c *Call) Attributes() (*proc.Attributes, error) { return c.Thread.Process.Attributes(c.Task) }

// Edit changes the caller's attributes, and returns what the edit returned.
func (c *Call) Edit(ask *node.Ask, edit proc.Edit) (uint64, error) {
	return proc.Change(c.Task, ask, c.Thread.Process.PID, edit)
}

// Raise sends the calling thread a signal from the kernel, such as SIGPIPE.
func (c *Call) Raise(signal abi.Signal) {
	c.Thread.Signal(abi.SigInfo{Signal: signal, Code: abi.SI_USER, HasPID: true, PID: c.Thread.Process.PID, UID: int32(c.Thread.Credentials.Real().UID)})
}

// Deadline turns a timeout in nanoseconds into a time. Every step of a call gets the same answer,
// and so does the same call when it starts again after an interruption that ran no handler.
func (c *Call) Deadline(timeout int64) int64 { return c.Thread.Deadline(timeout) }

// WaitMask blocks these signals instead of the usual ones until the call returns, as ppoll does.
// Every step may call it. If it unblocks a pending signal, the task is interrupted.
func (c *Call) WaitMask(mask abi.SigSet) { c.Thread.WaitMask(mask) }

// Load reads a value of fixed size from guest memory. v is a pointer.
func (c *Call) Load(addr uint64, v any) error {
	b := make([]byte, binary.Size(v))
	if err := c.Mem.Read(addr, b); err != nil {
		return err
	}
	_, err := binary.Decode(b, binary.LittleEndian, v)
	return err
}

// loadExtensible is Load for a struct that grows with Linux. The caller's may be as short as least, or longer than v if the rest is zeros.
func (c *Call) loadExtensible(addr, size, least uint64, v any) error {
	if size > vm.PageSize {
		return abi.E2BIG
	} else if size < least {
		return abi.EINVAL
	}
	b := make([]byte, max(int(size), binary.Size(v)))
	// As on Linux, the rest comes first, and is read only until a byte is not zero.
	for at := uint64(binary.Size(v)); at < size; {
		rest := b[at:min(size, at+vm.PageSize-(addr+at)%vm.PageSize)]
		if err := c.Mem.Read(addr+at, rest); err != nil {
			return err
		} else if slices.ContainsFunc(rest, func(b byte) bool { return b != 0 }) {
			return abi.E2BIG
		}
		at += uint64(len(rest))
	}
	if err := c.Mem.Read(addr, b[:size]); err != nil {
		return err
	}
	_, err := binary.Decode(b, binary.LittleEndian, v)
	return err
}

// Store writes a value of fixed size to guest memory. It uses reflection: hot calls use Mem.Write.
func (c *Call) Store(addr uint64, v any) {
	b, err := binary.Append(nil, binary.LittleEndian, v)
	if err != nil {
		panic(err)
	}
	c.Mem.Write(addr, b)
}

// Timespec reads a struct timespec as nanoseconds, and refuses one that is not valid.
func (c *Call) Timespec(addr uint64) (int64, error) {
	var b [16]byte
	if err := c.Mem.Read(addr, b[:]); err != nil {
		return 0, err
	}
	ts := abi.Timespec{Sec: int64(binary.LittleEndian.Uint64(b[:])), Nsec: int64(binary.LittleEndian.Uint64(b[8:]))}
	if !ts.Valid() {
		return 0, abi.EINVAL
	}
	return ts.Nanoseconds(), nil
}
