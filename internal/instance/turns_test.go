package instance

import (
	"context"
	"net"
	"testing"
	"time"
)

// Three instances compute on one core. Each has its turns, also after one has died in the middle of its own.
func TestTurnsGoRound(t *testing.T) {
	chip := Chip{State: t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go ServeTurns(ctx, chip, 1)
	type word struct {
		to   int
		what byte
	}
	words, conns := make(chan word, 1000), make([]net.Conn, 3)
	for id := range conns {
		for conns[id] == nil && ctx.Err() == nil {
			conns[id], _ = chip.connect(ctx, theArbiter, roleUnknown)
		}
		defer conns[id].Close()
		conns[id].Write([]byte{wantsCore})
		go func() {
			for b := make([]byte, 1); ; words <- (word{id, b[0]}) {
				if _, err := conns[id].Read(b); err != nil {
					return
				}
			}
		}()
	}
	awaitTurns := func(ids ...int) {
		for _, id := range ids {
			for _, want := range []byte{mustWait, mayGo} {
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
