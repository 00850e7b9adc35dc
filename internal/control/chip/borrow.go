package chip

import (
	"cmp"
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// A command that needs a chip which is down borrows it: it starts it, and stops it afterwards.
//
// Invariant: a borrowed chip is stopped only by the last of those who have borrowed it, and only if no `up` has come since it was started.

const (
	// borrowTurn is locked while any of this is decided, and borrowers by each of them for as long as it needs the chip.
	borrowTurn, borrowers = "processes/borrow-turn", "processes/borrowers"
	borrowedMark          = "processes/borrowed"
)

func (c *Chip) flock(name string, how int) (*os.File, error) {
	return hostfile.Flock(c.Path(name), os.O_RDWR|os.O_CREATE, how)
}

// Borrow starts the chip if it is down. giveBack stops it again, unless others have come to use it: inUse is asked about jobs.
func (c *Chip) Borrow(ctx context.Context) (giveBack func(inUse func() bool), _ error) {
	if len(c.Hosts) > 0 { // only `rookery host` starts those
		return func(func() bool) {}, c.CheckUsable()
	}
	if err := c.CheckUsable(); err != nil && !errors.Is(err, ErrDown) {
		return nil, err
	}
	turn, err := c.takeBorrowTurn()
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	if c.hasNoBorrower() { // one may have been killed, and the chip has been taken to be up since
		err = hostfile.Remove(c.Path(borrowedMark))
	}
	if err == nil && errors.Is(c.CheckUsable(), ErrDown) {
		if err = hostfile.Touch(c.Path(borrowedMark)); err == nil {
			if err = c.start(ctx); c.CheckUsable() == nil { // it may run in spite of a failed disk
				err = nil
			}
		}
	}
	if err != nil {
		return nil, err
	}
	share, err := c.flock(borrowers, unix.LOCK_SH)
	return func(inUse func() bool) { // a chip that stays up has lost nothing
		turn, err := c.takeBorrowTurn()
		if share.Close(); err != nil {
			return
		}
		defer turn.Close()
		if c.hasNoBorrower() && os.Remove(c.Path(borrowedMark)) == nil && !inUse() {
			_ = c.Down(context.WithoutCancel(ctx))
		}
	}, err
}

func (c *Chip) takeBorrowTurn() (*os.File, error) {
	if err := os.MkdirAll(c.Path("processes"), 0o700); err != nil {
		return nil, err
	}
	return c.flock(borrowTurn, unix.LOCK_EX)
}

func (c *Chip) hasNoBorrower() bool {
	alone, err := c.flock(borrowers, unix.LOCK_EX|unix.LOCK_NB)
	return err == nil && alone.Close() == nil
}

// endLoan keeps the chip's borrowers from stopping it.
func (c *Chip) endLoan() error {
	if hostfile.IsGone(c.Path(borrowTurn)) {
		return nil
	}
	turn, err := c.takeBorrowTurn()
	if err != nil {
		return err
	}
	defer turn.Close()
	return hostfile.Remove(c.Path(borrowedMark))
}

// UpToStay is Up for a user, who may take a disk away next.
func (c *Chip) UpToStay(ctx context.Context) error {
	if err := c.Up(ctx); err != nil {
		return err
	}
	if err := c.awaitSettled(ctx); err != nil || c.User() != "" { // only the administrator can have the disks read back
		return err
	}
	if err := cmp.Or(c.verifyCopies(ctx), c.verifyDisks(ctx)); err != nil { // a file that is beyond repair must not keep the logs from being mended
		return err
	}
	return c.verifyClaim(ctx)
}
