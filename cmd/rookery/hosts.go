package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/progress"
	"rookery/internal/replication/instance"
)

func init() { commands = append(commands, hostsCommand) }

func hostsCommand() *cobra.Command {
	cmd := group("hosts", "List, add and remove the hosts of a running chip")
	cmd.Example = `  rookery hosts --state chip list
  rookery hosts --state chip add d d.example:7400
  rookery hosts --state chip remove a`
	state := addStateFlag(cmd)
	add := func(use, short string, args int, do func(context.Context, *chip.Chip, []string) error) *cobra.Command {
		sub := &cobra.Command{
			Use: use, Short: short, Args: cobra.ExactArgs(args), ValidArgsFunction: cobra.NoFileCompletions,
			RunE: func(sub *cobra.Command, args []string) error {
				c, err := state.open()
				if err != nil {
					return err
				}
				if len(c.Hosts) == 0 {
					return fmt.Errorf("the chip in %s is on this machine alone: see docs/hosts.md", c.State)
				}
				if err := checkAdministrator(c); err != nil && sub.Name() != "list" {
					return err
				}
				ctx, stop := interruptible(sub)
				defer stop()
				return do(ctx, c, args)
			},
		}
		cmd.AddCommand(sub)
		return sub
	}
	// Off by default, for the reason in status.go.
	var asJSON bool
	add("list", "Show each host, how it is, and how many kernels are its own", 0, func(ctx context.Context, c *chip.Chip, _ []string) error {
		if asJSON {
			return printJSON(os.Stdout, c.HostList(ctx))
		}
		return printHosts(os.Stdout, c.HostList(ctx))
	}).Flags().BoolVar(&asJSON, "json", false, "print JSON")
	add("add NAME ADDRESS", "Take a host in; if it runs already, wait until it has its share", 2, addHost)
	add("remove NAME", "Drain a host, and wait until the others have all that it had", 1, func(ctx context.Context, c *chip.Chip, args []string) error {
		if err := c.RemoveHost(ctx, args[0]); err != nil {
			return err
		}
		say("draining host %s, which needs every other instance to be up", args[0])
		return awaitHost(ctx, c, args[0], false)
	})
	return cmd
}

func addHost(ctx context.Context, c *chip.Chip, args []string) error {
	host := config.Host{Name: args[0], Address: args[1]}
	if err := host.Check(); err != nil {
		return err
	}
	runs, err := c.AddHost(ctx, host)
	if err != nil {
		return err
	}
	if !runs {
		say("host %s will join when it is started: add it to the chip file, and run `rookery host --name %[1]s` there", args[0])
		return nil
	}
	say("taking host %s in, which needs every instance to be up", args[0])
	return awaitHost(ctx, c, args[0], true)
}

// awaitHost shows on a terminal how far the instances have got with the change.
func awaitHost(ctx context.Context, c *chip.Chip, name string, member bool) error {
	defer showProgress("moving logs")()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ; inForeground(os.Stderr) && ctx.Err() == nil; time.Sleep(time.Second) {
			all, up := c.Status(ctx).All(), 0
			for _, inst := range all {
				if inst.State == instance.Up {
					up++
				}
			}
			progress.Say("%d of %d instances have caught up", up, len(all))
		}
	}()
	return c.AwaitHost(ctx, name, member)
}

func printHosts(w io.Writer, hosts []chip.HostStatus) error {
	table := newTable(w)
	fmt.Fprintln(table, "NAME\tADDRESS\tKERNELS\tSTATE")
	for _, h := range hosts {
		printText(table, "%s\t%s\t%d\t%s\n", h.Name, h.Address, len(h.Kernels), describeHost(h))
	}
	return table.Flush()
}

func describeHost(h chip.HostStatus) string {
	if h.Reason != "" {
		return h.State + ": " + h.Reason
	}
	return h.State
}
