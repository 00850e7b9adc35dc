package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/upgrade"
)

func init() { commands = append(commands, upCommand, downCommand) }

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --state DIR [flags]",
		Short: "Start a chip that outlives the command, or resume one",
		Long: `Start a chip that outlives the command, and return when it is ready.

If DIR already holds a chip, resume it with the processes that it was running, and lift every fault.
If "rookery host" runs in DIR, wait until its chip is ready, and lift every fault but slowness and skew.
With --from, the new chip is like the one that was exported, but for what other flags say.`,
		Args: cobra.NoArgs,
	}
	state, flags := addStateFlag(cmd), addChipFlags(cmd)
	from := addFromFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *from != "" {
			return restore(cmd, state, flags, *from)
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		err := bringUp(ctx, state, flags)
		if errors.Is(err, chip.ErrHostIsThere) { // it was started at the same moment
			err = bringUp(ctx, state, flags)
		}
		return err
	}
	return cmd
}

// bringUp waits for the folder's host, resumes its chip, or makes one.
func bringUp(ctx context.Context, state *stateFlag, flags *chipFlags) error {
	if state.dir != "" {
		if err := upgrade.FinishSwitch(state.dir); err != nil {
			return err
		}
		met := showProgress("waiting for the other hosts")
		err := chip.AwaitHost(ctx, state.dir)
		if err == nil {
			err = upgrade.AwaitRestored(ctx, state.dir)
		}
		met()
		if err != nil {
			return err
		}
	}
	c, err := state.open()
	if errors.Is(err, statedir.ErrNoChip) && !errors.Is(err, statedir.ErrNoSuccessor) {
		opts, err := flags.options()
		if err != nil {
			return err
		}
		defer showProgress(fmt.Sprintf("starting %d kernels", opts.Description.Kernels()))()
		_, err = chip.New(ctx, state.dir, opts)
		return err
	}
	if err != nil {
		return err
	}
	if err := flags.agreeWith(c); err != nil {
		return fmt.Errorf("%w: leave the flag out to resume it, or use another folder for a new chip", err)
	}
	defer showProgress(fmt.Sprintf("resuming %d kernels", c.Kernels()))()
	return c.UpToStay(ctx)
}

func downCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "down --state DIR",
		Short: "Stop a chip, and keep its state for the next up",
		Args:  cobra.NoArgs,
	}
	state := addStateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.openAsAdministrator()
		if err != nil {
			return err
		}
		defer showProgress("waiting for the instances to sync their disks")()
		return c.DownAndWait(cmd.Context())
	}
	return cmd
}
