package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, volumeCommand) }

func volumeCommand() *cobra.Command {
	cmd := group("volume", "Make, list and remove the named trees that live on a chip's disks")
	cmd.AddCommand(volumeCreateCommand(), volumeListCommand(), volumeRemoveCommand())
	return cmd
}

// onChip makes cmd one that acts on a chip which is up.
func onChip(cmd *cobra.Command, act func(ctx context.Context, c *chip.Chip, args []string) error) *cobra.Command {
	state := addStateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		ctx, stop := watch(cmd.Context(), c, nil)
		defer stop()
		return act(ctx, c, args)
	}
	return cmd
}

func volumeCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create --state DIR NAME",
		Short:   "Make a volume, or change the quota of one",
		Example: "  rookery volume create --state chip ccache --quota 20GiB",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Long = cmd.Short + `. A job's --volume also makes one that is missing, with no quota.`
	var most config.Bytes
	cmd.Flags().Var(quota{size{&most}}, "quota", "let its files take at most `SIZE`, such as 20GiB, or \"none\"")
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, args []string) error {
		if !cmd.Flags().Changed("quota") {
			all, err := client.Volumes(ctx, c)
			if err != nil || slices.ContainsFunc(all, func(v message.Volume) bool { return v.Name == args[0] }) {
				return err
			}
		}
		return client.CreateVolume(ctx, c, args[0], int64(min(most, math.MaxInt64)))
	})
}

// quota is a size, or "none".
type quota struct{ size }

func (q quota) Set(text string) error {
	if text == "none" {
		*q.Bytes = 0
		return nil
	}
	return q.size.Set(text)
}

func volumeListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --state DIR", Aliases: []string{"ls"}, Short: "List a chip's volumes", Args: cobra.NoArgs}
	// Off by default, for the reason in status.go.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, _ []string) error {
		volumes, err := client.Volumes(ctx, c)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(os.Stdout, append([]message.Volume{}, volumes...))
		}
		return printVolumes(os.Stdout, volumes)
	})
}

func printVolumes(w io.Writer, volumes []message.Volume) error {
	table := newTable(w)
	fmt.Fprintln(table, "VOLUME\tUSED\tQUOTA\tJOBS")
	for _, v := range volumes {
		most := "-"
		if v.Quota > 0 {
			most = roughSize(v.Quota)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\n", v.Name, roughSize(v.Used), most, v.Jobs)
	}
	return table.Flush()
}

func roughSize(bytes int64) string {
	if bytes < 1<<30 {
		return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
	}
	return fmt.Sprintf("%.2f GiB", float64(bytes)/(1<<30))
}

func volumeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove --state DIR NAME...", Aliases: []string{"rm"}, Short: "Remove volumes that nothing is using, with all their files",
		Args: cobra.MinimumNArgs(1),
	}
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, names []string) (err error) {
		for _, name := range names {
			err = errors.Join(err, client.RemoveVolume(ctx, c, name))
		}
		return err
	})
}

// volumeMounts is the flag --volume.
type volumeMounts struct{ list *[]client.VolumeMount }

func (volumeMounts) Type() string   { return "volume" }
func (volumeMounts) String() string { return "" }

func (f volumeMounts) Set(text string) error {
	m, err := client.ParseVolumeMount(text)
	*f.list = append(*f.list, m)
	return err
}
