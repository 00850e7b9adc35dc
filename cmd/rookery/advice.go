package main

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// hostAdvice is what to do about a refusal of the host's, where the code that met it knew no better.
var hostAdvice = []struct {
	cause error
	next  string
}{
	{syscall.ENOENT, "check the path"},
	{fs.ErrNotExist, "check the path"},
	{syscall.EACCES, "get access to it, or choose another path"},
	{syscall.ENOTDIR, "give a folder, and not a file"},
	{syscall.EISDIR, "give a file, and not a folder"},
	{syscall.EROFS, "choose a place that can be written"},
	{syscall.ENOSPC, "make room on that disk; `rookery image prune` may help"},
	{syscall.EDQUOT, "make room on that disk; `rookery image prune` may help"},
	{syscall.EMFILE, "raise `ulimit -n`, or use fewer kernels"},
	{syscall.ENOMEM, "free some of the host's memory, or use fewer kernels"},
}

// advised adds the next step to an error that ends with the host's own words.
func advised(err error) error {
	for _, a := range hostAdvice {
		if errors.Is(err, a.cause) && strings.HasSuffix(err.Error(), a.cause.Error()) {
			return fmt.Errorf("%w; %s", err, a.next)
		}
	}
	return err
}

// adviseOnArguments makes a command, and all below it, say how it is used when its arguments are wrong.
func adviseOnArguments(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w; use it as `%s`, and see its --help", err, cmd.UseLine())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		adviseOnArguments(sub)
	}
}
