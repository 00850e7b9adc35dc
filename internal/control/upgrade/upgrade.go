// Package upgrade moves a chip from the release that made it to this one. docs/upgrades.md is its manual, and spec/upgrade its model.
//
// One that can share the chip only takes the place of its processes (roll.go). Otherwise no log or checkpoint crosses. The old chip is stopped, and its own binary runs a copy of it, which is exported. A new chip
// is made from that archive in a staging folder, and checked. Only then does it take the old one's place (folder.go).
//
// Invariant: until the commit, nothing is done to the old chip but to drain it, to end its jobs if that is asked, and to stop and start it.
// Its copy serves no folder.
//
// A chip on many hosts is upgraded by one process on each. The first member leads, and the others take its orders (team.go).
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// Options describes an upgrade.
type Options struct {
	// State is the chip's folder on this host.
	State string
	// OldBinary is the program that made the chip, or empty for the one that the folder keeps.
	OldBinary string
	// EndJobs ends the jobs that run. Otherwise they are waited for.
	EndJobs bool
	// Say is told what the user should know.
	Say func(string)
	// Step is told of each step before it is taken.
	Step func(string)
}

// Run upgrades a chip, or finishes an upgrade that was interrupted. A chip on one host that was up is up again afterwards.
func Run(ctx context.Context, opts Options) error {
	c, err := chip.Open(opts.State)
	if err != nil {
		return err
	}
	f, err := lockFolder(c.State, opts.Step)
	if err != nil {
		return err
	}
	defer f.unlock()
	drain, err := chip.DrainHere(f.dir)
	if err != nil {
		return err
	}
	defer drain.Close()
	if !release.Shares(c.Build) {
		defer drainForFourth(f.dir)()
	}
	h := &host{Options: opts, folder: f}
	if f.phase() == inDoubt {
		if err := h.resolveDoubt(ctx, c); err != nil {
			return err
		}
		if c, err = chip.Open(f.dir); err != nil {
			return err
		}
	}
	if release.Shares(c.Build) || f.phase() == committed {
		if finished, err := h.finishEarlier(ctx, c); finished || err != nil {
			return err
		}
		drain.Close()
		return h.roll(ctx, c)
	}
	h.old, err = findOldBinary(ctx, c, opts.OldBinary)
	if err != nil {
		return errors.Join(err, f.discardWork())
	}
	err = h.upgrade(ctx)
	if err != nil && f.phase() == untouched {
		return h.giveUp(context.WithoutCancel(ctx), err)
	}
	if err != nil {
		return fmt.Errorf("%w; nothing is lost, but this host cannot run until `rookery upgrade --state %s` has been run again", err, f.dir)
	}
	return h.conclude(ctx)
}

