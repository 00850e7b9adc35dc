package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/config"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// Invariant: only a host whose share runs takes the others down, since no other can wait for the jobs or have the kernels saved.

// downMark is in the folder of a chip that has been taken down, in every release.
const downMark = "down"

// stopOld lets the old chip's jobs end where their clients can reach them, stops it, and keeps it stopped.
func (h *host) stopOld(ctx context.Context) error {
	members := h.members()
	if err := h.checkMembers(members); err != nil {
		return err
	}
	if err := errors.Join(h.clearWork(wasUpName), h.checkMovable(), CheckRestored(h.dir)); err != nil {
		return err
	}
	if h.old.chip.IsUnfilled() {
		return errors.New("the chip has yet to get its files: first finish `give-up` or `host --from` with the old release")
	}
	build, running := h.old.chip.Build, h.old.isRunning()
	endsOnCopy := h.EndJobs && !release.JobsWaitForFolders(build)
	if !running && !endsOnCopy && !h.manyHosts() && !release.IsFirst(build) { // whose jobs can finish on the copy
		h.Step("starting the old chip")
		defer func() {
			if ctx.Err() != nil && !release.IsFourth(build) { // it is left as it was found, unless a stop could halt it
				_ = h.old.run(context.WithoutCancel(ctx), nil, "down")
			}
		}()
		if err := h.old.run(ctx, nil, "up"); err != nil {
			return err
		}
	}
	if !running && h.manyHosts() && release.IsFourth(build) {
		h.Say(fmt.Sprintf("hosts that still run cannot save their kernels without this one: if there are any, end this command and first start `%s host` here", h.old.path))
	}
	draining, end := context.WithCancel(ctx)
	defer end()
	if h.old.isRunning() && !endsOnCopy {
		h.awaitIdle(draining)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := h.checkMembers(members); err != nil {
		return err
	}
	if running && !h.manyHosts() {
		if err := hostfile.Write(h.work(wasUpName), nil); err != nil {
			return err
		}
	}
	h.Step("stopping the old chip")
	if err := h.readyToStop(ctx, draining); err != nil {
		return err
	}
	downErr := h.takeOldDown(context.WithoutCancel(ctx)) // on many hosts it fails for those that have gone ahead, and only this one matters
	if err := h.lockOld(); err != nil {
		return errors.Join(downErr, err)
	}
	return h.checkMembers(members)
}

// takeOldDown stops only this host's share unless it knows that the others have no job to finish.
func (h *host) takeOldDown(ctx context.Context) error {
	if !h.manyHosts() || h.old.isRunning() && (h.wasIdle || h.EndJobs) {
		return h.old.run(ctx, nil, "down")
	}
	if exists(h.path(downMark)) { // it is ending already
		return nil
	}
	_, err := h.old.chip.HostProcess().Signal(unix.SIGTERM)
	return err
}

// checkMembers fails if this host is no member, or one of some earlier members is none now, as after a long cut. That would not switch.
func (h *host) checkMembers(earlier []config.Host) error {
	if h.place() < 0 {
		return errors.New("this host is no member of the chip now: upgrade the members, and give this one an empty folder")
	}
	now := h.members()
	for _, was := range earlier {
		if !slices.ContainsFunc(now, func(m config.Host) bool { return m.Name == was.Name }) {
			return fmt.Errorf("host %s has left the chip since the upgrade began: run it again once that host is back, or to go on without it", was.Name)
		}
	}
	return nil
}

// lockOld takes the locks that every release takes before it starts a process.
//
// A command of an earlier release that waited for one would go on in the new chip's folder, with the old description. So each is made to
// fail at once: `host` waits only in a folder that has the downMark, and `up` does not if the supervisor's lock names no process.
func (h *host) lockOld() error {
	if h.manyHosts() { // first, since `rookery host` needs the other lock as it ends
		if err := h.lockRole("host"); err != nil {
			return err
		}
	}
	commands, err := hostfile.Flock(h.path("processes"), os.O_RDONLY, unix.LOCK_EX)
	if err != nil {
		return err
	}
	h.oldLocks = append(h.oldLocks, commands)
	if h.old.isRunning() {
		return errors.New("the old chip has not stopped, or has been started again")
	}
	if h.manyHosts() {
		return hostfile.Remove(h.path(downMark))
	}
	return h.lockRole("supervisor")
}

// lockRole waits for the process that has a role to end, and keeps any other from it.
func (h *host) lockRole(name string) error {
	role, err := os.OpenFile(h.path("processes/"+name+".lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	h.oldLocks = append(h.oldLocks, role)
	// Unlike a POSIX lock, which it excludes too, this kind outlasts the copying of its file, and names no process.
	lock := func() bool {
		return unix.FcntlFlock(role.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) == nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), hostExitTimeout)
	defer cancel()
	if poll(ctx, lock) != nil {
		return fmt.Errorf("the old release's %s still runs here: stop it, and what restarts it", name)
	}
	return nil
}
