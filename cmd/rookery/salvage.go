package main

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"rookery/internal/control/salvage"
)

func init() { commands = append(commands, salvageCommand) }

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage --state DIR --into DIR [STATE...]",
		Short: "Copy out what can still be read of the jobs of a chip that cannot start",
	}
	cmd.Long = cmd.Short + `.

Each job that the chip still held gets a folder under --into, named by its id, with its /job.
Of a host's folder, that is the files which jobs have read or written.
The chip's own files and volumes go to chip.archive there, for "rookery up --from".
The files may be behind what the job had confirmed, and behind each other. Those that are lost are listed, and
the exit status is then 1. The chip's own state is not changed.

If the chip has gone on from a backup, and disks are left of both histories, the jobs of one go to history-2.

On many hosts it reads the disks of all on which "rookery host" runs, and of any whose STATE folder is named.`
	state, into := addStateFlag(cmd), cmd.Flags().String("into", "", "a new or empty folder, `DIR`")
	must(cmd.MarkFlagDirname("into"))
	cmd.RunE = func(cmd *cobra.Command, others []string) error {
		c, err := state.openAsAdministrator()
		if err != nil {
			return err
		}
		if *into == "" {
			return errors.New("where to? Give a new folder with --into DIR")
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		done := showProgress("replaying what is left of the kernels' logs")
		r, err := salvage.Run(ctx, c, others, *into)
		done()
		whole := reportSalvage(os.Stdout, r)
		if len(r.Jobs) == 0 && err == nil {
			say("no job was found")
		}
		if err != nil || whole {
			return err
		}
		return exitStatus(1)
	}
	return cmd
}

// reportSalvage lists what was saved and lost, and reports whether nothing is known to be missing.
func reportSalvage(w io.Writer, r salvage.Result) (whole bool) {
	whole = len(r.Troubles) == 0
	list := func(losses []string) {
		for _, lost := range losses {
			printText(w, "  lost: %s\n", lost)
			whole = false
		}
	}
	for _, j := range r.Jobs {
		printText(w, "job %d (%s: %s): %d files in %s\n", j.ID, j.State, strings.Join(j.Args, " "), j.Files, j.Folder)
		list(j.Lost)
	}
	if r.Files > 0 || len(r.Lost) > 0 {
		printText(w, "the chip's own: %d files in %s\n", r.Files, r.Archive)
		list(r.Lost)
	}
	for _, text := range slices.Concat(r.Notes, r.Troubles) {
		say("%s", text)
	}
	if len(r.Jobs) > 0 || r.Files > 0 {
		say("these files may be behind what the jobs had confirmed, and some may be half written: check them before you use them")
	}
	return whole
}
