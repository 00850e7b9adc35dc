package instance_test

import (
	"net"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

func TestAStrangerAtALostHostsAddressEndsNoClient(t *testing.T) {
	c, stops := startHosts(t, 3, 3)
	c.awaitWhole()
	stops[0]()
	c.kill(0)
	listener, err := net.Listen("tcp", c.Hosts[0])
	c.must(err)
	stranger := c.onHost(0)
	stranger.Key, stranger.State = hostnet.NewKey(), t.TempDir()
	go instance.ServeHost(c.ctx, emptyRPCServer{stranger}, listener)
	_, err = call(c.ctx, c.attach(0, instance.AnyInstance), toy.Job{Hops: 100})
	c.must(err)
}

func TestCallersWithoutTheKeyMakeWay(t *testing.T) {
	c, _ := startHosts(t, 3, 3)
	c.awaitWhole()
	closed := make(chan time.Duration, hostnet.MostInLobby+1)
	for range cap(closed) {
		began := time.Now()
		conn, err := net.Dial("tcp", c.Hosts[0])
		c.must(err)
		defer conn.Close()
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			closed <- time.Since(began)
		}()
	}
	if lasted := <-closed; lasted >= hostnet.CallTime {
		t.Error("every caller was kept for as long as a handshake may take")
	}
	_, err := call(c.ctx, c.attach(0, 0), toy.Job{Hops: 100})
	c.must(err)
}
