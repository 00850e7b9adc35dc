package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, psCommand) }

const timeoutHelp = "how long to wait for every kernel to answer; unless it is given, one that is silent for 7s is named and left out"

func psCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ps --state DIR",
		Short: "List the processes on a chip",
		Args:  cobra.NoArgs,
	}
	// Off by default, for the reason in status.go.
	state, asJSON := addStateFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, timeoutHelp)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		answer, err := untilWholeOrBlocked(ctx, c, func() (message.Processes, error) {
			return client.Survey(ctx, c, message.List{Partial: !cmd.Flags().Changed("timeout")})
		})
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("not every kernel answered within %v: see `rookery status %s`", *timeout, c.Flags())
		case err != nil && !errors.Is(err, client.ErrPartial):
			return err
		case *asJSON:
			return errors.Join(err, printJSON(os.Stdout, append([]message.Process{}, answer.List...)))
		}
		return errors.Join(err, printProcesses(os.Stdout, answer.List))
	}
	return cmd
}

// untilWholeOrBlocked asks again for a list that has left out kernels which were only slow.
func untilWholeOrBlocked[List any](ctx context.Context, c *chip.Chip, ask func() (List, error)) (List, error) {
	for {
		if list, err := ask(); !errors.Is(err, client.ErrPartial) || c.Status(ctx).Holdup(nil).Holds() {
			return list, err
		}
	}
}

func printProcesses(w io.Writer, list []message.Process) error {
	table := newTable(w)
	fmt.Fprintln(table, "PID\tPPID\tKERNEL\tSTATE\tTHREADS\tCPU\tMEMORY\tCOMMAND")
	for _, p := range list {
		command := strings.Join(p.Args, " ")
		if command == "" {
			command = "[" + p.Name + "]"
		}
		printText(table, "%d\t%d\t%d\t%s\t%d\t%.2fs\t%.1fM\t%s\n",
			p.PID, p.Parent, p.Kernel, p.State, p.Threads, p.CPU, float64(p.Memory)/(1<<20), command)
	}
	return table.Flush()
}
