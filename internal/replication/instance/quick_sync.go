package instance

import "time"

// To hand a sync to another thread, and to be woken by that, takes as long as a quick disk needs for it. So the loop makes a sync itself
// for as long as those have all been quick. One that is not holds the instance up once, as a pause would.
const quickSync = int64(250 * time.Microsecond)

// syncTimes is about the longest that syncs of logs have lately taken. It is zero until one has been made.
type syncTimes struct{ longest int64 }

func (t *syncTimes) note(took int64) {
	t.longest = max(min(took, 4*quickSync), t.longest*3/4, 1)
}

// syncLogs is replica.Config's SyncLogs.
func (s *server) syncLogs(sync func() error, done func(error)) {
	var took int64
	timed := func() error {
		began := now()
		defer func() { took = now() - began }()
		return sync()
	}
	finish := func(err error) {
		s.syncTimes.note(took)
		done(err)
	}
	if longest := s.syncTimes.longest; longest == 0 || longest > quickSync {
		s.Background(timed, finish)
		return
	}
	s.Flush()
	finish(timed())
}
