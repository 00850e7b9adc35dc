package instance_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

// startHosts starts a chip whose hosts have a folder and a port each. The test is outside them all.
func startHosts(t testing.TB, kernels, hosts int) (c *testChip, stops []func()) {
	c = newChip(t, kernels, hostnet.Crash)
	return c, c.serveHosts(hosts)
}

func (c *testChip) serveHosts(hosts int) (stops []func()) {
	c.Key, c.Build, c.Here = hostnet.NewKey(), "this", hostnet.Outside
	listeners := make([]net.Listener, hosts)
	for host := range hosts {
		var err error
		// At an address of its own, no other program takes the port while the host is down.
		listeners[host], err = net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.IntN(250), rand.IntN(250)))
		c.must(errors.Join(err, os.Mkdir(filepath.Join(c.State, strconv.Itoa(host)), 0o700)))
		c.Hosts = append(c.Hosts, listeners[host].Addr().String())
	}
	for host, listener := range listeners {
		stops = append(stops, c.serveHost(host, listener))
	}
	for id := range c.Size() {
		c.spawn(id, true)
	}
	return stops
}

type emptyRPCServer struct{ chip hostnet.Chip }

func (o emptyRPCServer) Chip() hostnet.Chip             { return o.chip }
func (emptyRPCServer) Answer(context.Context, net.Conn) {}

func (c *testChip) serveHost(host int, listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { _ = instance.ServeHost(ctx, emptyRPCServer{c.onHost(host)}, listener) })
	stop = func() { // the port is free when it returns, and nothing more is written in the host's folder
		cancel()
		serving.Wait()
		listener.Close()
	}
	c.t.Cleanup(stop)
	return stop
}

func TestHostIsLostAndReplaced(t *testing.T) {
	c, stops := startHosts(t, 9, 3)
	stop := c.load(4, busyJob)
	c.awaitWhole()

	stops[1]()
	for id := 1; id < c.Size(); id += 3 {
		c.kill(id)
		c.must(os.RemoveAll(c.onHost(1).Dir(id)))
	}
	_, err := call(c.ctx, c.attach(1, instance.AnyInstance), toy.Job{Hops: 100})
	c.must(err)
	listener, err := net.Listen("tcp", c.Hosts[1])
	c.must(err)
	c.serveHost(1, listener)
	for id := 1; id < c.Size(); id += 3 {
		c.restart(id)
	}
	c.awaitWhole()

	c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{Cuts: [][]int{{0, 3, 6, 9}}}))
	c.await(1, func(s instance.Status) bool { return s.State == instance.Up })
	_, err = call(c.ctx, c.attach(0, instance.AnyInstance), toy.Job{Hops: 100})
	c.must(errors.Join(err, hostnet.SetFaults(c.Chip, hostnet.Faults{})))
	stop()
}

func TestStrangersAreRefused(t *testing.T) {
	c, _ := startHosts(t, 3, 3)
	c.awaitWhole()
	otherKey, otherBuild := c.Chip, c.Chip
	otherKey.Key, otherBuild.Build = hostnet.NewKey(), "that"
	for want, chip := range map[string]hostnet.Chip{"different keys": otherKey, "one binary": otherBuild} {
		if _, err := instance.Attach(c.ctx, chip, 0, 0); !errors.Is(err, hostnet.ErrRefused) || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted a refusal that says %q, and got %v", want, err)
		}
	}
	// A caller that does not care who the host is must still show the key.
	credulous, err := hostnet.TLSConfig(otherKey.Key)
	c.must(err)
	credulous = credulous.Clone()
	credulous.VerifyConnection = nil
	for _, config := range []*tls.Config{{InsecureSkipVerify: true}, credulous} {
		conn, err := tls.Dial("tcp", c.Hosts[0], config)
		c.must(err)
		c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("a stranger gets %v", err)
		}
		conn.Close()
	}
}
