package instance

import (
	"context"
	"net"
	"os"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
)

// OnNode calls a function between two steps of an instance's Node, and returns when that has.
type OnNode func(func(*replica.Node))

// CallForCensus connects to an instance's Config.Census, which must be the first to write.
func CallForCensus(ctx context.Context, chip hostnet.Chip, id int) (net.Conn, error) {
	return chip.Dial(ctx, id, hostnet.RoleCensus)
}

func (s *server) census(caller *os.File) []byte {
	defer caller.Close() // so that no frame follows
	if s.cfg.Census != nil {
		s.cfg.Census(caller, func(f func(*replica.Node)) {
			done := make(chan struct{})
			s.onLoop(func() {
				f(s.node)
				close(done)
			})
			<-done
		})
	}
	return nil
}
