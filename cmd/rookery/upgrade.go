package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/upgrade"
	"rookery/internal/storage/store"
)

func init() { commands = append(commands, upgradeCommand, exportCommand) }

// addEndJobsFlag adds a switch that saves the wait for running jobs. It is off because their work is cut short.
// Turn it on for jobs that never end, such as servers. See journal/upgrades.md.
func addEndJobsFlag(cmd *cobra.Command, to *bool) {
	cmd.Flags().BoolVar(to, "end-jobs", false, `end running jobs as "rookery kill" does, and do not wait for them`)
}

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade --state DIR",
		Short: "Carry a chip's files and uncollected jobs over to this version",
		Args:  cobra.NoArgs,
	}
	cmd.Long = cmd.Short + `.

If this version can share the chip (see "rookery version"), it takes the old one's place while jobs go on. Run it on each host, in any order.

Otherwise it waits for running jobs, stops the chip, and makes a new one with the same contents in the same folder.
If it fails or is interrupted, nothing is lost: run it again. The old chip is kept in DIR/previous.

For a chip on many hosts, run it then on every host at the same time, and start "rookery host" as before.`
	opts := upgrade.Options{Say: sayLine}
	cmd.Flags().StringVar(&opts.State, "state", "", "the chip's state folder, `DIR`"+stateDefault)
	cmd.Flags().StringVar(&opts.OldBinary, "old", "", "the `BINARY` that made the chip (default: the copy in its folder)")
	addEndJobsFlag(cmd, &opts.EndJobs)
	must(cmd.MarkFlagDirname("state"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if opts.State == "" {
			return errors.New("which chip? Give its folder with --state DIR")
		}
		if ofNode := filepath.Join(opts.State, os.Getenv("SLURMD_NODENAME")); chip.UnderSlurm() && statedir.IsState(ofNode) {
			opts.State = ofNode
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		step, done := showSteps()
		defer done()
		opts.Step = step
		return upgrade.Run(ctx, opts)
	}
	return cmd
}

func sayLine(text string) {
	if inForeground(os.Stderr) {
		fmt.Fprint(os.Stderr, "\x1b[K") // of showProgress
	}
	say("%s", text)
}

// showSteps is showProgress for one thing after another.
func showSteps() (step func(what string), done func()) {
	endLast := func() {}
	return func(what string) {
			endLast()
			endLast = showProgress(what)
		}, func() {
			endLast()
			endLast = func() {}
		}
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export --state DIR FILE",
		Short: "Write a chip's files and uncollected jobs to an archive",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Long = cmd.Short + `.

"rookery up --from FILE" makes a chip from it, in this release or any later one. A FILE of - is stdout.
It waits for running jobs, and leaves the chip as it is. One that is down is started for the time, and stays up only if others come to use it.
If something on the chip changes a file while it is read, the archive is written, the file is named, and the status is 1.
That archive replaces no earlier one: it is then called FILE.changed.
If some of a job's own files cannot be carried, the archive has all else, the job is named, and the status is 3.`
	state, exporter := addStateFlag(cmd), backup.Exporter{Say: sayLine}
	addEndJobsFlag(cmd, &exporter.EndJobs)
	cmd.Flags().BoolVar(&exporter.Final, "final", false, "for the upgrade of a later release")
	must(cmd.Flags().MarkHidden("final"))
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if args[0] == "-" && term.IsTerminal(int(os.Stdout.Fd())) {
			return errors.New("stdout is a terminal: give a FILE, or redirect it")
		}
		c, err := state.openAsAdministrator()
		if err != nil {
			return err
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // so that a write fails, and the chip is left as it was found
		defer showProgress("exporting the chip")()
		giveBack, err := c.Borrow(ctx)
		if err != nil {
			return err
		}
		exporter.Source = backup.ThisRelease(c)
		defer giveBack(func() bool { return exporter.HasNewJobs(context.WithoutCancel(ctx)) })
		watched, stopWatching := watch(ctx, c, nil)
		defer stopWatching()
		var changed []string
		written := args[0]
		if args[0] == "-" {
			changed, err = exporter.ExportTo(watched, os.Stdout)
		} else {
			written, changed, err = exporter.ExportFile(watched, args[0])
		}
		if err == nil && len(changed) == 0 && exporter.Incomplete {
			return backup.ErrIncomplete
		} else if err != nil || len(changed) == 0 {
			return err
		}
		for _, path := range changed[:min(len(changed), 10)] {
			say("%s changed while it was read", path)
		}
		if strings.HasSuffix(written, backup.ChangedSuffix) && written != args[0] {
			say("so %s is left as it was, and the new archive is %s", args[0], written)
		}
		say("the archive is written, but those files (%d in all) may be in it half changed", len(changed))
		return exitStatus(1)
	}
	return cmd
}

func addFromFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("from", "", "begin a new chip with what \"rookery export\" has written to `FILE`")
}

