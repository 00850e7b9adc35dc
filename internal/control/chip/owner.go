package chip

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// owner ties a chip's instances to this process. The supervisor reads a pipe that only this process can
// write, and kills them when it ends: so not even SIGKILL leaves anything behind.
type owner struct {
	state          string
	tie            string // tiedFlag or temporaryFlag
	reader, writer *os.File
	used, closing  atomic.Bool
	down           atomic.Bool   // stands in for the file of that name, where that cannot be made
	memo           atomic.Uint32 // the name that its supervisor has been given
	gone           chan struct{}
}

// newOwner starts a supervisor, which waits for proceed.
func newOwner(state, tie string, flags ...string) (o *owner, err error) {
	o = &owner{state: state, tie: tie, gone: make(chan struct{})}
	if o.reader, o.writer, err = os.Pipe(); err != nil {
		return nil, err
	}
	pid, err := o.startSupervisor(flags...)
	if err != nil {
		o.reader.Close()
		o.writer.Close()
		return nil, err
	}
	go o.keepSupervisor(pid)
	return o, nil
}

func (o *owner) startSupervisor(flags ...string) (int, error) {
	name := newMemoName(flags)
	o.memo.Store(uint32(name))
	return launch{
		args:  append([]string{supervisorCommand, o.state, o.tie, memoFlag, fmt.Sprint(name)}, flags...),
		stdin: o.reader, output: os.DevNull,
		sys: syscall.SysProcAttr{Setsid: true},
	}.start()
}

// proceed lets a supervisor start. It can only fail after Close, when that is not wanted.
func (o *owner) proceed() { _, _ = o.writer.Write([]byte{1}) }

// keepSupervisor replaces a supervisor that is killed, or a host's that fails. Its instances die with it, and recover.
func (o *owner) keepSupervisor(pid int) {
	defer close(o.gone)
	for {
		status := reap(pid)
		if failed := status.ExitStatus() > 0 && o.tie == tiedFlag; failed && !o.closing.Load() {
			time.Sleep(time.Second)
		} else if !status.Signaled() {
			return
		}
		if o.closing.Load() {
			return
		}
		var err error
		if pid, err = o.startSupervisor(); err != nil {
			return
		}
		o.proceed()
	}
}

// Close kills the instances that this process owns, and returns when they are gone. A temporary chip's state
// goes with them. It does nothing to a chip from New or Open.
func (c *Chip) Close() {
	o := c.owner
	if o == nil {
		return
	}
	o.closing.Store(true)
	o.writer.Close()
	<-o.gone
	o.reader.Close()
	if c.IsTemporary() {
		_ = removeState(c.State) // in case the supervisor could not
	}
}
