package chip

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"rookery/internal/control/chip/process"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
)

// A keeper (package folder) belongs to no supervisor and to no session, so that it outlives whatever ends its folder's server.

type keeperBrief struct {
	Chip    Brief
	Keeping folder.Keeping
}

// startKeeper is folder.Config's.
func (c *Chip) startKeeper(k folder.Keeping, listener *os.File) error {
	return launchDetached([]string{process.LocksCommand, k.Ledger}, os.DevNull, listener, keeperBrief{c.Brief(), k})
}

// keepLocks is the life of a lock keeper.
func keepLocks() error {
	var brief keeperBrief
	if err := readBrief(&brief); err != nil {
		return err
	}
	brief.Chip.Open().keep(brief.Keeping, os.NewFile(listenerFD, "the keeper's socket"))
	return nil
}

func (c *Chip) launchFileKeepers(ledgers string, control *os.File) error {
	return launchDetached([]string{process.FilesCommand, ledgers}, os.DevNull, control, c.Brief())
}

// keepFiles is the life of the process that has the keepers of files.
func keepFiles() error {
	var brief Brief
	if err := readBrief(&brief); err != nil {
		return err
	}
	folder.KeepAll(os.NewFile(listenerFD, "the keepers' socket"), func(k folder.Keeping, listener *os.File) { brief.Open().keep(k, listener) })
	return nil
}

func (c *Chip) keep(k folder.Keeping, listener *os.File) {
	var heard time.Time
	k.Keep(listener, func() bool {
		heard = cmp.Or(heard, time.Now())
		if hostfile.IsGone(c.State) || !c.IsOutside() && (!c.IsDescribed() || c.CheckSame() != nil) {
			return false
		}
		wanted, err := c.askIfKept(k)
		if err == nil || !c.IsOutside() {
			heard = time.Now()
		} else if errors.Is(err, hostnet.ErrRefused) || c.isReplaced(context.Background()) { // no server can come back with this key
			return false
		}
		return wanted || err != nil && time.Since(heard) < backgroundPatience
	})
}

func (c *Chip) askIfKept(k folder.Keeping) (bool, error) {
	if !c.IsOutside() && len(c.Hosts) < 2 && !c.processes().Running() {
		return false, ErrDown
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	link, err := c.dialGateway(ctx, k.Account)
	if err != nil {
		return false, err
	}
	defer link.Close()
	if err := link.Send(ctx, k.Question); err != nil {
		return false, err
	}
	answer, err := link.Receive(ctx)
	if kept, is := answer.(foldermsg.StillKept); is || err != nil {
		return kept.Wanted, err
	}
	return false, errors.New("the chip has refused the question")
}
