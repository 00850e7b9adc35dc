package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/chip"
	"rookery/internal/client"
	"rookery/internal/insight"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, statusCommand, psCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --state DIR",
		Short: "Show a chip's kernels, instances and counters, during faults too",
		Args:  cobra.NoArgs,
	}
	state, asJSON := addStateFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		s := c.Status(cmd.Context())
		if *asJSON {
			return printJSON(os.Stdout, s)
		}
		return printStatus(os.Stdout, s)
	}
	return cmd
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

func printStatus(w io.Writer, s chip.Status) error {
	table := newTable(w)
	fmt.Fprintln(table, "N\tCORE\tKERNEL\tRUNS ON\tINSTRUCTIONS\tINSTANCE\tPID")
	var reasons []string
	for id, k := range s.Kernels {
		inst := s.Instances[id]
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", id, k.CoreType, k.State, orDash(k.Instance, -1),
			insight.Grouped(k.Instructions), inst.State, orDash(inst.PID, 0))
		if k.Reason != "" {
			reasons = append(reasons, k.Reason)
		}
		if inst.Reason != "" {
			reasons = append(reasons, fmt.Sprintf("instance %d: %s", id, inst.Reason))
		}
	}
	for _, cut := range s.Faults.Cuts {
		reasons = append(reasons, fmt.Sprintf("cut off: %v", cut))
	}
	if len(s.Faults.Mute) > 0 {
		reasons = append(reasons, fmt.Sprintf("mute: %v", s.Faults.Mute))
	}
	if s.Faults.Delay > 0 {
		reasons = append(reasons, fmt.Sprintf("delay: %v", s.Faults.Delay))
	}
	fmt.Fprintln(table)
	printCounters(table, s.Counters)
	if len(reasons) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(reasons, "\n"))
	}
	return table.Flush()
}

func printCounters(table io.Writer, c chip.Counters) {
	fmt.Fprintf(table, "instructions\t%s\n", insight.Grouped(c.Instructions))
	fmt.Fprintf(table, "state changes\t%s (%s across kernels)\n", insight.Grouped(c.StateChanges), insight.Grouped(c.CrossKernelChanges))
	fmt.Fprintf(table, "migrations\t%s\n", insight.Grouped(c.Migrations))
	fmt.Fprintf(table, "page transfers\t%s\n", insight.Grouped(c.PageTransfers))
	fmt.Fprintf(table, "messages\t%s\n", insight.Grouped(c.Messages))
	fmt.Fprintf(table, "commits\t%s\n", insight.Grouped(c.Commits))
	fmt.Fprintf(table, "take-overs\t%s\n", insight.Grouped(c.Takeovers))
}

func orDash(n, none int) string {
	if n == none {
		return "-"
	}
	return strconv.Itoa(n)
}

func psCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ps --state DIR",
		Short: "List the processes on a chip",
		Args:  cobra.NoArgs,
	}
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
			return fmt.Errorf("not every kernel answered within %v: see `rookery status --state %s`", *timeout, state.dir)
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
		fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%d\t%.2fs\t%.1fM\t%s\n",
			p.PID, p.Parent, p.Kernel, p.State, p.Threads, p.CPU, float64(p.Memory)/(1<<20), insight.Printable(command))
	}
	return table.Flush()
}
