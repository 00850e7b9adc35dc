package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/client"
	"rookery/internal/control/gateway"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/job/message"
)

func init() { commands = append(commands, gatewayCommand) }

// networkFlags open a job's network.
type networkFlags struct{ allow, publish []string }

func (f *networkFlags) add(cmd *cobra.Command) {
	// These gain no speed. They are off because a job should reach nothing that its user has not named. Turn them on to fetch
	// sources and packages, or to reach a guest's server. See journal/a-network.md.
	cmd.Flags().StringSliceVar(&f.allow, "allow-net", nil, "let the job reach `HOST:PORT` by TCP, or with =HOST:PORT added, that server in its place. Repeat it for more")
	cmd.Flags().StringSliceVar(&f.publish, "publish", nil, "open a TCP port of the job's on this host's 127.0.0.1, as `[HOST_PORT:]PORT`; 0 is any that is free. Repeat it for more")
}

// open returns nil for a job whose network stays shut.
func (f *networkFlags) open() (*gateway.Gateway, error) {
	if len(f.allow)+len(f.publish) == 0 {
		return nil, nil
	}
	rules, err := gateway.ParseRules(f.allow, f.publish)
	if err != nil {
		return nil, err
	}
	g, err := gateway.New(rules)
	if err != nil {
		return nil, err
	}
	for i, port := range rules.Published {
		if port.Host == 0 {
			say("the job's port %d is at %v", port.Guest, g.Listeners[i].Addr())
		}
	}
	return g, nil
}

const (
	gatewayName = "_gateway"
	// firstExtraFile is the descriptor of the first of exec.Cmd's ExtraFiles.
	firstExtraFile = 3
)

// A gatewayBrief is on the stdin of gatewayCommand.
type gatewayBrief struct {
	Chip  chip.Brief
	Job   message.JobID
	Rules netmsg.Rules
}

// gatewayCommand serves a detached job. It has the published ports as extra files. Its arguments are only for those who list processes.
func gatewayCommand() *cobra.Command {
	return &cobra.Command{Use: gatewayName + " STATE ID", Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error {
		var brief gatewayBrief
		if err := json.NewDecoder(os.Stdin).Decode(&brief); err != nil {
			return err
		}
		c, g := brief.Chip.Open(), &gateway.Gateway{Rules: brief.Rules}
		ctx, stop := watch(cmd.Context(), c, nil)
		defer stop()
		for i := range g.Rules.Published {
			l, err := net.FileListener(os.NewFile(uintptr(firstExtraFile+i), "port"))
			if err != nil {
				return err
			}
			g.Listeners = append(g.Listeners, l.(*net.TCPListener))
		}
		return client.ServeNetwork(ctx, c, brief.Job, g)
	}}
}

// leaveGateway hands a detached job's gateway to a process that outlives this one.
func leaveGateway(c *chip.Chip, id message.JobID, g *gateway.Gateway) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, gatewayName, c.State, fmt.Sprint(id))
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	for _, l := range g.Listeners {
		file, err := l.File()
		if err != nil {
			return err
		}
		defer file.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	process.KeepInheritedFiles()
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	defer stdin.Close()
	if err := cmd.Start(); err != nil {
		return err
	}
	return json.NewEncoder(stdin).Encode(gatewayBrief{c.Brief(), id, g.Rules})
}
