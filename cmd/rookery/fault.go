package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
)

func init() { commands = append(commands, faultCommand) }

func faultCommand() *cobra.Command {
	cmd := group("fault", "Kill, pause, wipe or cut off instances of a chip, for real")
	cmd.Example = `  rookery fault --state chip kill 3
  rookery fault --state chip cut 0,4-7
  rookery fault --state chip cut-link a b
  rookery fault --state chip heal`
	state := addStateFlag(cmd)
	add := func(use, short string, args cobra.PositionalArgs, apply func(*chip.Chip, []string) error) *cobra.Command {
		sub := &cobra.Command{
			Use: use, Short: short, Args: args, ValidArgsFunction: cobra.NoFileCompletions,
			RunE: func(_ *cobra.Command, args []string) error {
				c, err := state.openAsAdministrator()
				if err != nil {
					return err
				}
				return apply(c, args)
			},
		}
		cmd.AddCommand(sub)
		return sub
	}
	onInstances := func(name, short string, apply func(*chip.Chip, ...int) error) {
		add(name+" N[,N|A-B]...", short, cobra.ArbitraryArgs, func(c *chip.Chip, args []string) error {
			if len(args) == 0 {
				return errors.New("which instances? Write them like 0,3,8-11")
			}
			ids, err := c.ParseInstances(args...)
			if err != nil {
				return err
			}
			return apply(c, ids...)
		})
	}
	onInstances("kill", "End instances with SIGKILL; they stay down until restart", (*chip.Chip).Kill)
	onInstances("wipe", "Kill instances and empty their disks; they stay down until restart", (*chip.Chip).Wipe)
	onInstances("restart", "Start instances again, after killing any that run", (*chip.Chip).Restart)
	onInstances("pause", "Freeze instances with SIGSTOP", (*chip.Chip).Pause)
	onInstances("resume", "Wake paused instances", (*chip.Chip).Resume)
	onInstances("cut", "Drop all traffic between these instances and the others", (*chip.Chip).Cut)
	onInstances("mute", "Drop what these instances send, but let them hear", (*chip.Chip).Mute)
	// --one-way tries a break behind which the peer is still heard, which is harder to notice; there is no gain to measure. It is off
	// because a cut means both ways unless said. Turn it on to test the detours. See journal/broken-links.md.
	var oneWay bool
	add("cut-link A B", "Break the link between two hosts, or two instances, and no other", cobra.ExactArgs(2), func(c *chip.Chip, args []string) error {
		return c.CutLink(args[0], args[1], oneWay)
	}).Flags().BoolVar(&oneWay, "one-way", false, "drop only what A sends to B")
	add("delay DURATION", "Hold every message between instances for so long", cobra.ExactArgs(1), func(c *chip.Chip, args []string) error {
		d, err := config.ParseDuration(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a delay: write it like 5ms", args[0])
		}
		return c.Delay(d)
	})
	add("skew ahead|behind DURATION [HOST]", "Make a host's clock seem wrong to the chip and its clients", cobra.RangeArgs(2, 3), skew)
	add("slow-disk HOST DURATION", "Make each sync on a host take so much longer", cobra.ExactArgs(2), slowing((*chip.Chip).SlowDisk))
	add("slow-network HOST DURATION", "Make each round trip to a host take so much longer", cobra.ExactArgs(2), slowing((*chip.Chip).SlowNetwork))
	add("fill-disk HOST", "Make the writes of a host's instances fail for want of room", cobra.ExactArgs(1), func(c *chip.Chip, args []string) error {
		host, err := c.HostNamed(args[0])
		if err != nil {
			return err
		}
		return c.FillDisk(host)
	})
	add("power", "After a second, kill every instance and lose what it had not synced; they stay down until up", cobra.NoArgs, func(c *chip.Chip, _ []string) error {
		_, err := c.CutPower(context.Background(), time.Second, rand.New(rand.NewPCG(rand.Uint64(), 0)))
		return err
	})
	add("heal", "End all cuts, and any delay, skew or fault of a disk", cobra.NoArgs, func(c *chip.Chip, _ []string) error { return c.Heal() })
	return cmd
}

// slowing reads the arguments HOST and DURATION.
func slowing(slow func(*chip.Chip, time.Duration, ...int) error) func(*chip.Chip, []string) error {
	return func(c *chip.Chip, args []string) error {
		host, err := c.HostNamed(args[0])
		if err != nil {
			return err
		}
		d, err := config.ParseDuration(args[1])
		if err != nil {
			return fmt.Errorf("%q is not a delay: write it like 400ms", args[1])
		}
		return slow(c, d, host)
	}
}

func skew(c *chip.Chip, args []string) error {
	d, err := config.ParseDuration(args[1])
	if err != nil || args[0] != "ahead" && args[0] != "behind" {
		return fmt.Errorf("%q is not a skew: write it like `ahead 10m` or `behind 60s`", args[0]+" "+args[1])
	}
	if args[0] == "behind" {
		d = -d
	}
	host := max(0, c.Here)
	if len(args) > 2 {
		if host, err = c.HostNamed(args[2]); err != nil {
			return err
		}
	}
	return c.Skew(host, d)
}
