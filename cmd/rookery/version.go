package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"rookery/internal/release"
)

func init() { commands = append(commands, versionCommand) }

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Name this release",
		Long: `Name this release. After the plus sign come two hashes of its source.
Builds that agree in the first can share a chip, and "rookery upgrade" changes from one to the other while jobs run.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			_, err := fmt.Println("rookery version", version())
			return err
		},
	}
}

// version adds the commit to the release, if the go command has recorded one.
func version() string {
	text := release.Version()
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				text += fmt.Sprintf(", commit %.8s", setting.Value)
			}
		}
	}
	return text + ", built with " + runtime.Version()
}
