package main

import (
	"errors"
	"os"
	"slices"
	"strings"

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

Each job that the chip still held gets a folder under --into, named by its id, with all that was in its /job.
The files may be behind what the job had confirmed, and behind each other. Those that are lost are listed, and
the exit status is then 1. The chip's own state is not changed.

If the chip has gone on from a backup, and disks are left of both histories, the jobs of one go to history-2.

On many hosts it reads the disks of all on which "rookery host" runs, and of any whose STATE folder is named.`
	state, into := addStateFlag(cmd), cmd.Flags().String("into", "", "a new or empty folder, `DIR`")
	must(cmd.MarkFlagDirname("into"))
	cmd.RunE = func(cmd *cobra.Command, others []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		if *into == "" {
			return errors.New("where to? Give a new folder with --into DIR")
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		done := showProgress("replaying what is left of the kernels' logs")
		r, err := salvage.Run(ctx, c, others, *into)
		done()
		status := min(len(r.Troubles), 1)
		for _, j := range r.Jobs {
			printText(os.Stdout, "job %d (%s: %s): %d files in %s\n", j.ID, j.State, strings.Join(j.Args, " "), j.Files, j.Folder)
			for _, lost := range j.Lost {
				printText(os.Stdout, "  lost: %s\n", lost)
				status = 1
			}
		}
		for _, text := range slices.Concat(r.Notes, r.Troubles) {
			say("%s", text)
		}
		if len(r.Jobs) > 0 {
			say("these files may be behind what the jobs had confirmed, and some may be half written: check them before you use them")
		} else if err == nil {
			say("no job was found")
		}
		if err != nil {
			return err
		}
		return exitStatus(status)
	}
	return cmd
}
