package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// A host is this machine's part in an upgrade.
type host struct {
	Options
	*folder
	old, copy *oldChip
	// oldLocks keep the old release from starting its chip.
	oldLocks []*os.File
	// stopRunning stops the share that this process has started: of the old chip, its copy or the staged chip. It is nil if none runs.
	stopRunning func() error
	// wasIdle says that some host has seen the old chip without a job that runs.
	wasIdle bool
	// ended lists the jobs that some host has ended on the old chip.
	ended []message.JobID
}

// An action is a step that every host takes.
type action string

const (
	copyOld   action = "copying the old chip"
	startCopy action = "starting the copy"
	dropCopy  action = "removing the copy"
	resumeOld action = "starting the old chip again"
	stopOld   action = "stopping the old chip again"
	startNew  action = "making the new chip"
	stopNew   action = "saving the new chip"
	fence     action = "preparing to switch"
	finish    action = "switching"
)

// An order is what the leader has a host do.
type order struct {
	Do  action        `json:",omitempty"`
	New *chip.Options `json:",omitempty"` // for startNew
}

func (h *host) perform(ctx context.Context, o order) error {
	h.Step(string(o.Do))
	var err error
	switch o.Do {
	case copyOld:
		err = copyChip(ctx, h.dir, h.work(copyName))
	case startCopy:
		err = h.startCopy(ctx)
	case dropCopy:
		_ = h.stop() // nothing more is wanted of it
		err = os.RemoveAll(h.work(copyName))
	case resumeOld:
		err = h.resumeOld(ctx)
	case stopOld:
		err = h.stopResumed()
	case startNew:
		err = h.startNew(ctx, *o.New)
	case stopNew:
		err = errors.Join(h.stop(), h.handOverShare(), h.checkNamesAreFree())
	case fence:
		err = h.fence()
	case finish:
		err = h.decide()
		if err == nil {
			err = h.moveIn()
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", o.Do, err)
	}
	return nil
}

func (h *host) manyHosts() bool { return len(h.old.chip.Hosts) > 0 }

// members lists the hosts that the old chip has now, which are those of the new one.
func (h *host) members() (members []config.Host) {
	if !h.manyHosts() {
		return nil
	}
	all := h.old.chip.AllHosts()
	for _, place := range h.old.chip.Layout().Members() {
		members = append(members, all[place])
	}
	return members
}

// place is this host's among the members, or -1.
func (h *host) place() int {
	if !h.manyHosts() {
		return 0
	}
	return slices.Index(h.old.chip.Layout().Members(), h.old.chip.Here)
}

// hasProcesses reports whether an instance or a supervisor of any release runs in a state folder.
func hasProcesses(state string) bool {
	entries, _ := os.ReadDir(filepath.Join(state, "processes"))
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		if filepath.Ext(e.Name()) != ".lock" || e.Name() == "host.lock" {
			return false
		}
		file, err := os.Open(filepath.Join(state, "processes", e.Name()))
		if err != nil {
			return false
		}
		defer file.Close()
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
	})
}

func (h *host) stop() error {
	stop := h.stopRunning
	if stop == nil {
		return nil
	}
	h.stopRunning = nil
	return stop()
}

// release stops whatever this host has started, and lets the old release in again.
func (h *host) release() {
	_ = h.stop() // it is about to be thrown away
	for _, lock := range h.oldLocks {
		// A child that is being started may share it for a moment.
		_ = unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		lock.Close()
	}
	h.oldLocks = nil
}

// guarded has a chip on this host alone stopped by h.stop, or at this process's death.
func (h *host) guarded(binary, state string) error {
	stop, err := h.guard(binary, state)
	if err == nil {
		h.stopRunning = func() error {
			stop()
			return nil
		}
	}
	return err
}

// startCopy returns when the copy of the old chip is ready. On many hosts it has the old addresses, and a key of its own,
// so that no client can give it work which would be lost.
func (h *host) startCopy(ctx context.Context) error {
	c, err := chip.Open(h.work(copyName))
	if err != nil {
		return err
	}
	h.copy = &oldChip{path: h.old.path, chip: c}
	if !h.manyHosts() {
		if err := h.guarded(h.old.path, c.State); err != nil {
			return err
		}
		return h.copy.run(ctx, nil, "up")
	}
	c.Key = deriveKey(h.old.chip.Key, "copy")
	return h.serveOld(ctx, h.copy)
}

// serveOld runs this host's share of a chip of the old release, and returns when that is ready.
func (h *host) serveOld(ctx context.Context, o *oldChip) error {
	args, err := o.hostArguments(h.work(), h.members(), h.place())
	if err != nil {
		return err
	}
	ctx = h.serve(ctx, func(ctx context.Context) error { return o.run(ctx, nil, "host", args...) })
	if err := poll(ctx, o.isRunning); err != nil {
		return err
	}
	return o.run(ctx, nil, "up") // which only waits
}

// serve runs a host's share until h.stop. The context that it returns ends when the share does.
func (h *host) serve(ctx context.Context, share func(context.Context) error) context.Context {
	running, ended := context.WithCancelCause(ctx)
	result := make(chan error, 1)
	go func() {
		err := share(running)
		ended(cmp.Or(err, errors.New("the chip was taken down")))
		result <- err
	}()
	h.stopRunning = func() error {
		ended(nil)
		return <-result
	}
	return running
}

// startNew returns when the staged chip is ready. Like the copy, it has a key of its own for now.
func (h *host) startNew(ctx context.Context, opts chip.Options) error {
	old, state := h.old.chip, h.work(stagedName)
	opts.Store, opts.HostMemory = old.Store, old.OwnMemory
	if opts.HostMemory == 0 && len(old.HostMemory) > 0 {
		opts.HostMemory = old.HostMemory[0]
	}
	if !h.manyHosts() {
		return h.startAlone(ctx, opts)
	}
	opts.Description.Hosts, opts.Description.WasLarge = h.members(), old.HasBeenLarge()
	listener, err := chip.Listen(h.members()[h.place()].Address)
	if err != nil {
		return err
	}
	share := chip.Share{Options: opts, Here: h.place(), Listener: listener, Key: deriveKey(old.Key, "staged"), Say: func(string) {}}
	share.Succeeds, share.Filed = true, old.Filed
	ctx = h.serve(ctx, func(ctx context.Context) error { return share.Serve(ctx, state) })
	_, err = awaitShare(ctx, state)
	return err
}

// awaitShare returns the chip of which this process is serving a share, once it is ready.
func awaitShare(ctx context.Context, state string) (*chip.Chip, error) {
	if err := poll(ctx, func() bool { return hasProcesses(state) }); err != nil {
		return nil, err
	}
	c, err := chip.Open(state)
	if err != nil {
		return nil, err
	}
	return c, c.Ready(ctx)
}

func (h *host) startAlone(ctx context.Context, opts chip.Options) error {
	if err := h.guarded("/proc/self/exe", h.work(stagedName)); err != nil {
		return err
	}
	_, err := chip.New(ctx, h.work(stagedName), opts)
	return err
}

// handOverShare gives the stopped, staged chip the old one's key, and has jobs wait until `rookery host` runs it.
func (h *host) handOverShare() error {
	if !h.manyHosts() {
		return nil
	}
	c, err := chip.Open(h.work(stagedName))
	if err != nil {
		return err
	}
	c.Key = h.old.chip.Key
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	text = hostfile.WithSum(text)
	return errors.Join(hostfile.Write(h.work(stagedName, "chip.copy.json"), text), hostfile.Write(h.work(stagedName, descriptionName), text),
		hostfile.Write(h.work(stagedName, chip.RestartMark), nil))
}
