package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"rookery/internal/observe/insight"
)

func init() { commands = append(commands, compareCommand) }

func compareCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compare REPORT REPORT",
		Short: "Set two reports of jobs side by side",
		Example: `  rookery run --chip corvid.toml --report a.html --image debian --dir . -- make -B -j200
  rookery run --chip more-big.toml --report b.html --image debian --dir . -- make -B -j200
  rookery compare a.html b.html`,
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			var reports [2]insight.Report
			for i, name := range args {
				text, err := os.ReadFile(name)
				if err != nil {
					return err
				}
				if reports[i], err = insight.ParseReport(text); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			return insight.WriteComparison(os.Stdout, &reports[0], &reports[1])
		},
	}
}
