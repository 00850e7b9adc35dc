package upgrade

import (
	"context"
	"errors"
	"fmt"

	"rookery/internal/control/chip"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// roll has this program take the place of another that shares its chip. Jobs go on, and nothing that the chip has stored is changed.
func (h *host) roll(ctx context.Context, c *chip.Chip) (err error) {
	switch runsAnother := c.RunsAnotherProgram(); {
	case runsAnother && len(c.Hosts) > 0:
		if err := c.RollHost(ctx, h.Step, h.Say); err != nil {
			return errors.Join(err, h.discardWork())
		}
		h.Say(fmt.Sprintf("host %s now runs %s, and the chip is whole", c.HostName(c.Here), release.Describe(release.Version())))
	case runsAnother || exists(h.work(rollingName)):
		if err := h.rollAlone(ctx, c); err != nil {
			return fmt.Errorf("%w; nothing is lost: run `rookery upgrade --state %s` again, with this program or the last", err, h.dir)
		}
		h.Say(fmt.Sprintf("the chip in %s now runs %s", h.dir, release.Describe(release.Version())))
	case c.IsRunning() || c.Build == release.Version():
		h.Say(fmt.Sprintf("the chip in %s has this version already", h.dir))
	default:
		h.Say(fmt.Sprintf("the chip in %s needs no upgrade: this program can start it as it is", h.dir))
	}
	return h.discardWork()
}

// rollAlone is for a chip on one machine, whose guests stand still meanwhile.
func (h *host) rollAlone(ctx context.Context, c *chip.Chip) error {
	drain, err := chip.DrainHere(h.dir)
	if err != nil {
		return err
	}
	defer drain.Close()
	if c.RunsAnotherProgram() {
		h.Step("stopping the old program")
		if err := drain.AwaitStarts(ctx); err != nil {
			return err
		}
		if err := hostfile.Write(h.work(rollingName), nil); err != nil {
			return err
		}
		if err := c.Down(context.WithoutCancel(ctx)); err != nil {
			return err
		}
	}
	h.Step("starting this program")
	return c.Up(context.WithoutCancel(ctx)) // jobs wait for it
}
