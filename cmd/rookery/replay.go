package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func init() { commands = append(commands, replayCommand) }

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay --state DIR",
		Short: "Repeat what a halted kernel did, up to its panic or divergence",
		Long: `Repeat what each halted kernel of a chip did, in this process, where a debugger can watch.

Any build may replay: one that has only gained a print, or a fix, reads the same bundles. The exit status
is 1 if a kernel fails again.`,
		Args: cobra.NoArgs,
	}
	state := addStateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.openAsAdministrator()
		if err != nil {
			return err
		}
		scratch, err := os.MkdirTemp("", "rookery-replay-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		bundles, missed := c.AllBundles(cmd.Context(), scratch)
		switch {
		case len(bundles) == 0 && missed != nil:
			return fmt.Errorf("there is nothing to replay, but a kernel may have halted on a host that does not answer: %w", missed)
		case len(bundles) == 0:
			return fmt.Errorf("no kernel of the chip has halted, so there is nothing to replay: see `rookery status %s`", c.Flags())
		case missed != nil:
			say("warning: %v", missed)
		}
		status := 0
		var unread error
		for _, b := range bundles {
			var outcome any = "replayed to the end of its log without failing"
			if failure, err := c.Replay(b); err != nil {
				unread = errors.Join(unread, err)
				continue
			} else if failure != nil {
				outcome, status = failure, 1
			}
			printText(os.Stdout, "kernel %d, on instance %d: %s\n", b.Kernel, b.Instance, outcome)
		}
		return cmp.Or[error](unread, exitStatus(status))
	}
	return cmd
}