// openArchive checks the argument of --from, and describes the archive's chip with the changes that flags ask for.
func (f *chipFlags) openArchive(path string) (*backup.File, chip.Options, error) {
	defer showProgress("checking the archive")()
	asked, err := f.description()
	if err != nil {
		return nil, chip.Options{}, err
	}
	if path == "-" {
		path = "/dev/stdin"
	}
	contents, err := backup.Open(path, sayLine)
	if err != nil {
		return nil, chip.Options{}, fmt.Errorf("--from: %w", err)
	}
	opts, err := contents.Options()
	d := &opts.Description
	d.Failures, d.WasLarge = 0, false // those were for hosts, which the archive does not have
	asked.SharesRoot = d.SharesRoot
	switch {
	case f.file != "":
		*d = asked
	case f.cmd.Flags().Changed("kernels"):
		d.Cores = asked.Cores
	}
	if f.durability != "" {
		d.Durability = asked.Durability
	}
	if f.cmd.Flags().Changed("least-moves") {
		d.LeastMoves = asked.LeastMoves
	}
	d.Without = asked.Without
	opts.Image, opts.HostMemory = f.image, f.hostMemory
	if err == nil {
		opts.Store, err = store.Default()
	}
	if err == nil && f.image == "" {
		err = contents.UseImage(&opts, opts.Store)
	}
	if err != nil {
		contents.Close()
		return nil, opts, err
	}
	return contents, opts, nil
}

// restore is `up --from`.
func restore(cmd *cobra.Command, state *stateFlag, flags *chipFlags, path string) error {
	ctx, stop := interruptible(cmd, syscall.SIGHUP)
	defer stop()
	if _, err := state.open(); err == nil {
		return errors.New("there is a chip already: leave --from out to resume it, or give --state a new folder")
	} else if !errors.Is(err, statedir.ErrNoChip) {
		return err
	}
	contents, opts, err := flags.openArchive(path)
	if err != nil {
		return err
	}
	defer contents.Close()
	warnIfFragile(opts.Description)
	step, done := showSteps()
	defer done()
	return upgrade.Restore(ctx, state.dir, contents, opts, step)
}

// serveShare is share.Serve, for a folder that an upgrade may have left, or a chip that is to begin with an archive.
func serveShare(ctx context.Context, share chip.Share, dir string, flags *chipFlags, from string) error {
	if err := errors.Join(upgrade.FinishSwitch(dir), upgrade.CheckRestored(dir)); err != nil {
		return err
	}
	if from == "" {
		return share.Serve(ctx, dir)
	}
	if _, err := chip.Open(dir); err == nil { // a service gives the same flags for ever
		say("%s holds a chip already, so --from is passed over", dir)
		return share.Serve(ctx, dir)
	}
	contents, opts, err := flags.openArchive(from)
	if err != nil {
		return err
	}
	defer contents.Close()
	share.Image, share.Tree, share.LastJobID = opts.Image, opts.Tree, opts.LastJobID
	share.Description.SharesRoot = opts.Description.SharesRoot
	return upgrade.ServeFrom(ctx, share, dir, contents)
}

// resumeShare is `host --resume`, which takes all but the key from the state folder.
func resumeShare(ctx context.Context, dir, keyFile string) error {
	c, err := chip.Open(dir)
	if err != nil {
		return err
	}
	if len(c.Hosts) == 0 {
		return errors.New("the chip has no hosts: use `rookery up`")
	}
	share := chip.Share{Options: chip.Options{Description: c.Description}, Here: c.Here, Say: sayLine}
	share.Description.Hosts = c.AllHosts()
	if share.Key, err = chip.LoadKey(keyFile); err != nil {
		return err
	}
	if share.Listener, err = chip.Listen(share.Description.Hosts[c.Here].Address); err != nil {
		return err
	}
	return share.Serve(ctx, dir)
}
