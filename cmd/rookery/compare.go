package main

import (
	"bytes"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"rookery/internal/observe/insight"
	"rookery/internal/storage/hostfile"
)

func init() { commands = append(commands, compareCommand) }

// The limits on a report. That of a chip of 1,024 cores has about ten thousand values. Each takes far more memory than text.
const (
	maxReportBytes  = 16 << 20
	maxReportValues = 500_000
)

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
				report, err := readReport(name)
				if err != nil {
					return err
				}
				reports[i] = report
			}
			return insight.WriteComparison(os.Stdout, &reports[0], &reports[1])
		},
	}
}

func readReport(name string) (insight.Report, error) {
	text, err := hostfile.ReadFileWithin(name, maxReportBytes)
	if err != nil {
		return insight.Report{}, err
	}
	if bytes.Count(text, []byte(",")) > maxReportValues {
		return insight.Report{}, fmt.Errorf("%s: it has more values than a report's limit of %d", name, maxReportValues)
	}
	report, err := insight.ParseReport(bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))))
	if err != nil {
		return report, fmt.Errorf("%s: %w", name, err)
	}
	return report, nil
}
