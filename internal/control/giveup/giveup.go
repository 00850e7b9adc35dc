// Package giveup replaces a chip that has lost kernels for good with one that works, and has all that could be saved.
//
// Invariant: until what has been saved is on the disk, the chip is only stopped. Its own disks are set aside, and never removed.
package giveup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/salvage"
	"rookery/internal/control/upgrade"
	"rookery/internal/storage/hostfile"
)

// Options are those of Run.
type Options struct {
	// Into and Others are as for salvage.Run.
	Into   string
	Others []string
	// Confirm is told what is lost, before anything is changed. Its error ends the run.
	Confirm func(losses string) error
	// Saved is told what has been salvaged, before the chip is replaced.
	Saved func(salvage.Result) error
	// Step is told of each thing that takes time.
	Step func(string)
	// Say is told what the user should know.
	Say func(string)
}

// unfinishedName is in the folder Into, with the chip.Succession, from when all is saved until the next chip has it.
const unfinishedName = "unfinished.json"

// Run gives up a chip. It goes on from where an earlier Run with the same folder was interrupted, if that had ended the chip. It is not for
// one that HasSetAside.
func Run(ctx context.Context, c *chip.Chip, o Options) (err error) {
	if o.Into, err = hostfile.Abs(o.Into); err != nil {
		return err
	}
	if inside, _ := filepath.Rel(c.State, o.Into); filepath.IsLocal(inside) {
		return fmt.Errorf("%s is in the state folder, which is to be replaced: give --into another", o.Into)
	}
	if !c.IsOutside() {
		if err := upgrade.CheckOneDisk(c.State); err != nil {
			return err
		}
	}
	alone, err := c.BeginGivingUp(ctx)
	if err != nil {
		return err
	}
	defer alone.Close()
	var stopped []int // which must stay so until the chip has ended
	s, err := readUnfinished(o.Into)
	// Until the chip has been given up it can run on, and then an earlier salvage is out of date.
	if errors.Is(err, os.ErrNotExist) || err == nil && slices.Contains(s.Ends, c.Name()) && !c.IsGivenUp(ctx) {
		s, stopped, err = o.stopAndSave(ctx, c)
	}
	if err != nil {
		return err
	}
	contents, err := backup.Open(filepath.Join(o.Into, salvage.ArchiveName), o.Say)
	if err != nil {
		return err
	}
	defer contents.Close()
	if err := c.CheckStopped(ctx, stopped); err != nil {
		return err
	}
	if len(c.Hosts) == 0 {
		err = o.replaceAlone(ctx, c, s, stopped, contents)
	} else if err = o.replaceOnHosts(ctx, c, s, contents); err != nil {
		err = fmt.Errorf("%w; what was saved is in %s, and the same command goes on from there", err, o.Into)
	}
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(o.Into, unfinishedName))
}

// stopAndSave leaves the chip running if it fails.
func (o Options) stopAndSave(ctx context.Context, c *chip.Chip) (s chip.Succession, stopped []int, err error) {
	if c.IsUnfilled() {
		return s, nil, errors.New("this chip has yet to get the files of one that was given up: give the same --into as then")
	}
	again := isFolder(filepath.Join(o.Into, attemptsName)) || hostfile.Exists(filepath.Join(o.Into, unfinishedName))
	losses, err := o.findLosses(ctx, c, again)
	if err == nil && !again {
		err = salvage.CheckFolder(o.Into)
	}
	if err == nil {
		err = o.Confirm(losses.String())
	}
	if err == nil {
		losses, err = o.findLossesAgain(ctx, c, again, losses)
	}
	if err == nil {
		err = beginAttempt(o.Into)
	}
	if err != nil {
		return s, nil, err
	}
	defer func() {
		if err != nil {
			_ = c.Restart(losses.Instances...) // the first error is the one to tell
		}
	}()
	o.Step("replaying what is left of the kernels' logs")
	if err := c.StopToSave(context.WithoutCancel(ctx), losses.Instances); err != nil { // so that nothing is confirmed which the salvage lacks
		return s, nil, err
	}
	saved, err := salvage.CopyOut(ctx, c, o.Others, o.Into)
	if err == nil {
		err = o.Saved(saved)
	}
	if err == nil && saved.LacksRoom {
		err = fmt.Errorf("%s has no room for some of the files: make room, or give --into a folder on another disk", o.Into)
	}
	for _, host := range saved.LeftOut {
		if err == nil && slices.Contains(losses.Survivors, host) {
			err = fmt.Errorf("the disks of host %s could not be copied, so nothing has been given up: run this again", c.HostName(host))
		}
	}
	if err == nil {
		s, err = c.PlanSuccession(losses.Survivors, saved.LastJobID)
	}
	if err != nil {
		return s, nil, err
	}
	if err := o.record(s); err != nil {
		return s, nil, err
	}
	_ = os.Remove(filepath.Join(o.Into, attemptsName)) // which stays if there were any
	return s, losses.Instances, nil
}

