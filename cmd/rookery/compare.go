package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
		Short: "Set two reports of jobs, or two folders of them, side by side",
		Example: `  rookery run --chip corvid.toml --report a.html --image debian --dir . -- make -B -j200
  rookery run --chip more-big.toml --report b.html --image debian --dir . -- make -B -j200
  rookery compare a.html b.html
  rookery compare reports-of-gcc reports-of-clang`,
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if isFolder(args[0]) || isFolder(args[1]) {
				return compareFolders(args)
			}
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

func isFolder(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

func compareFolders(folders []string) (err error) {
	var suites [2]insight.Suite
	for i, folder := range folders {
		if _, err := os.Stat(folder); err != nil {
			return err
		} else if !isFolder(folder) {
			return fmt.Errorf("%s is a directory and %s is not: give two reports, or two folders of them", folders[1-i], folder)
		}
	}
	for i, folder := range folders {
		if suites[i], err = readSuite(folder); err != nil {
			return err
		}
	}
	if err := insight.WriteSuites(os.Stdout, suites[0], suites[1]); err != nil {
		return fmt.Errorf("%s and %s: %w", folders[0], folders[1], err)
	}
	return nil
}

// readSuite takes each file of HTML or JSON in a folder, or below it, for a report.
func readSuite(folder string) (insight.Suite, error) {
	suite := insight.Suite{}
	err := fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fmt.Errorf("%s: %w", folder, err)
		} else if entry.IsDir() || !slices.Contains([]string{".json", ".html", ".htm"}, strings.ToLower(filepath.Ext(name))) {
			return nil
		}
		report, err := readReport(filepath.Join(folder, name))
		suite.Add(name, report)
		return err
	})
	if err == nil && len(suite) == 0 {
		err = fmt.Errorf("%s is a directory with no report in it: those end in .json or .html", folder)
	}
	return suite, err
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