// upgrade returns when this host's folder holds the new chip, or the attempt has failed and nothing of it runs.
func (h *host) upgrade(ctx context.Context) error {
	defer h.release()
	if err := h.stopOld(ctx); err != nil {
		return err
	}
	ctx, cancel := whileThereIsRoom(ctx, h.dir)
	defer cancel(nil)
	var err error
	if h.place() == 0 {
		err = h.lead(ctx, cancel)
	} else {
		err = h.follow(ctx, cancel)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// lead takes all hosts through the upgrade. A chip on one host is a team with no followers.
func (h *host) lead(ctx context.Context, abort context.CancelCauseFunc) (err error) {
	t, err := h.gather(ctx, abort)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil { // so that the loss of the followers does not pass for the cause
			abort(err)
		}
		t.dismiss(err)
	}()
	if err := t.startCopyOfIdle(ctx); err != nil {
		return err
	}
	h.Step("exporting the old chip")
	if err := h.copy.export(ctx, h.work(archiveName), h.EndJobs, h.Say); err != nil {
		return fmt.Errorf("exporting the old chip: %w", err)
	}
	contents, err := backup.Open(h.work(archiveName), h.Say, h.ended...)
	if err != nil {
		return err
	}
	defer contents.Close()
	opts, err := contents.Options()
	if err == nil {
		err = contents.UseImage(&opts, h.old.chip.Store)
	}
	if err != nil {
		return err
	}
	if err := t.orderAll(ctx, order{Do: dropCopy}, order{Do: startNew, New: &opts}); err != nil {
		return err
	}
	if err := h.fill(ctx, contents); err != nil {
		return err
	}
	if h.copy.incomplete || contents.Incomplete() { // the run that concludes may be another
		if err := hostfile.Write(h.work(incompleteName), nil); err != nil {
			return err
		}
	}
	if err := t.orderAll(ctx, order{Do: stopNew}); err != nil {
		return err
	}
	if err := t.orderFollowers(ctx, order{Do: fence}); err != nil {
		return err
	}
	if err := h.commit(); err != nil {
		return err
	}
	if err := t.orderFollowers(context.WithoutCancel(ctx), order{Do: finish}); err != nil {
		h.Say(fmt.Sprintf("%v: start `rookery host` here, and run `rookery upgrade` there again", err))
	}
	return h.moveIn()
}

// fill imports an archive into the staged chip, and stops that.
func (h *host) fill(ctx context.Context, contents *backup.File) error {
	h.Step("filling and checking the new chip")
	staged, err := chip.Open(h.work(stagedName))
	if err == nil {
		err = contents.ImportInto(ctx, staged)
	}
	if err != nil {
		return fmt.Errorf("filling the new chip: %w", err)
	}
	return staged.Down(ctx)
}

// giveUp leaves the old chip as it was found, as far as this process can.
func (h *host) giveUp(ctx context.Context, cause error) error {
	stands := fmt.Sprintf("resume it with `%s up --state %s`", h.old.path, h.dir)
	if h.manyHosts() {
		stands = fmt.Sprintf("resume it with `%s host --state %s` and the other flags that it had, such as --chip", h.old.path, h.dir)
	}
	_ = h.clearWork(wasUpName) // the copy may have filled the disk. discardWork tells of a failure
	if h.wasUp() && h.old.run(ctx, nil, "up") == nil || !h.wasUp() && h.old.isRunning() {
		stands = "it is up"
	}
	if strings.Contains(cause.Error(), haltWords) {
		stands = fmt.Sprintf("`%s give-up --state %s --into NEW-FOLDER` saves all that is left of it, names what is not, and makes a chip that can be upgraded", h.old.path, h.dir)
		if h.manyHosts() {
			stands = fmt.Sprintf("start `%s host` as before on every host where it has stopped, and then %s", h.old.path, stands)
		}
	}
	if lacksRoom := errors.Is(cause, unix.ENOSPC) || errors.Is(cause, abi.ENOSPC); lacksRoom && exists(h.path(previousName)) {
		stands += fmt.Sprintf(". Removing %s, the chip before that, would make room", h.path(previousName))
	}
	return errors.Join(fmt.Errorf("%w; the old chip stands: %s", cause, stands), h.discardWork())
}

// finishEarlier is for a folder whose chip this program can run. It reports whether an upgrade had been interrupted there.
func (h *host) finishEarlier(ctx context.Context, c *chip.Chip) (bool, error) {
	unfinished := h.phase() == committed || h.wasUp() || exists(h.work(incompleteName))
	if h.phase() == committed {
		if err := h.moveIn(); err != nil {
			return true, err
		}
	}
	if len(c.Hosts) > 1 && c.Here == 0 && exists(h.path(previousName)) {
		answerStragglers(ctx, c)
	}
	if unfinished {
		return true, h.conclude(ctx)
	}
	return false, nil
}

// conclude is the last step, for a folder that holds the new chip.
func (h *host) conclude(ctx context.Context) error {
	c, err := chip.Open(h.dir)
	if err != nil {
		return err
	}
	next := "start it with `rookery up`"
	if len(c.Hosts) > 0 {
		next = "start `rookery host` as before"
	} else if h.wasUp() {
		h.Step("starting the new chip")
		if err := c.Up(context.WithoutCancel(ctx)); err != nil { // jobs wait for it
			return fmt.Errorf("the chip has been upgraded, but did not start: %w", err)
		}
		next = "it is up"
	}
	ofOld, outcome := "you can remove", error(nil)
	if exists(h.work(incompleteName)) {
		ofOld, outcome = "alone has the files that are left out", backup.ErrIncomplete
	}
	h.Say(fmt.Sprintf("the chip in %s now has %s: %s. The old one is kept in %s, which %s",
		h.dir, release.Describe(c.Build), next, h.path(previousName), ofOld))
	return cmp.Or(h.discardWork(), outcome)
}

// Restore makes a chip on this host from an archive, in a folder that has none, and starts it. If it is interrupted,
// the folder has the whole chip or still none.
func Restore(ctx context.Context, state string, contents *backup.File, opts chip.Options, step func(string)) error {
	return Replace(ctx, state, contents, opts, step, nil)
}

// Replace is Restore for a folder whose chip setAside takes away. That is called only once the new chip has been filled and checked.
func Replace(ctx context.Context, state string, contents *backup.File, opts chip.Options, step func(string), setAside func() error) error {
	f, err := lockFolder(state, step)
	if err != nil {
		return err
	}
	defer f.unlock()
	isRestore := setAside == nil
	making, err := statedir.MakerLock.Take(f.dir)
	if errors.Is(err, statedir.ErrLocked) {
		err = fmt.Errorf("another command is making a chip in %s: choose another folder", f.dir)
	} else if err == nil {
		defer func() {
			if isRestore && f.checkHasNoChip() == nil { // the folder is left as it was found
				os.Remove(making.Name())
			}
			making.Close()
		}()
	}
	if err == nil && isRestore {
		setAside = f.checkHasNoChip // again at the end, since an earlier release takes no such lock
		err = f.checkHasNoChip()
	}
	if err != nil {
		return errors.Join(err, f.discardWork())
	}
	h := &host{Options: Options{Step: step}, folder: f}
	err = os.RemoveAll(f.work(stagedName))
	filling, cancel := whileThereIsRoom(ctx, f.dir)
	defer cancel(nil)
	if err == nil {
		err = h.startAlone(filling, opts)
	}
	if err == nil {
		err = h.fill(filling, contents)
	}
	if err != nil && filling.Err() != nil {
		err = context.Cause(filling)
	}
	h.release()
	if err == nil {
		err = f.checkNamesAreFree()
	}
	if err == nil {
		err = setAside()
	}
	if err != nil {
		return errors.Join(err, f.discardWork())
	}
	if err := f.commit(); err != nil {
		return err
	}
	if err := f.moveIn(); err != nil {
		return err
	}
	c, err := chip.Open(f.dir)
	if err != nil {
		return err
	}
	step("starting the chip")
	if err = errors.Join(f.discardWork(), c.Up(ctx)); err == nil && contents.Incomplete() {
		err = backup.ErrIncomplete
	}
	return err
}

// FinishSwitch completes an upgrade or a restore that was interrupted after its commit. It does nothing to any other folder.
func FinishSwitch(state string) error {
	if (&folder{dir: state}).phase() != committed {
		return nil
	}
	f, err := lockFolder(state, func(string) {})
	if err != nil {
		return err
	}
	defer f.unlock()
	if f.phase() == committed {
		if err := f.moveIn(); err != nil {
			return err
		}
	}
	return f.discardWork()
}
