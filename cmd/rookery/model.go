package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"rookery/chips"
	"rookery/internal/control/chip/config"
	"rookery/internal/observe/insight"
	"rookery/internal/observe/record"
)

func init() { commands = append(commands, modelCommand) }

type modelFlags struct {
	chips                     []string
	report, trace, plot, call string
}

func modelCommand() *cobra.Command {
	var f modelFlags
	cmd := &cobra.Command{
		Use:   "model RECORD [--chip FILE]...",
		Short: "Say how long a recorded job would take on other chips",
		Long: `Say how long a recorded job would take on other chips, without running it again. For one chip it prints the whole
report, and for several a row for each. With no --chip, it takes the one that the job ran on.`,
		Example: `  rookery run --record job.rec --image debian --dir . -- make -B -j16
  rookery model job.rec --chip a.toml --chip b.toml --report job.html --plot times.svg`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return f.run(args[0]) },
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.chips, "chip", nil, "a chip that a `FILE` describes, or one that is built in: "+strings.Join(chips.Names(), ", ")+". Repeat it for more")
	flags.StringVar(&f.report, "report", "", "write the report to `FILE`, as run does. With several chips, job.html becomes job-a.html for a.toml")
	flags.StringVar(&f.trace, "trace", "", "write a timeline for Perfetto to `FILE.json`, which is named likewise")
	flags.StringVar(&f.plot, "plot", "", "draw the chips' times, and a call's waits for messages, in `FILE.svg`")
	flags.StringVar(&f.call, "call", "", "show the waits of the call `NAME`, such as munmap, and not of the one that waits longest")
	must(cmd.RegisterFlagCompletionFunc("chip", cobra.FixedCompletions(chips.Names(), cobra.ShellCompDirectiveDefault)))
	return cmd
}

func (f *modelFlags) run(path string) error {
	if extension := strings.ToLower(filepath.Ext(f.plot)); extension != "" && extension != ".svg" {
		return fmt.Errorf("--plot draws only SVG, so its file cannot be called %s", f.plot)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a FIFO must not hold it up
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: a record must be one, since it is read more than once", path)
	}
	job, err := record.Open(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	names, all, err := f.loadChips(job)
	if err != nil {
		return err
	}
	if err := f.checkOutputs(path, names); err != nil {
		return err
	}
	var variants insight.Variants
	for i, name := range names {
		report, err := f.model(job, name, all[i])
		if err != nil {
			return fmt.Errorf("%s on %s: %w", path, name, err)
		}
		variants = append(variants, insight.Variant{Name: name, Report: report})
	}
	if err := variants.CheckCall(f.call); err != nil {
		return fmt.Errorf("--call: %w", err)
	}
	if f.plot != "" {
		err = writeOutput(f.plot, func(w io.Writer) error { return variants.WritePlot(w, f.call) })
	}
	switch {
	case err != nil || f.report == "-" || f.plot == "-" || f.trace == "-":
		return err
	case len(variants) == 1 && f.report == "":
		return variants[0].WriteText(os.Stdout)
	}
	return variants.WriteTable(os.Stdout, f.call)
}

// loadChips names each by its file.
func (f *modelFlags) loadChips(job *record.Record) (names []string, all []config.Description, _ error) {
	if len(f.chips) == 0 {
		return []string{"its own chip"}, []config.Description{job.Chip}, nil
	}
	for _, file := range f.chips {
		d, err := config.Load(file)
		if err == nil {
			err = job.Fits(d)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("--chip %s: %w", file, err)
		}
		short := strings.TrimSuffix(filepath.Base(file), ".toml")
		name := short
		for n := 2; slices.Contains(names, name); n++ {
			name = fmt.Sprint(short, "-", n)
		}
		names, all = append(names, name), append(all, d)
	}
	return names, all, nil
}

// outputFor returns the file that a flag names for one chip.
func (f *modelFlags) outputFor(file, chip string) string {
	if len(f.chips) < 2 || file == "" || file == "-" {
		return file
	}
	return strings.TrimSuffix(file, filepath.Ext(file)) + "-" + chip + filepath.Ext(file)
}

// checkOutputs refuses to write over the record or a chip file, or twice to one file.
func (f *modelFlags) checkOutputs(path string, names []string) error {
	taken := append([]string{path}, f.chips...)
	outputs := []string{f.plot}
	for _, name := range names {
		outputs = append(outputs, f.outputFor(f.report, name), f.outputFor(f.trace, name))
	}
	for _, output := range outputs {
		if output == "" || output == "-" {
			continue
		}
		written, _ := os.Stat(output)
		if i := slices.IndexFunc(taken, func(other string) bool {
			info, _ := os.Stat(other)
			return filepath.Clean(other) == filepath.Clean(output) || os.SameFile(info, written) && info.Mode().IsRegular()
		}); i >= 0 {
			return fmt.Errorf("%s would be written over %s, which this command uses too", output, taken[i])
		}
		taken = append(taken, output)
	}
	return nil
}

func (f *modelFlags) model(job *record.Record, name string, d config.Description) (report *insight.Report, err error) {
	defer showProgress("modelling the job on " + insight.Printable(name))()
	play := func(timeline io.Writer) (err error) {
		report, err = job.Model(d, timeline)
		return err
	}
	if f.trace == "" {
		err = play(nil)
	} else {
		err = writeOutput(f.outputFor(f.trace, name), play)
	}
	if file := f.outputFor(f.report, name); err == nil && file != "" {
		err = writeOutput(file, reportWriter(report, file))
	}
	return report, err
}

// writeOutput takes - for stdout.
func writeOutput(name string, write func(io.Writer) error) error {
	if name == "-" {
		return write(os.Stdout)
	}
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
