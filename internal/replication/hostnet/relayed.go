package hostnet

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"rookery/internal/wait"
)

// A relay that is frozen closes no connection, and its Linux goes on acknowledging. A client would take that for a silent
// instance, and stay with the relay for as long as it is frozen. So it asks the relay itself whenever nothing comes through.

// checkRelayEvery is how often that is.
const checkRelayEvery = time.Second

// relayed is a connection through a relay, whose reads time out if the relay stops answering. It stays open, since the
// relay may wake and would pass a hang-up on as the client's death.
type relayed struct {
	net.Conn
	heard atomic.Bool // since the last check
	stop  context.CancelFunc
}

func (r *relayed) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	r.heard.Store(true)
	return n, err
}

func (r *relayed) Close() error {
	r.stop()
	return r.Conn.Close()
}

// watchRelay returns what is to be used in place of conn.
func (c Chip) watchRelay(conn net.Conn, relay int, patience time.Duration) net.Conn {
	ctx, stop := context.WithCancel(context.Background())
	r := &relayed{Conn: conn, stop: stop}
	go func() {
		for wait.Sleep(ctx, checkRelayEvery) {
			// On a busy line the question may wait behind the data.
			if !r.heard.Swap(false) && !c.answers(ctx, relay, patience) && !r.heard.Load() {
				_ = r.SetReadDeadline(time.Now()) // it fails only if the connection has closed
				return
			}
		}
	}()
	return r
}

// answers reports whether a host takes a direct call in time.
func (c Chip) answers(ctx context.Context, host int, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := c.callVia(ctx, direct, host, request{Clock: true})
	if err == nil {
		conn.Close()
	}
	return err == nil
}
