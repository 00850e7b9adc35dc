package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/storage/hostfile"
)

func init() { commands = append(commands, hostCommand) }

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "host --state DIR --chip FILE --name HOST",
		Short: "Run one machine's share of a chip, in the foreground",
		Long: `Run one machine's share of a chip, in the foreground. Run it on every host that the chip file names.
The other commands then work on any host, with that host's --state. See docs/hosts.md.

Under srun, with a chip that names no hosts, the nodes are the hosts and DIR is a folder that they share.`,
		Args: cobra.NoArgs,
	}
	state, flags := cmd.Flags().String("state", "", "this host's state folder, `DIR`"+stateDefault), addChipFlags(cmd)
	must(cmd.MarkFlagDirname("state"))
	name := cmd.Flags().String("name", "", "which of the chip file's hosts this is (default: the machine's name)")
	key := cmd.Flags().String("key", "", "the chip's secret, made if `FILE` is missing (default: the chip file's name with .key added)")
	from := addFromFlag(cmd)
	resume := cmd.Flags().Bool("resume", false, "for the upgrade of a later release")
	must(cmd.Flags().MarkHidden("resume"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		ctx, stop := interruptible(cmd)
		defer stop()
		if chip.HasRolled() {
			return chip.ServeOn(ctx, sayLine)
		}
		if *resume {
			return resumeShare(ctx, *state, *key)
		}
		share := chip.Share{Say: func(text string) { say("%s", text) }}
		if share.Options, err = flags.options(); err != nil {
			return err
		}
		dir, keyFile, err := placeShare(ctx, &share, *state, flags.file, *name)
		if err != nil {
			return err
		}
		share.KeyFile, err = hostfile.Abs(cmp.Or(*key, keyFile))
		if err != nil {
			return err
		}
		if share.Key, err = chip.LoadKey(share.KeyFile); err != nil {
			return err
		}
		return serveShare(ctx, share, dir, flags, *from)
	}
	return cmd
}

// placeShare finds out which host this is and listens there. It returns where its state and key belong.
func placeShare(ctx context.Context, share *chip.Share, state, chipFile, name string) (dir, key string, err error) {
	hosts := share.Description.Hosts
	switch {
	case state == "":
		return "", "", errors.New("give a folder for this host's state with --state DIR")
	case len(hosts) == 0 && chip.UnderSlurm():
		if node := os.Getenv("SLURMD_NODENAME"); name != "" && name != node {
			return "", "", fmt.Errorf("under srun this host has the name of its node, %s: leave out --name", node)
		}
		if state, err = hostfile.Abs(state); err != nil {
			return "", "", err
		}
		dir, err = share.FromSlurm(ctx, state)
		return dir, filepath.Join(state, "key"), err
	case len(hosts) == 0:
		return "", "", errors.New("the chip has no hosts: give --chip a file with [[hosts]] tables, run this under srun, or use `rookery up`")
	}
	machine, _ := os.Hostname()
	name = cmp.Or(name, os.Getenv("SLURMD_NODENAME"), machine)
	if share.Here = slices.IndexFunc(hosts, func(h config.Host) bool { return h.Name == name }); share.Here < 0 {
		return "", "", fmt.Errorf("%s has no host called %q: say which this is with --name", chipFile, name)
	}
	if share.Listener, err = chip.Listen(hosts[share.Here].Address); err != nil {
		return "", "", fmt.Errorf("%w: end what uses that port, or change the address of host %q in %s", err, name, chipFile)
	}
	return state, chipFile + ".key", nil
}
