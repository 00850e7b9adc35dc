package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"rookery/internal/chip"
	"rookery/internal/client"
	"rookery/internal/insight"
	"rookery/internal/kernel/event"
)

// mostEvents is as many as a report or a trace is made from. Each takes some 250 bytes.
const mostEvents = 10_000_000

// insightFlags are the flags that look into a job.
type insightFlags struct {
	filter, straceFile, trace, report string

	strace     *insight.Strace
	straceOut  *os.File
	events     []event.Event
	overflowed bool
}

func (f *insightFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.filter, "strace", "", "show all system calls, or only some `CALLS`: --strace=openat,execve or --strace='!futex'")
	flags.Lookup("strace").NoOptDefVal = "all"
	flags.StringVar(&f.straceFile, "strace-file", "", "write what --strace shows to `FILE`, and not to stderr")
	flags.StringVar(&f.trace, "trace", "", "write a timeline for Perfetto to `FILE.json`")
	flags.StringVar(&f.report, "report", "", "write a report to `FILE`: HTML if it ends in .html, JSON in .json, or else text; - is stderr")
}

// begin has the job observed, if any flag asks for that.
func (f *insightFlags) begin(job *client.Job) (err error) {
	if f.straceFile != "" && f.filter == "" {
		f.filter = "all"
	}
	if f.filter != "" {
		if f.straceOut = os.Stderr; f.straceFile != "" {
			if f.straceOut, err = os.Create(f.straceFile); err != nil {
				return fmt.Errorf("--strace-file: %w", err)
			}
		}
		if f.strace, err = insight.NewStrace(f.straceOut, f.filter); err != nil {
			return err
		}
	}
	if f.strace != nil || f.modelled() {
		job.Observe, job.Stats = f.observe, true
	}
	return nil
}

func (f *insightFlags) modelled() bool { return f.trace != "" || f.report != "" }

// showsCalls reports whether lines go to stderr while the job runs, which a raw terminal would garble.
func (f *insightFlags) showsCalls() bool { return f.straceOut == os.Stderr }

func (f *insightFlags) observe(events []event.Event) {
	if f.strace != nil {
		f.strace.Add(events)
	}
	if f.overflowed = f.overflowed || len(f.events)+len(events) > mostEvents; f.overflowed {
		f.events = nil
	} else if f.modelled() {
		f.events = append(f.events, events...)
	}
}

func (f *insightFlags) endCalls() error {
	if f.strace == nil {
		return nil
	}
	return f.strace.Close()
}

func (f *insightFlags) writeModel(c *chip.Chip, args []string, result client.Result) error {
	if f.overflowed {
		return fmt.Errorf("the job made more than %s calls, which is too many for --report or --trace: try a part of it", insight.Grouped(mostEvents))
	}
	if len(f.events) == 0 {
		return nil
	}
	done := showProgress("modelling the job")
	model := insight.NewModel(c.Description, args[0], f.events)
	report := model.Report(result.ReadProgram)
	done()
	report.Command, report.WallSeconds, report.Counters = args, result.Wall.Seconds(), result.Counters
	write := report.WriteText
	switch filepath.Ext(f.report) {
	case ".html":
		write = report.WriteHTML
	case ".json":
		write = func(w io.Writer) error { return printJSON(w, report) }
	}
	return errors.Join(writeFile(f.trace, model.WriteTimeline), writeFile(f.report, write))
}
