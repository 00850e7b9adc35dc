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

A job is queued, running, finished, or blocked: it has no client, and has written all the output that the chip keeps.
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
	fmt.Fprintln(table, "ID\tSTATE\tSTATUS\tCLIENT\tTIME\tOUTPUT\tPRIORITY\tWAITS FOR\tDIR\tCOMMAND")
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
		printText(table, "%d\t%s\t%s\t%s\t%.0fs\t%s\t%d\t%s\t%s\t%s\n", j.ID, j.State, status, attached, j.Seconds,
			insight.Grouped(uint64(j.Output)), j.Priority, wait, cmp.Or(j.Dir, "-"), strings.Join(j.Args, " "))
	}
	return table.Flush()
}

// onJob makes cmd one that acts on the job whose id is its argument.
func onJob(cmd *cobra.Command, act func(context.Context, *chip.Chip, message.JobID) error) *cobra.Command {
	state := addStateFlag(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not the id of a job: see `rookery jobs`", args[0])
		}
		c, err := state.open()
		if err != nil {
			return err
		}
		ctx, stop := watch(cmd.Context(), c, nil)
		defer stop()
		return act(ctx, c, message.JobID(id))
	}
	return cmd
}

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach --state DIR ID",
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
		Use:   "kill --state DIR ID",
		Short: "End a job",
	}
	cmd.Long = cmd.Short + `: by SIGTERM, and a second later by SIGKILL for all of its processes.

Its output and its status are kept for "rookery attach", unless --discard is given. What it has changed in
its folders stays changed.`
	// This frees what the chip keeps for the job; how much was not measured. It is off because the results are then lost. Turn it on
	// for a job that nobody will collect. See journal/lasting-jobs.md.
	discard := cmd.Flags().Bool("discard", false, "drop the job's output and status too, also if it has finished")
	return onJob(cmd, func(ctx context.Context, c *chip.Chip, id message.JobID) error {
		already, err := client.Kill(ctx, c, id, *discard)
		if already && !*discard {
			say("job %d had finished already: `rookery attach` gets its results, and --discard drops them", id)
		}
		return err
	})
}
