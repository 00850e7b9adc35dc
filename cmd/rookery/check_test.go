package main

import (
	"testing"

	"rookery/internal/harness/check"
)

func TestViolationBeforeAnyCallFailsTheCheck(t *testing.T) {
	report := check.Report{Violations: []string{"the job of the first witness ended"}}
	if err := conclude(report, nil, false); err != exitStatus(1) {
		t.Errorf("the check ends with %v, want exit status 1", err)
	}
}
