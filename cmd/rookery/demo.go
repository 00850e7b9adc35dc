package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"rookery/internal/harness/demo"
)

func init() { commands = append(commands, demoCommand) }

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a real parallel build that survives a kill (needs only Go)",
		Args:  cobra.NoArgs,
	}
	flags := addChipFlagsWith(cmd, 16)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		opts, err := flags.options()
		if err != nil {
			return err
		}
		d := demo.Demo{Options: opts, Out: os.Stdout, Waiting: showProgress}
		report, err := d.Run(ctx)
		if err != nil {
			return err
		}
		return printDemoReport(report)
	}
	return cmd
}

func printDemoReport(r demo.Report) error {
	fmt.Printf("\n%d steps ran on %d kernels in %.1f s. Every output equals the host compiler's, byte for byte.\n",
		r.Steps, r.Kernels, r.Build.Wall.Seconds())
	if r.Killed >= 0 {
		fmt.Printf("Kernel %d was killed. A backup replayed its log, and %s finished without starting again.\n", r.Killed, r.Survivor)
	}
	fmt.Println()
	table := newTable(os.Stdout)
	printCounters(table, r.Build.Counters)
	fmt.Fprintln(table, "\nTo build your own C or C++ project:\n  rookery image debian debian\n  rookery run --image debian --dir . -- make -j8")
	return table.Flush()
}
