package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/giveup"
	"rookery/internal/control/salvage"
	"rookery/internal/storage/hostfile"
)

func init() { commands = append(commands, giveUpCommand) }

const giveUpMeans = "To give them up ends every job, and shuts the missing disks out for good. What can be saved goes to a new chip, and may lack the last changes"

const givenUp = "the new chip is ready, and the old one is in %s"

func giveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give-up --state DIR --into DIR [STATE...]",
		Short: "Give up kernels that are lost for good, and go on with what can be saved",
	}
	cmd.Long = cmd.Short + `.

It is for a chip that has lost more hosts or disks than it can bear. A majority of the hosts must run. It asks, stops the chip,
and does what "rookery salvage" does. The hosts that answer then found a new chip in the same folders, with the old one's
own files and volumes. Jobs end: their files are under --into, where report.txt lists them and all that is lost.
The old chip stays in DIR/given-up. A host that was missing can come back only with an empty folder.`
	// --yes only skips a question, so it has no measured gain. It is off because the missing hosts may yet come back, with all that
	// was confirmed. Turn it on where there is no terminal. See journal/two-failures.md.
	state, yes := addStateFlag(cmd), cmd.Flags().Bool("yes", false, "do not ask")
	opts := giveup.Options{Say: sayLine}
	cmd.Flags().StringVar(&opts.Into, "into", "", "a new or empty folder, `DIR`")
	must(cmd.MarkFlagDirname("into"))
	cmd.RunE = func(cmd *cobra.Command, others []string) error {
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		if giveup.HasSetAside(state.dir, opts.Into) {
			step, done := showSteps()
			opts.Step = step
			err := giveup.Finish(ctx, state.dir, opts)
			if done(); err == nil {
				say(givenUp, filepath.Join(state.dir, statedir.GivenUpFolder))
			}
			return err
		}
		if err := giveup.AwaitHosts(ctx, state.dir, opts); err != nil {
			return err
		}
		c, err := state.openAsAdministrator()
		switch {
		case err != nil:
			return err
		case c.IsOutside():
			return errors.New("give this command on one of the hosts, with --state")
		case opts.Into == "":
			return errors.New("where should the jobs' files go? Give a new folder with --into DIR")
		}
		step, done := showSteps()
		opts.Others, opts.Step = others, step
		opts.Confirm = func(losses string) error {
			if say("%s. %s", losses, giveUpMeans); *yes {
				return nil
			}
			return confirm(ctx, "give up")
		}
		opts.Saved = func(r salvage.Result) error {
			done()
			var report bytes.Buffer
			reportSalvage(io.MultiWriter(&report, os.Stdout), r)
			for _, trouble := range r.Troubles {
				printText(&report, "%s\n", trouble)
			}
			return hostfile.Write(filepath.Join(opts.Into, "report.txt"), report.Bytes())
		}
		err = giveup.Run(ctx, c, opts)
		if done(); err == nil {
			say(givenUp, filepath.Join(c.State, statedir.GivenUpFolder))
		}
		return err
	}
	return cmd
}

// confirm fails unless somebody at the terminal types some words.
func confirm(ctx context.Context, words string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return errors.New("nothing has been changed: there is no terminal to ask at, so confirm with --yes")
	}
	fmt.Fprintf(os.Stderr, "Type %q to go on: ", words)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- line
	}()
	select {
	case line := <-answer:
		if strings.EqualFold(strings.Trim(line, "\" \t\r\n"), words) {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing has been changed")
}
