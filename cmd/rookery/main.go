// Command rookery runs riscv64 Linux programs on a simulated many-core chip that has one kernel for
// each core. docs/interface.md is its contract. This package holds only flags and printing.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
)

// commands holds the maker of each subcommand. A file adds its own in init; nothing is made until
// it is known that this process is no instance.
var commands []func() *cobra.Command

// exitStatus ends the program with a status and no more words.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

func main() {
	client.LaunchIfAsked()
	chip.Main()
	err := execute()
	if status, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(int(status))
	}
	if err != nil {
		if say("%v", advised(err)); errors.Is(err, backup.ErrIncomplete) {
			os.Exit(backup.IncompleteStatus)
		}
		os.Exit(message.Failure)
	}
}

// execute runs the command. A harness starts the emulator for each test, so that does not wait for the others to be made.
func execute() error {
	if args, is := emulatorArguments(os.Args); is {
		return emulate(args)
	}
	return rootCommand().Execute()
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "rookery",
		Short: "Run riscv64 Linux programs on a simulated chip with one kernel for each core",
		Long: `Rookery simulates a many-core RISC-V chip that has no shared memory. Each core has its own
kernel, in its own process. Unmodified Linux programs see one machine, and survive the loss of a kernel.

Start with "rookery demo".`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	for _, command := range commands {
		root.AddCommand(command())
	}
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.RunE = needSubcommand
	}
	adviseOnArguments(root)
	checkValues(root)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return errors.Join(checkEnvironment(), defaultState(cmd))
	}
	return root
}

// interruptible gives a context that ends with Ctrl-C, SIGTERM or one of more, so that the command can clean up.
func interruptible(cmd *cobra.Command, more ...os.Signal) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(cmd.Context(), append(unlessIgnored(more...), syscall.SIGINT, syscall.SIGTERM)...)
}

// unlessIgnored leaves out the signals that the caller has had ignored, as nohup does.
func unlessIgnored(signals ...os.Signal) []os.Signal {
	return slices.DeleteFunc(signals, signal.Ignored)
}

// group makes a command that only holds others. Unlike cobra's own, it fails on a word that it does
// not know, so a script cannot take a typing mistake for success.
func group(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, RunE: needSubcommand}
}

func needSubcommand(cmd *cobra.Command, _ []string) error {
	var names []string
	for _, sub := range cmd.Commands() {
		names = append(names, sub.Name())
	}
	return fmt.Errorf("`%s` needs one of: %s", cmd.CommandPath(), strings.Join(names, ", "))
}
