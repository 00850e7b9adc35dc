package instance

import (
	"encoding/json"
	"log"
	"net"
	"os"
	"sync"

	"rookery/internal/replication/replica"
)

// BreakpointVariable, in the environment, names a Unix socket. An instance then writes each replica.Step
// there as JSON, and stands still until it gets one byte back. It is for tests that place a fault exactly.
// Set it only there: every step then waits for the listener, at a cost that was not measured, and unset it costs a test for nil.
// See journal/faults-on-real-processes.md.
const BreakpointVariable = "ROOKERY_BREAKPOINTS"

// breakpoint returns nil unless somebody listens.
func breakpoint() replica.Breakpoint {
	path := os.Getenv(BreakpointVariable)
	if path == "" {
		return nil
	}
	conn, err := net.Dial("unix", path)
	if err != nil {
		log.Printf("stopping at no breakpoint: %v", err)
		return nil
	}
	var mu sync.Mutex
	return func(step replica.Step) {
		mu.Lock()
		defer mu.Unlock()
		if json.NewEncoder(conn).Encode(step) == nil {
			_, _ = conn.Read(make([]byte, 1)) // a listener that has gone holds nothing up
		}
	}
}
