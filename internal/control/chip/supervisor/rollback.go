package supervisor

import (
	"errors"
	"log"
	"runtime/debug"
	"slices"
	"time"

	"rookery/internal/replication/instance"
)

// rollbacks is what a supervisor remembers of instance.RollBack, which it calls whenever it is about to start a chip that has no instance running.
type rollbacks struct {
	// isWarm says that it has seen instances run, and no rollback fail since.
	isWarm bool
	// failingSince is zero unless the last try has failed.
	failingSince, notBefore time.Time
}

// rollbackEvery is how often one that has failed is tried again. It is less than troubleLasts.
const rollbackEvery = 2 * time.Second

// mayStart reports whether instances may be started. If the host may have lost power, it rolls the chip back first.
func (s *supervisor) mayStart() bool {
	r := &s.rollbacks
	runs := func(id int) bool { return s.wards[id].first || s.wards[id].pid != 0 || s.chip.Process(id).PID() != 0 }
	if slices.ContainsFunc(s.local, runs) {
		r.isWarm = true
		return true
	}
	if time.Now().Before(r.notBefore) {
		return false
	}
	began := time.Now()
	if r.failingSince.IsZero() {
		r.failingSince = began
	}
	usual := debug.SetGCPercent(20) // it holds every log, and reading them makes much garbage
	err := instance.RollBack(s.chip.Instances(), began.Sub(r.failingSince), r.isWarm)
	debug.SetGCPercent(usual)
	go debug.FreeOSMemory()
	if err == nil {
		*r = rollbacks{isWarm: true}
		return true
	}
	log.Print(err)
	r.isWarm = false
	if r.notBefore = time.Now().Add(rollbackEvery); !errors.Is(err, instance.ErrUnread) {
		s.chip.reportTrouble(err.Error())
	}
	return false
}
