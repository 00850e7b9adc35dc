package instance

import "time"

// To hand a sync to another thread, and to be woken by that, takes as long as a quick disk needs for it. So the loop makes a sync itself
// for as long as those have all been quick. One that is not holds the instance up once, as a pause would.
//
// Between hosts nearly all that a keeper sends waits for its sync anyway, and syncs that overlap are more and smaller. That pays only from
// slowSync on: see journal/syncs-beside-the-loop.md.
const quickSync, slowSync = int64(250 * time.Microsecond), int64(time.Millisecond)

// syncTimes is about the longest that syncs of logs have lately taken. It is zero until one has been made.
type syncTimes struct{ longest int64 }

func (t *syncTimes) note(took, quick int64) {
	t.longest = max(min(took, 4*quick), t.longest*3/4, 1)
}

// syncLogs is replica.Config's SyncLogs.
func (s *server) syncLogs(sync func() error, done func(error)) {
	took, quick := int64(0), quickSync
	if s.cfg.Chip.Mode().SavesBySync() {
		quick = slowSync
	}
	timed := func() error {
		began := now()
		defer func() { took = now() - began }()
		return sync()
	}
	finish := func(err error) {
		s.syncTimes.note(took, quick)
		done(err)
	}
	if longest := s.syncTimes.longest; longest == 0 || longest > quick {
		s.Background(timed, finish)
		return
	}
	s.Flush()
	finish(timed())
}
