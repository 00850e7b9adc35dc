package chip

import (
	"strings"
	"testing"

	"rookery/internal/replication/instance"
)

func TestAHoldupNamesWhatADiskLacks(t *testing.T) {
	const lack = "a chunk is missing or damaged"
	s := Status{
		Kernels:   []KernelStatus{{Instance: -1, State: Leaderless}},
		Instances: []InstanceStatus{{State: instance.Up}, {ID: 1, State: instance.CatchingUp, Reason: lack}},
	}
	if cause := s.Holdup(nil).Cause; !strings.Contains(cause, lack) || strings.Contains(cause, "network") {
		t.Errorf("the cause is %q", cause)
	}
}
