package main

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/observe/web"
)

func init() { commands = append(commands, webCommand) }

const tokenVariable = "ROOKERY_TOKEN"

func webCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "web --state DIR",
		Short: "Serve a live page of a chip, and its /metrics for Prometheus",
		Long: `Serve a live page of a chip, and its /metrics for Prometheus, until interrupted. It listens only on the
loopback address, and prints the page's address with a fresh token. Set $` + tokenVariable + ` to choose the token.

It also serves Go's profiles of each instance, as /debug/pprof/profile, goroutine, heap and allocs.`,
		Example: `  ROOKERY_TOKEN=secret rookery web --state chip --port 7000 &
  go tool pprof 'http://127.0.0.1:7000/debug/pprof/profile?instance=3&seconds=10&token=secret'`,
		Args: cobra.NoArgs,
	}
	state, port := addStateFlag(cmd), cmd.Flags().Int("port", 0, "listen on this `PORT`, and not on any free one")
	cmd.RunE = func(*cobra.Command, []string) error {
		c, err := state.open()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(*port))
		if err != nil {
			return fmt.Errorf("%w: choose another --port, or none", err)
		}
		page := web.New(c)
		if token := os.Getenv(tokenVariable); token != "" {
			page.Token = token
		}
		fmt.Printf("http://%s/?token=%s\n", listener.Addr(), url.QueryEscape(page.Token))
		server, failed := &http.Server{Handler: page, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 10 * time.Second}, make(chan error, 2)
		go func() { failed <- server.Serve(listener) }()
		go func() {
			if err := c.FollowHosts(cmd.Context()); err != nil {
				failed <- err
			}
		}()
		return <-failed
	}
	return cmd
}
