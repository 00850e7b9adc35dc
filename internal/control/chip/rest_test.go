package chip

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"rookery/internal/replication/replica"
)

func TestKernelsDoNotRestLongForACallerThatIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		go func() {
			if instance, err := meet(t.Context(), "instance", theirs); err != nil {
				t.Error(err)
			} else if _, err := askAll([]party{instance}, censusMessage{Step: rest}); err != nil {
				t.Error(err)
			}
		}()
		began := time.Now()
		new(Chip).takePartAsInstance(t.Context(), ours, func(do func(*replica.Node)) { do(new(replica.Node)) }, nil, nil)
		if rested := time.Since(began); rested != longestRest {
			t.Errorf("they rest for %v", rested)
		}
	})
}
