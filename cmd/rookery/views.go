package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/abi"
	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, logsCommand, copyCommand) }

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "logs --state DIR [-f] JOB",
		Short:   "Show a job's output, and leave the job and its client alone",
		Example: "  rookery logs --state chip -f nightly",
	}
	log := client.Log{Stdout: os.Stdout, Stderr: os.Stderr, Missed: func(stream message.Stream, bytes int64) {
		say("%d bytes of the job's %s are left out here: its client has had them, and the chip keeps at most %d MiB",
			bytes, [...]string{message.Stdout: "stdout", message.Stderr: "stderr"}[stream], message.MostOutput>>20)
	}}
	log.Blocked = func(m message.LogBlocked) {
		if m.Folders {
			say("the job has ended, but its changes may not be in its folders yet: if those are out of reach, that takes `rookery attach`")
			return
		} else if m.Server {
			say("the job waits for a folder that is out of reach: `rookery attach` on its machine brings it back")
			return
		}
		if m.Full {
			say("the job has written all that the chip keeps, and waits for `rookery attach`")
			return
		}
		say("the job must look at the file that is its stdin, read input that is still the host's, or sync or lock a stream, and waits for `rookery attach`")
	}
	// Off, as in Docker, because the command then lasts as long as the job. It gains no speed. See journal/views.md.
	cmd.Flags().BoolVarP(&log.Follow, "follow", "f", false, "go on until the job has ended")
	return onJob(cmd, func(ctx context.Context, c *chip.Chip, id message.JobID) error {
		if log.Job = id; backup.IsImported(c, id) {
			return backup.CopyLog(ctx, c, log)
		}
		return log.Copy(ctx, c)
	})
}

// cleaningTime is how long an interrupted `cp` waits for the chip.
const cleaningTime = 10 * time.Second

func copyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cp --state DIR JOB:PATH PATH | PATH JOB:PATH",
		Short: "Copy a file or a folder out of a job, or into one",
		Args:  cobra.ExactArgs(2),
		Example: `  rookery cp --state chip nightly:/tmp/build/config.log .
  rookery cp --state chip patches/. nightly:/work/patches`,
	}
	cmd.Long = cmd.Short + `.

It goes into the second PATH if that is a folder, and gets that name otherwise. A first PATH that ends in /. stands for its contents.
A job's PATH is from /job unless it begins with a slash. Write ./ before a name of the host's that has a colon.`
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, args []string) error {
		fromJob, from := splitJobPath(args[0])
		toJob, to := splitJobPath(args[1])
		switch {
		case (fromJob == "") == (toJob == ""):
			return errors.New("one of the two paths must be a job's, as JOB:PATH, and the other the host's")
		case from == "" || to == "" || from == "-" || to == "-":
			return errors.New("give a file or a folder of the host's; for a stream, use `rookery exec --in JOB tar`")
		}
		id, err := client.FindJob(ctx, c, fromJob+toJob)
		if err != nil {
			return err
		}
		inJob := from
		if toJob != "" {
			inJob = to
		}
		if err := backup.CheckCopy(ctx, c, id, inJob, toJob != ""); err != nil {
			return err
		}
		var notes []string
		defer func() { // once the sign of progress has gone
			for _, note := range notes {
				say("%s", note)
			}
		}()
		defer showProgress("copying " + from)()
		interrupted, stop := signal.NotifyContext(cmd.Context(), append(unlessIgnored(syscall.SIGHUP, syscall.SIGINT), syscall.SIGTERM, syscall.SIGQUIT)...)
		defer stop()
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		context.AfterFunc(interrupted, func() {
			if toJob != "" { // only the chip can remove the drafts there
				time.Sleep(cleaningTime)
			}
			end(context.Cause(interrupted))
			stop() // so that a second signal ends the command
		})
		drafts := chipfiles.NewDraftPrefix()
		notes, err = backup.WithJobFiles(ctx, c, id, drafts, func(p *chipfiles.Proxy) error {
			if fromJob != "" {
				return p.CopyOut(ctx, from, to)
			}
			return p.CopyIn(interrupted, from, to, drafts)
		})
		if errno, is := errors.AsType[abi.Errno](err); is {
			return fmt.Errorf("%w (%v)", err, syscall.Errno(errno))
		}
		return err
	})
}

// splitJobPath reads JOB:PATH, and makes that PATH absolute. Anything else is the host's, and has no job.
func splitJobPath(text string) (job, file string) {
	job, file, found := strings.Cut(text, ":")
	switch {
	case !found || job == "" || strings.Contains(job, "/"):
		return "", text
	case !path.IsAbs(file):
		return job, "/job/" + file
	}
	return job, file
}
