package main

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/observe/insight"
	"rookery/internal/observe/record"
	"rookery/internal/storage/image"
)

// insightFlags are the flags that look into a job.
type insightFlags struct {
	filter, straceFile, trace, report, profileFile, recordFile string
	// log is qemu's -D. The calls go there if they are shown, and otherwise it is left empty.
	log string

	strace  *insight.Strace
	model   *insight.Model
	profile *insight.Profile
	record  *record.Writer

	straceOut, timeline, reportOut, profileOut, recordOut *output
}

func (f *insightFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	// These show what a job calls, and where its time would go. They are off because the job pays: compiles take two to five times
	// as long with any but --strace, and more while translations are cold. --strace was not timed. Turn them on to study a
	// job, and not to time it on the host. See journal/exact-counts.md and journal/lockstep.md.
	flags.StringVar(&f.filter, "strace", "", "show all system calls, or only some `CALLS`: --strace=openat,execve or --strace='!futex'")
	flags.Lookup("strace").NoOptDefVal = "all"
	flags.StringVar(&f.straceFile, "strace-file", "", "write what --strace shows to `FILE`, and not to stderr")
	flags.StringVar(&f.trace, "trace", "", "write a timeline for Perfetto to `FILE.json`")
	flags.StringVar(&f.report, "report", "", "write a report to `FILE`: HTML if it ends in .html, JSON in .json, or else text; - is stderr")
	flags.StringVar(&f.profileFile, "profile", "", "write the instructions of each function to `FILE`, for go tool pprof")
	flags.StringVar(&f.recordFile, "record", "", "keep the job in `FILE`, from which the command model makes its report for any chip")
}

// begin has the job observed, if any flag asks for that.
func (f *insightFlags) begin(c *chip.Chip, job *client.Job, files *outputs) (err error) {
	if f.straceFile != "" && f.filter == "" {
		f.filter = "all"
	}
	open := func(flag, name string) (file *output) {
		if err == nil {
			file, err = files.open(c, job, flag, name)
		}
		return file
	}
	f.straceOut, f.timeline = cmp.Or(open("--strace-file", f.straceFile), open("-D", f.log)), open("--trace", f.trace)
	f.reportOut, f.profileOut = open("--report", f.report), open("--profile", f.profileFile)
	if f.recordFile == "-" {
		return errors.New("--record needs a file: a record is not text")
	}
	f.recordOut = open("--record", f.recordFile)
	job.Stats = job.Stats || f.straceOut != nil // which tell whether the program has started
	if err != nil {
		return err
	}
	if f.filter != "" {
		f.straceOut = cmp.Or(f.straceOut, streamOutput(os.Stderr))
		if f.strace, err = insight.NewStrace(f.straceOut, f.filter); err != nil {
			return err
		}
	}
	var timeline io.Writer
	if f.timeline != nil {
		timeline = f.timeline
	}
	if f.trace != "" || f.report != "" || f.recordOut != nil {
		f.model, job.Detail = insight.NewModel(c.Description, job.Args[0], timeline), insight.Needs(c.Description)
	}
	if f.profileFile != "" || f.model != nil {
		disk := c.Files().Disk()
		read := func(h image.Hash) debug.Reader {
			content, _ := disk.Read(h) // without it there are only no names
			return bytes.NewReader(content).ReadAt
		}
		if f.profile = insight.NewProfile(read); f.recordOut != nil {
			f.record, job.Detail = record.NewWriter(f.recordOut, c.Description, job.Args[0], read), record.Detail
		}
	}
	if f.strace != nil || f.model != nil || f.profile != nil {
		job.Observe, job.Stats, job.Profile, job.Lockstep = f.observe, true, f.profile != nil, f.model != nil
	}
	return nil
}

// showsCalls reports whether lines go to stderr while the job runs, which a raw terminal would garble.
func (f *insightFlags) showsCalls() bool { return f.straceOut != nil && f.straceOut.file == os.Stderr }

func (f *insightFlags) observe(batch event.Batch) {
	if f.strace != nil {
		f.strace.Add(batch.Events)
	}
	if f.profile != nil {
		f.profile.Add(batch)
	}
	if f.model != nil {
		f.model.AddSamples(batch.Samples, f.profile)
		f.model.Add(batch.Events)
	}
	if f.record != nil {
		f.record.Add(batch)
	}
}

func (f *insightFlags) endCalls() error {
	if f.strace == nil {
		return nil
	}
	return f.strace.Close()
}

// write writes all the files that are made from the whole job.
func (f *insightFlags) write(args []string, result client.Result) error {
	err := errors.Join(f.straceOut.finish(nil), f.profileOut.finish(func(w io.Writer) error { return f.profile.Write(w, result.Counters.Instructions) }))
	if f.model == nil {
		return err
	}
	done := showProgress("modelling the job")
	failure := f.model.Finish()
	err = errors.Join(err, f.timeline.finish(nil))
	if done(); errors.Is(failure, insight.ErrModel) {
		say("there is no report, and any timeline or record is cut short: %v", failure)
		return errors.Join(err, f.reportOut.finish(nil), f.recordOut.finish(nil)) // an earlier job's would pass for this one's
	}
	err = errors.Join(err, failure)
	if f.report == "" && f.record == nil {
		return err
	}
	read := result.ReadProgram
	if f.record != nil {
		read = f.record.Keeping(read)
	}
	report := f.model.Report(read)
	report.Command, report.WallSeconds, report.Counters, report.ChipWide = args, result.Wall.Seconds(), result.Counters, chip.ChipWide
	report.Status = &result.Status
	f.profile.Describe(&report)
	f.model.DescribeCycles(&report)
	return errors.Join(err, f.reportOut.finish(reportWriter(&report, f.report)), f.recordOut.finish(func(io.Writer) error { return f.record.Finish(&report) }))
}

// reportWriter chooses the format by a file's name.
func reportWriter(report *insight.Report, file string) func(io.Writer) error {
	switch strings.ToLower(filepath.Ext(file)) {
	case ".html", ".htm":
		return report.WriteHTML
	case ".json":
		return func(w io.Writer) error { return printJSON(w, report) }
	}
	return report.WriteText
}
