package hostnet

import (
	"context"
	"net"
	"time"
)

// dialTCP dials again from other ports while it has no answer. TCP itself repeats a dial only from the same port, which is
// of no use where the callee or a firewall still has a dead connection from that one, or where it is routed over a dead path.
func dialTCP(ctx context.Context, address string, patience time.Duration) (net.Conn, error) {
	const ports, gap = 6, 400 * time.Millisecond
	dialer := net.Dialer{Control: giveUpAfter(patience)}
	dial := func(ctx context.Context, _ int) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) }
	conn, _, err := firstToConnect(ctx, ports, gap, dial, func(error) bool { return true })
	return conn, err
}

const noneAnswered = -1

// firstToConnect makes up to n tries, each a gap after the one before, or when that has failed. It returns the first that works or
// whose error is final, with its number, and closes the others. If all fail otherwise, it returns noneAnswered and the first one's error.
func firstToConnect(ctx context.Context, n int, gap time.Duration, try func(context.Context, int) (net.Conn, error), isFinal func(error) bool) (net.Conn, int, error) {
	type result struct {
		conn net.Conn
		i    int
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	results, errs := make(chan result), make([]error, n)
	over := make(chan struct{})
	defer cancel()
	defer close(over)
	for begun, failed := 0, 0; failed < n; {
		var next <-chan time.Time
		if i := begun; i < n {
			begun, next = begun+1, time.After(gap)
			go func() {
				conn, err := try(ctx, i)
				select {
				case results <- result{conn, i, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, r.i, nil
			} else if isFinal(r.err) {
				return nil, r.i, r.err
			}
			errs[r.i], failed = r.err, failed+1
		}
	}
	return nil, noneAnswered, errs[0]
}