// findLosses fails if there are none.
func (o Options) findLosses(ctx context.Context, c *chip.Chip, again bool) (chip.Losses, error) {
	if err := c.CheckUsable(); err != nil && !errors.Is(err, chip.ErrDown) {
		return chip.Losses{}, err
	}
	var refusal error
	if len(c.Hosts) == 0 {
		refusal = c.Up(ctx) // which lifts what is only a fault
	}
	if err := c.Files().CheckImageIsWhole(); err != nil { // which the next chip needs too
		return chip.Losses{}, err
	}
	losses, err := c.AwaitLosses(ctx, again, o.Say)
	losses.Refusal = refusal
	if err == nil && len(losses.Kernels) == 0 {
		err = errNoLoss(c)
	}
	return losses, errors.Join(err, context.Cause(ctx))
}

// findLossesAgain is for after the question, which may have waited for any time. It fails unless the answer still holds.
func (o Options) findLossesAgain(ctx context.Context, c *chip.Chip, again bool, confirmed chip.Losses) (chip.Losses, error) {
	losses, err := c.AwaitLosses(ctx, again, o.Say)
	switch err = cmp.Or(c.CheckGivesUpAlone(ctx), context.Cause(ctx), err); {
	case err != nil:
	case len(losses.Kernels) == 0:
		err = errNoLoss(c)
	case slices.ContainsFunc(confirmed.Survivors, func(host int) bool { return !slices.Contains(losses.Survivors, host) }):
		err = fmt.Errorf("by now %s, so nothing has been changed: run this again", losses)
	}
	return losses, err
}

func errNoLoss(c *chip.Chip) error {
	return fmt.Errorf("no kernel is lost, so there is nothing to give up: see `rookery status %s`", c.Flags())
}

func (o Options) record(s chip.Succession) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return hostfile.Write(filepath.Join(o.Into, unfinishedName), text)
}

func (o Options) replaceAlone(ctx context.Context, c *chip.Chip, s chip.Succession, stopped []int, contents *backup.File) error {
	if !slices.Contains(s.Ends, c.Name()) {
		return o.errOtherChip()
	}
	if err := c.Down(ctx); err != nil {
		return err
	}
	err := upgrade.Replace(ctx, c.State, contents, s.Next, o.Step, func() error {
		return c.Exclusively(func() error {
			if c.CheckUsable() == nil {
				return errors.New("the chip has been started again")
			} else if err := c.CheckStopped(ctx, stopped); err != nil {
				return err
			}
			return c.SetStateAside()
		})
	})
	if err != nil {
		return fmt.Errorf("%w; what was saved is in %s, and the same command tries again", err, o.Into)
	}
	return nil
}

func (o Options) replaceOnHosts(ctx context.Context, c *chip.Chip, s chip.Succession, contents *backup.File) error {
	if !slices.Contains(s.Ends, c.Name()) {
		again, err := c.PlanSuccession(c.Layout().Members(), s.Next.LastJobID)
		switch {
		case err != nil:
			return err
		case !slices.Contains(again.Ends, s.Ends[len(s.Ends)-1]):
			return o.errOtherChip()
		case c.IsFilledAnywhere(ctx): // so clients may have used it
			return c.Filled(ctx)
		}
		s = again // it may have a part of the files, and has nothing else
	}
	o.Step("founding the new chip")
	next, err := c.GiveUp(ctx, s)
	if err != nil {
		return err
	}
	o.Step("filling the new chip")
	if err := contents.ImportInto(ctx, next); err != nil {
		return err
	}
	return next.Filled(ctx)
}

func (o Options) errOtherChip() error {
	return fmt.Errorf("%s has what was saved of another chip: give --into a new folder", o.Into)
}
