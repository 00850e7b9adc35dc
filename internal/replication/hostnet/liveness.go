package hostnet

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
)

// Linux resets the connection of a process that dies with bytes unread, and a host cannot tell that from a broken network.
// So a client opens a second connection beside each tunnel, on which it is sent nothing: its liveness connection. A death
// always closes that one in good order. A client that lives on writes a byte before it closes it.

// callAsClient opens an attachment's tunnel and its liveness connection side by side. It waits for both, so that
// no instance knows the client by a tunnel on which its death would not show.
func (c Chip) callAsClient(ctx context.Context, instance int) (net.Conn, error) {
	host, req := c.HostOf(instance), request{Instance: instance, Client: true, Patience: clientPatience, Tunnel: rand.Text()}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var end func()
	begun := make(chan error)
	go func() {
		var err error
		end, err = c.beginLiveness(ctx, host, req)
		begun <- err
	}()
	tunnel, err := c.callHost(ctx, host, req)
	if err != nil {
		if cancel(); <-begun == nil {
			end()
		}
		return nil, err
	}
	if err := <-begun; err != nil {
		tunnel.Close()
		return nil, err
	}
	return &clientTunnel{Conn: tunnel, end: end}, nil
}

// beginLiveness opens the liveness connection for a tunnel's request. end closes it as a living client does.
func (c Chip) beginLiveness(ctx context.Context, host int, req request) (end func(), err error) {
	req.Liveness = true
	conn, err := c.callHost(ctx, host, req)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte{livenessBegins}); err != nil {
		conn.Close()
		return nil, err
	}
	return sync.OnceFunc(func() {
		_, _ = conn.Write([]byte{livenessEnds}) // it fails only if the connection has broken, and then the host draws no conclusion
		conn.Close()
	}), nil
}

// The bytes of a liveness connection. The first tells it from a call that was given up before it was answered.
const (
	livenessBegins = iota
	livenessEnds
)

// A clientTunnel ends its liveness connection when it is closed.
type clientTunnel struct {
	net.Conn
	end func()
}

func (t *clientTunnel) Close() error {
	t.end()
	return t.Conn.Close()
}

// clientTunnels has, by request.Tunnel, the context.CancelFunc that makes a tunnel hang up on its instance.
var clientTunnels sync.Map

// joinNamedClient is joinClient for a tunnel that a liveness connection may end.
func joinNamedClient(ctx context.Context, name string, near, far net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { near.Close() })
	clientTunnels.Store(name, hangUp)
	defer clientTunnels.Delete(name)
	joinClient(ctx, near, far)
}

// serveLiveness ends a tunnel if its client dies.
func serveLiveness(conn io.Reader, tunnel string) {
	said, err := io.ReadAll(io.LimitReader(conn, 2))
	hangUp, open := clientTunnels.Load(tunnel)
	if open && err == nil && len(said) == 1 {
		hangUp.(context.CancelFunc)()
	}
}
