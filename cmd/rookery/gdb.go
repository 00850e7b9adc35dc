package main

import (
	"fmt"
	"net"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"rookery/internal/control/client"
	"rookery/internal/observe/gdb"
)

func init() { commands = append(commands, gdbCommand) }

func gdbCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "gdb --state DIR PID",
		Short:   "Let your own gdb attach to a running process",
		Example: `  rookery gdb --state chip --port 1234 42`,
		Args:    cobra.ExactArgs(1),
	}
	cmd.Long = cmd.Short + ", as listed by `rookery ps`.\nThe process halts at once, and runs on when gdb or this command ends."
	state, port := addStateFlag(cmd), cmd.Flags().Int("port", 0, "wait for gdb on this loopback `PORT`, and not on any that is free")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		pid, err := strconv.ParseUint(args[0], 10, 31)
		if err != nil {
			return fmt.Errorf("%q is no process id: `rookery ps` lists them", args[0])
		}
		c, err := state.open()
		if err != nil {
			return err
		}
		listener, err := listenForGDB("port", *port)
		if err != nil {
			return err
		}
		ctx, stop := watch(cmd.Context(), c, nil)
		defer stop()
		return client.Debug(ctx, c, int32(pid), listener, func() { inviteGDB(listener) })
	}
	return cmd
}

// gdbFlags say where a job waits for gdb: at a socket if that is set, or on a port unless that is negative.
type gdbFlags struct {
	port   int
	socket string
	late   bool // see client.Job.LateDebugger
}

func (f gdbFlags) listen(job *client.Job) (err error) {
	switch {
	case f.socket != "":
		job.Debugger, err = gdb.ListenAt(f.socket, refusedGDB("-g"))
	case f.port >= 0:
		job.Debugger, err = listenForGDB("gdb", f.port)
	default:
		return nil
	}
	if job.LateDebugger = f.late; err == nil && !f.late {
		inviteGDB(job.Debugger)
	} else if err == nil && f.socket == "" && f.port == 0 {
		say("gdb can attach at %s", job.Debugger.Addr())
	}
	return err
}

func refusedGDB(flag string) func() {
	return sync.OnceFunc(func() { say("%s: refused a connection that is not yours, or not gdb's, and still waiting", flag) })
}

func listenForGDB(flag string, port int) (net.Listener, error) {
	listener, err := gdb.Listen(port, refusedGDB("--"+flag))
	if err != nil {
		return nil, fmt.Errorf("--%s: %w; give another port, or 0 for any", flag, err)
	}
	return listener, nil
}

func inviteGDB(listener net.Listener) {
	say("waiting for: gdb-multiarch -ex 'target remote %s'", listener.Addr())
}
