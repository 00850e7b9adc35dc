package controller

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// toldProcesses counts the announcements.
type toldProcesses struct {
	Processes
	told atomic.Int32
}

func (p *toldProcesses) Announce() { p.told.Add(1) }

// An instance may have failed to read the membership, and is then heard by nobody.
func TestInstancesAreToldAgainThoughNothingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processes := new(toldProcesses)
		go (&Controller{processes: processes}).announce(t.Context())
		time.Sleep(time.Minute)
		if processes.told.Load() == 0 {
			t.Error("they are not told")
		}
	})
}
