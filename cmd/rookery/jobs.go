package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/observe/insight"
	"rookery/internal/parallel"
	"rookery/internal/storage/store"
)

func init() { commands = append(commands, jobsCommand, attachCommand, killCommand) }

func jobsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "jobs --state DIR",
		Short: "List the jobs that run on a chip, or wait to be collected",
		Args:  cobra.NoArgs,
	}
	cmd.Long = cmd.Short + `.

A job is queued, running, finished, or blocked: it waits for a folder, or has no client and needs one for more output, an fsync or a lock.
One that is queued waits for cores or for memory, and the number after that is its place.
It is listed until a client has had its output and status, or "rookery kill --discard" drops them.`
	// Off by default, for the reason in status.go.
	state, asJSON := addStateFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, timeoutHelp)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), *timeout,
			fmt.Errorf("no answer within %v: see `rookery status %s`", *timeout, c.Flags()))
		defer cancel()
		jobs, err := untilWholeOrBlocked(ctx, c, func() ([]message.Job, error) {
			return client.ListJobs(ctx, c, message.ListJobs{Partial: !cmd.Flags().Changed("timeout")})
		})
		switch {
		case err != nil && len(jobs) == 0 && !errors.Is(err, client.ErrPartial):
			return err
		case *asJSON:
			return errors.Join(err, printJSON(os.Stdout, append([]message.Job{}, jobs...)))
		}
		return errors.Join(err, printJobs(os.Stdout, jobs))
	}
	return cmd
}

func printJobs(w io.Writer, jobs []message.Job) error {
	table := newTable(w)
	fmt.Fprintln(table, "ID\tSTATE\tSTATUS\tCLIENT\tTIME\tOUTPUT\tPRIORITY\tWAITS FOR\tNAME\tOWNER\tDIR\tCOMMAND")
	for _, j := range jobs {
		status, attached := "-", "none"
		if j.Status != nil {
			status = strconv.Itoa(*j.Status)
		}
		if j.Attached {
			attached = "attached"
		}
		wait := cmp.Or(j.WaitsFor, "-")
		if j.Place > 0 {
			wait += fmt.Sprintf(":%d", j.Place)
		}
		printText(table, "%d\t%s\t%s\t%s\t%.0fs\t%s\t%d\t%s\t%s\t%s\t%s\t%s\n", j.ID, j.State, status, attached, j.Seconds,
			insight.Grouped(uint64(j.Output)), j.Priority, wait, cmp.Or(j.Name, "-"), cmp.Or(j.Owner, "-"), cmp.Or(j.Dir, "-"), strings.Join(j.Args, " "))
	}
	return table.Flush()
}

// onJob makes cmd one that acts on the job whose id or name is its argument.
func onJob(cmd *cobra.Command, act func(context.Context, *chip.Chip, message.JobID) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, args []string) error {
		id, err := client.FindJob(ctx, c, args[0])
		if err != nil {
			return err
		}
		return act(ctx, c, id)
	})
}

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach --state DIR JOB",
		Short: "Get a job back: its output from the start, and its status",
	}
	cmd.Long = cmd.Short + `.

It goes on as "rookery exec" does: it passes stdin and signals to the job, waits for it, and exits with its status.
If its folders were out of reach, the changes that the chip has kept are made now. Then the chip forgets the job.
A client that the job had is told to leave.`
	job := client.Job{OwnStore: store.Default}
	cmd.Flags().StringVar(&job.Dir, "dir", "", "use `DIR` as the job's folder, if that is no longer where it was")
	cmd.Flags().Var(mounts{&job.Mounts}, "mount", "likewise for a folder that it had mounted, as `HOST:GUEST`")
	must(cmd.MarkFlagDirname("dir"))
	return onJob(cmd, func(ctx context.Context, c *chip.Chip, id message.JobID) error {
		restore := lendStreams(&job, true)
		attach := client.Attach
		if backup.IsImported(c, id) {
			attach = backup.Collect
		}
		result, err := attach(ctx, c, id, job)
		restore()
		for _, note := range result.Notes {
			say("%s", note)
		}
		return cmp.Or(err, error(exitStatus(result.Status)))
	})
}

func killCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kill --state DIR JOB... | --all",
		Short: "End a job",
	}
	cmd.Long = cmd.Short + `: by SIGTERM, and a second later by SIGKILL for all of its processes.

Its output and its status are kept for "rookery attach", unless --discard is given. What it has changed in
its folders stays changed.`
	// This frees what the chip keeps for the job; how much was not measured. It is off because the results are then lost. Turn it on
	// for a job that nobody will collect. See journal/lasting-jobs.md.
	discard := cmd.Flags().Bool("discard", false, "drop the job's output and status too, also if it has finished")
	// Off, since it ends work that was not named. Turn it on to empty a chip. It gains no speed. See journal/views.md.
	all := cmd.Flags().Bool("all", false, "end every job, or with a user's key every job of that user's")
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, args []string) error {
		if *all == (len(args) > 0) {
			return errors.New("give either the ids or names of jobs, or --all")
		} else if *all {
			return client.KillAll(ctx, c, *discard)
		}
		failures := make([]error, len(args))
		_ = parallel.Each(len(args), client.KillsAtOnce, func(i int) error {
			failures[i] = killJob(ctx, c, args[i], *discard)
			return nil
		})
		return errors.Join(failures...)
	})
}

func killJob(ctx context.Context, c *chip.Chip, given string, discard bool) error {
	id, err := client.FindJob(ctx, c, given)
	if err != nil {
		return err
	}
	already, err := client.Kill(ctx, c, id, discard)
	if already && !discard {
		say("job %d had finished already: `rookery attach` gets its results, and --discard drops them", id)
	}
	return err
}
