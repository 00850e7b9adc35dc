package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/storage/hostfile"
)

func init() { commands = append(commands, dfCommand) }

func dfCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "df --state DIR", Short: "Show what a chip and its store take of this host's disks, and its volumes", Args: cobra.NoArgs}
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, _ []string) error {
		table := newTable(os.Stdout)
		fmt.Fprintln(table, "ON THIS HOST\tUSED\tFREE\tFOLDER")
		row := func(what, dir, except string) {
			var disk unix.Statfs_t
			if unix.Statfs(dir, &disk) == nil {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", what, roughSize(diskUsage(dir, except)), roughSize(int64(hostfile.Free(&disk))), dir)
			}
		}
		row("state", c.State, string(c.Store))
		row("store", string(c.Store), c.Store.Translations())
		row("translations", c.Store.Translations(), "")
		if err := table.Flush(); err != nil {
			return err
		}
		volumes, err := client.Volumes(ctx, c)
		if err != nil || len(volumes) == 0 {
			return err
		}
		fmt.Println()
		return printVolumes(os.Stdout, volumes)
	})
}

// diskUsage leaves out one folder, and whatever goes meanwhile or cannot be read.
func diskUsage(dir, except string) (bytes int64) {
	_ = filepath.WalkDir(dir+"/", func(path string, _ fs.DirEntry, _ error) error {
		var file unix.Stat_t
		if path == except {
			return fs.SkipDir
		} else if unix.Lstat(path, &file) == nil {
			bytes += file.Blocks * 512
		}
		return nil
	})
	return bytes
}
