package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/observe/insight"
	"rookery/internal/replication/hostnet"
)

func init() { commands = append(commands, statusCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --state DIR",
		Short: "Show a chip's kernels, instances and counters, during faults too",
		Args:  cobra.NoArgs,
	}
	// --json and --verbose only change what is printed, so they have no measured gain and no journal entry. They are off because
	// people read the plain form. Turn --json on in scripts, and --verbose where stderr goes to a log.
	state, asJSON := addStateFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		s := c.Inspect(cmd.Context())
		if *asJSON {
			return printJSON(os.Stdout, s)
		}
		return printStatus(os.Stdout, s)
	}
	return cmd
}

func printStatus(w io.Writer, s chip.Status) error {
	table := newTable(w)
	fmt.Fprintln(table, "N\tCORE\tKERNEL\tRUNS ON\tINSTRUCTIONS\tINSTANCE\tPID")
	reasons := slices.Clone(s.Warnings)
	for _, b := range s.Blocked {
		reasons = append(reasons, b.Text)
	}
	for id, k := range s.Kernels {
		inst := s.Instances[id]
		printText(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", id, k.CoreType, k.State, orDash(k.Instance, -1),
			insight.Grouped(k.Instructions), inst.State, orDash(inst.PID, 0))
		if k.Reason != "" {
			reasons = append(reasons, k.Reason)
		}
	}
	for _, inst := range s.Keepers {
		printText(table, "%d\tkeeper\t-\t-\t-\t%s\t%s\n", inst.ID, inst.State, orDash(inst.PID, 0))
	}
	for _, inst := range s.All() {
		if inst.Reason != "" {
			reasons = append(reasons, fmt.Sprintf("instance %d: %s", inst.ID, inst.Reason))
		}
	}
	for _, cut := range s.Faults.Cuts {
		reasons = append(reasons, fmt.Sprintf("cut off: %v", cut))
	}
	if len(s.Faults.Mute) > 0 {
		reasons = append(reasons, fmt.Sprintf("mute: %v", s.Faults.Mute))
	}
	for _, link := range s.Faults.Links {
		reasons = append(reasons, fmt.Sprintf("cut link: from instance %d to %d", link.From, link.To))
	}
	for _, link := range s.Faults.HostLinks {
		reasons = append(reasons, fmt.Sprintf("cut link: from host number %d to %d", link.From, link.To))
	}
	for _, link := range s.BrokenLinks {
		reasons = append(reasons, link.String())
	}
	if s.Faults.Delay > 0 {
		reasons = append(reasons, fmt.Sprintf("delay: %v", s.Faults.Delay))
	}
	for _, h := range s.Hosts {
		if h.State != chip.HostUp && h.State != chip.Removed {
			reasons = append(reasons, fmt.Sprintf("host %s is %s", h.Name, describeHost(h)))
		}
	}
	if q := s.Queued; q != nil && q.ForCores+q.ForMemory > 0 {
		reasons = append(reasons, fmt.Sprintf("queued jobs: %d for cores, %d for memory; see `rookery jobs`", q.ForCores, q.ForMemory))
	}
	reasons = slices.Concat(reasons, describeSeats(s), describeClocks(s), describeTakeovers(s))
	fmt.Fprintln(table)
	printCounters(table, s.Counters)
	fmt.Fprintln(table)
	printUsage(table, s)
	if len(reasons) > 0 {
		fmt.Fprintln(table)
	}
	for _, reason := range reasons {
		printText(table, "%v\n", errors.New(reason)) // it may have an instance's last lines
	}
	return table.Flush()
}

func printUsage(table io.Writer, s chip.Status) {
	fmt.Fprintln(table, "HOST\tMEMORY\tUSED\tBY FILES\tDISK\tFREE")
	sizes := func(whole uint64, parts ...uint64) {
		for _, bytes := range append([]uint64{whole}, parts...) {
			if whole == 0 { // it is not known
				fmt.Fprint(table, "\t-")
			} else {
				fmt.Fprint(table, "\t", roughSize(int64(bytes)))
			}
		}
	}
	for _, h := range s.Usage {
		printText(table, "%s", cmp.Or(h.Host, "-"))
		sizes(h.Memory, h.MemoryUsed, h.MemoryFiles)
		sizes(h.Disk, h.DiskFree)
		fmt.Fprintln(table)
	}
	if s.Jobs == nil {
		fmt.Fprintln(table, "\njobs: not known, since not every kernel answers")
		return
	}
	fmt.Fprintf(table, "\njobs: %d running or queued, %d to be collected\n", s.Jobs.Unfinished, s.Jobs.Finished)
}

// describeSeats says nothing of a chip that is meant to bear one loss, and does.
func describeSeats(s chip.Status) []string {
	losses := [...]string{"cannot lose just any host", "bears the loss of one host at a time", "bears the loss of two hosts at once"}
	line := fmt.Sprintf("each kernel has %d seats, and the chip %s", s.Seats, losses[s.Bears])
	switch {
	case s.Bears < s.Failures:
		return []string{fmt.Sprintf("%s: failures = %d takes %d hosts or more, with under half of the kernels on any %[2]d", line, s.Failures, 2*s.Failures+1)}
	case s.Failures > 1:
		return []string{line}
	}
	return nil
}

func describeClocks(s chip.Status) (lines []string) {
	for _, host := range slices.Sorted(maps.Keys(s.Faults.Skew)) {
		lines = append(lines, fmt.Sprintf("skew: %v on host number %d", s.Faults.Skew[host], host))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Clocks.Hosts)) {
		lines = append(lines, fmt.Sprintf("host %s: its clock is %s the chip's, which follows the other hosts: set it right",
			name, hostnet.AheadOrBehind(s.Clocks.Hosts[name])))
	}
	if s.Clocks.Lead > 0 {
		lines = append(lines, fmt.Sprintf("the guests' clock is %s the hosts' date, which was set back: it runs slow until they meet",
			hostnet.AheadOrBehind(s.Clocks.Lead)))
	}
	return lines
}

// describeTakeovers tells of the first few kernels that have had any.
func describeTakeovers(s chip.Status) (lines []string) {
	const most = 8
	for _, k := range s.Kernels {
		if k.LastTakeover != "" {
			lines = append(lines, fmt.Sprintf("kernel %d was last taken over because %s", k.ID, k.LastTakeover))
		}
	}
	if len(lines) > most {
		return append(lines[:most], fmt.Sprintf("%d more kernels have been taken over: see --json", len(lines)-most))
	}
	return lines
}

func orDash(n, none int) string {
	if n == none {
		return "-"
	}
	return strconv.Itoa(n)
}
