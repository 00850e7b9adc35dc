package chip

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"rookery/internal/instance"
)

// owner ties a chip's instances to this process. The supervisor reads a pipe that only this process can
// write, and kills them when it ends: so not even SIGKILL leaves anything behind.
type owner struct {
	state          string
	tie            string // tiedFlag or temporaryFlag
	reader, writer *os.File
	used, closing  atomic.Bool
	gone           chan struct{}
}

// Temporary starts a chip that lasts until Close, or until this process ends. Its durability is
// "crash" unless opts says otherwise. It takes work at once; Ready tells when all of it is up.
func Temporary(opts Options) (*Chip, error) {
	if len(opts.Description.Hosts) > 0 {
		return nil, errHasHosts
	}
	c, err := plan(filepath.Join(os.TempDir(), "rookery-"+rand.Text()[:12]), opts, instance.Crash)
	if err != nil {
		return nil, err
	}
	// The supervisor comes before the folder, so there is no moment at which nobody would remove it.
	if c.owner, err = newOwner(c.State, temporaryFlag, firstFlag); err != nil {
		return nil, err
	}
	if err = os.Mkdir(c.State, 0o700); err == nil {
		err = c.create()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("making the chip's state: %w; set TMPDIR to a folder with room", err)
	}
	c.owner.proceed()
	return c, nil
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

func (c *Chip) isTemporary() bool { return c.owner != nil && c.owner.tie == temporaryFlag }

func (o *owner) startSupervisor(flags ...string) (int, error) {
	return launch{
		args:  append([]string{supervisorCommand, o.state, o.tie}, flags...),
		stdin: o.reader, output: os.DevNull,
		sys: syscall.SysProcAttr{Setsid: true},
	}.start()
}

// proceed lets a supervisor start. It can only fail after Close, when that is not wanted.
func (o *owner) proceed() { _, _ = o.writer.Write([]byte{1}) }

// keepSupervisor replaces a supervisor that is killed. Its instances die with it, and recover.
func (o *owner) keepSupervisor(pid int) {
	defer close(o.gone)
	for reap(pid).Signaled() && !o.closing.Load() {
		var err error
		if pid, err = o.startSupervisor(); err != nil {
			return
		}
		o.proceed()
	}
}

// Close destroys a temporary chip, and returns when its processes and its state are gone.
// It does nothing to a chip from New or Open.
func (c *Chip) Close() {
	o := c.owner
	if o == nil {
		return
	}
	o.closing.Store(true)
	o.writer.Close()
	<-o.gone
	o.reader.Close()
	if c.isTemporary() {
		_ = removeState(c.State) // in case the supervisor could not
	}
}

// removeState removes a temporary chip's folder. If a kernel has halted, which is a bug of Rookery's,
// it keeps just what `rookery replay` needs.
func removeState(state string) error {
	if len(bundles(state)) == 0 {
		return os.RemoveAll(state)
	}
	var all []string
	err := filepath.WalkDir(state, func(path string, _ fs.DirEntry, err error) error {
		if name := filepath.Base(path); name != "chip.json" && !strings.HasPrefix(name, bundlePrefix) {
			all = append(all, path)
		}
		return err
	})
	for _, path := range slices.Backward(all) {
		os.Remove(path) // which spares the folders that hold a bundle
	}
	return err
}

// IsFresh reports, once, that this process has just started the chip, and that its later instances
// may still be starting.
func (c *Chip) IsFresh() bool { return c.isTemporary() && !c.owner.used.Swap(true) }
