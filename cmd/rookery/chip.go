package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"rookery/internal/chip"
)

func init() { commands = append(commands, upCommand, downCommand) }

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --state DIR [flags]",
		Short: "Start a chip that outlives the command, or resume one",
		Long: `Start a chip that outlives the command, and return when it is ready.

If DIR already holds a chip, resume it with the processes that it was running, and lift every fault.`,
		Args: cobra.NoArgs,
	}
	state, flags := addStateFlag(cmd), addChipFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		c, err := state.open()
		if errors.Is(err, chip.ErrNoChip) {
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
		return c.Up(ctx)
	}
	return cmd
}

// agreeWith fails if a flag asks for another chip than the one that exists.
func (f *chipFlags) agreeWith(c *chip.Chip) error {
	d, err := f.description()
	switch {
	case err != nil:
		return err
	case f.cmd.Flags().Changed("kernels") && f.kernels != c.Kernels():
		return fmt.Errorf("the chip in %s has %d kernels", c.State, c.Kernels())
	case f.file != "" && (!slices.Equal(d.Cores, c.Cores) || d.Pace != c.Pace):
		return fmt.Errorf("the chip in %s is not the one that %s describes", c.State, f.file)
	case f.durability != "" && d.Durability != c.Durability:
		return fmt.Errorf("the chip in %s has durability %q", c.State, c.Durability)
	case f.image != "" && f.image != c.ImageName:
		if h, _ := c.Store.Resolve(f.image); h != c.Image {
			return fmt.Errorf("the chip in %s has the image %q", c.State, c.ImageName)
		}
	}
	return nil
}

func downCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "down --state DIR",
		Short: "Stop a chip, and keep its state for the next up",
		Args:  cobra.NoArgs,
	}
	state := addStateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		defer showProgress("waiting for the instances to sync their disks")()
		return c.Down(cmd.Context())
	}
	return cmd
}
