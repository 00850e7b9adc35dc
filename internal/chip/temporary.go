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

// owner ties a temporary chip to this process. The supervisor reads a pipe that only this process can
// write, and destroys the chip when it ends: so not even SIGKILL leaves anything behind.
type owner struct {
	reader, writer *os.File
	used, closing  atomic.Bool
	gone           chan struct{}
}

// Temporary starts a chip that lasts until Close, or until this process ends. Its durability is
// "crash" unless opts says otherwise. It takes work at once; Ready tells when all of it is up.
func Temporary(opts Options) (*Chip, error) {
	c, err := plan(filepath.Join(os.TempDir(), "rookery-"+rand.Text()[:12]), opts, instance.Crash)
	if err != nil {
		return nil, err
	}
	o := &owner{gone: make(chan struct{})}
	c.owner = o
	if o.reader, o.writer, err = os.Pipe(); err != nil {
		return nil, err
	}
	// The supervisor comes before the folder, so there is no moment at which nobody would remove it.
	pid, err := o.startSupervisor(c.State, firstFlag)
	if err != nil {
		o.reader.Close()
		o.writer.Close()
		return nil, err
	}
	go o.keepSupervisor(c.State, pid)
	if err = os.Mkdir(c.State, 0o700); err == nil {
		err = c.create()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("making the chip's state: %w; set TMPDIR to a folder with room", err)
	}
	o.proceed()
	return c, nil
}

func (o *owner) startSupervisor(state string, flags ...string) (int, error) {
	return launch{
		args:  append([]string{supervisorCommand, state, temporaryFlag}, flags...),
		stdin: o.reader, output: os.DevNull,
		sys: syscall.SysProcAttr{Setsid: true},
	}.start()
}

// proceed lets a supervisor start. It can only fail after Close, when that is not wanted.
func (o *owner) proceed() { _, _ = o.writer.Write([]byte{1}) }

// keepSupervisor replaces a supervisor that is killed. Its instances die with it, and recover.
func (o *owner) keepSupervisor(state string, pid int) {
	defer close(o.gone)
	for reap(pid).Signaled() && !o.closing.Load() {
		var err error
		if pid, err = o.startSupervisor(state); err != nil {
			return
		}
		o.proceed()
	}
}

// Close destroys a temporary chip, and returns when its processes and its state are gone.
// It does nothing to any other chip.
func (c *Chip) Close() {
	o := c.owner
	if o == nil {
		return
	}
	o.closing.Store(true)
	o.writer.Close()
	<-o.gone
	o.reader.Close()
	_ = removeState(c.State) // in case the supervisor could not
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
func (c *Chip) IsFresh() bool { return c.owner != nil && !c.owner.used.Swap(true) }
