package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, psCommand) }

func psCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ps --state DIR",
		Short: "List the processes on a chip",
		Args:  cobra.NoArgs,
	}
	// Off by default, for the reason in status.go.
	state, asJSON := addStateFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for every kernel to answer")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		list, err := client.Processes(ctx, c)
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("not every kernel answered within %v: see `rookery status %s`", *timeout, c.Flags())
		case err != nil:
			return err
		case *asJSON:
			return printJSON(os.Stdout, append([]message.Process{}, list...))
		}
		return printProcesses(os.Stdout, list)
	}
	return cmd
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
