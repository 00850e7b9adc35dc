package chip

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"rookery/internal/control/controller"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// A firewall refuses a connection just as a host that has stopped does, and hosts that have all stopped may have had successors. So a
// refusal alone proves nothing. But a host shows its presence to its own machine, by the name of a socket that takes no connections.
// Linux lists that for all who share its addresses, and for exactly as long as the process has it.

func (c *Chip) presencePrefix() string {
	return fmt.Sprintf("@rookery-host-%.32s-", image.Sum([]byte(c.Instances().Identity)))
}

// A presence is that of one `rookery host`.
type presence struct{ socket *os.File }

// show does nothing if it has been shown, or the chip is yet to be founded.
func (p *presence) show(c *Chip, process string) error {
	if p.socket != nil || c.Founders == nil {
		return nil
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	p.socket = os.NewFile(uintptr(fd), "presence")
	name := fmt.Sprintf("%s%d-%.16s", c.presencePrefix(), c.Here, image.Sum([]byte(process)))
	return os.NewSyscallError("bind", unix.Bind(fd, &unix.SockaddrUnix{Name: name}))
}

func (p *presence) end() { p.socket.Close() }

// presentHosts lists the chip's hosts that run on this machine. Some may be unknown to c.
func (c *Chip) presentHosts() (hosts []int, _ error) {
	sockets, err := os.ReadFile("/proc/net/unix")
	for _, rest := range strings.Split(string(sockets), c.presencePrefix())[1:] {
		var host int
		if _, err := fmt.Sscanf(rest, "%d-", &host); err == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts, err
}

// isAllHere reports whether every member is on this machine. One that has given a heartbeat and is not present is behind a tunnel.
func (c *Chip) isAllHere(heartbeats []*controller.Heartbeat) bool {
	present, err := c.presentHosts()
	return err == nil && !slices.ContainsFunc(c.Layout().Members(), func(host int) bool {
		answered := host < len(heartbeats) && heartbeats[host] != nil
		return !slices.Contains(present, host) && (answered || !isOwnAddress(c.AddressOf(host)))
	})
}

func isOwnAddress(address string) bool {
	name, _, _ := net.SplitHostPort(address)
	socket, err := net.ListenPacket("udp", net.JoinHostPort(name, "0"))
	return err == nil && socket.Close() == nil
}

// An address of this machine may be that of a tunnel, which refuses connections once it has closed. So a host notes who has answered from afar.

func (c *Chip) afarFile(host int) string { return c.Path(fmt.Sprint("processes/afar-", host)) }

// afar lists the hosts that have last answered at an address of this machine without being present.
func (c *Chip) afar() []int {
	return slices.DeleteFunc(c.Layout().Members(), func(host int) bool { return !hostfile.Exists(c.afarFile(host)) })
}

// keepAfarNoted asks each member until it has answered, and then seldom, since its machine may be replaced.
func (c *Chip) keepAfarNoted(ctx context.Context) {
	const seldom = time.Minute
	noted := map[int]time.Time{}
	for ok := true; ok; ok = wait.Sleep(ctx, controller.HeartbeatEvery) {
		for _, host := range c.Layout().Members() {
			if host != c.Here && time.Since(noted[host]) > seldom && c.noteIfAfar(ctx, host) {
				noted[host] = time.Now()
			}
		}
	}
}

func (c *Chip) noteIfAfar(ctx context.Context, host int) (noted bool) {
	isPresent := func() bool {
		present, _ := c.presentHosts() // then `down` is sure of none
		return slices.Contains(present, host)
	}
	address := c.AddressOf(host)
	switch {
	case !isOwnAddress(address):
		return true
	case c.whoAnswers(ctx, address) != c.HostName(host):
		return false
	case isPresent():
		return hostfile.Remove(c.afarFile(host)) == nil
	}
	return c.whoAnswers(ctx, address) == c.HostName(host) && !isPresent() && hostfile.Touch(c.afarFile(host)) == nil // it may just have ended
}

// checkStopped fails unless no host runs but those that have obeyed `down`, and been started again. Some members may have refused its
// connection. A host that is no member is taken to have gone, unless it is seen to run.
func (c *Chip) checkStopped(ctx context.Context, refusing, obeyed []int, allHere bool) error {
	if len(obeyed) == c.Membership().Hosts() {
		return nil
	}
	const successors = "use the state of a host that runs"
	if len(refusing) > 0 && !allHere {
		var names []string
		for _, host := range refusing {
			names = append(names, c.HostName(host))
		}
		return fmt.Errorf("the hosts that answer have stopped, but the connection is refused by %s: either those had stopped before, or a firewall hides them, "+
			"and they must be stopped there; if others may have taken their places, %s", strings.Join(names, ", "), successors)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second) // one that is being killed may lose its port first
	defer cancel()
	var left []int
	var err error
	_ = wait.Until(ctx, func() bool {
		left, err = c.presentHosts()
		left = slices.DeleteFunc(left, func(host int) bool { return slices.Contains(obeyed, host) })
		return len(left) == 0
	})
	switch {
	case len(left) == 0 && len(refusing) == 0:
		return nil
	case len(left) == 0:
		return err
	case left[0] < c.Membership().Hosts():
		return c.errBehindFirewall(left[0])
	}
	return fmt.Errorf("the chip still runs, on hosts that have joined since the one in %s last ran: %s", c.State, successors)
}

func (c *Chip) errBehindFirewall(host int) error {
	return fmt.Errorf("host %s still runs, but takes no new connection, as behind a firewall: stop it there", c.HostName(host))
}
