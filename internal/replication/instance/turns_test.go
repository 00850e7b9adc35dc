package instance

import (
	"context"
	"net"
	"testing"
	"time"

	"rookery/internal/replication/cores"
	"rookery/internal/replication/hostnet"
)

// Three instances compute on one core. Each has its turns, also after one has died in the middle of its own.
func TestTurnsGoRound(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go ServeTurns(ctx, chip, 1)
	type word struct {
		to   int
		what cores.Word
	}
	words, conns := make(chan word, 1000), make([]net.Conn, 3)
	for id := range conns {
		for conns[id] == nil && ctx.Err() == nil {
			conns[id], _ = chip.Connect(ctx, hostnet.TheArbiter, hostnet.RoleUnknown)
		}
		defer conns[id].Close()
		asking := cores.ClaimFor(0).Bytes()
		conns[id].Write(asking[:])
		go func() {
			for b := make([]byte, 1); ; words <- (word{id, cores.Word(b[0])}) {
				if _, err := conns[id].Read(b); err != nil {
					return
				}
				if cores.Word(b[0]) > cores.OnCore { // on a host with one core, the one turn is bound to it
					b[0] = byte(cores.MayGo)
				}
			}
		}()
	}
	awaitTurns := func(ids ...int) {
		for _, id := range ids {
			for _, want := range []cores.Word{cores.MustWait, cores.MayGo} {
				for got := (word{}); got != (word{id, want}); {
					select {
					case got = <-words:
					case <-ctx.Done():
						t.Fatalf("instance %d is never told %q", id, want)
					}
				}
			}
		}
	}
	awaitTurns(0, 1, 2)
	conns[2].Close()
	awaitTurns(0, 1)
}
