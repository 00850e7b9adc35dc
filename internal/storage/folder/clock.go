package folder

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// A clock turns this machine's times into the chip's, and back. On a chip's only host it leaves them as they are.
type clock struct {
	// offset is how far this machine is taken to be ahead, and least how far it is known to be.
	offset, least int64
	// The timeline moves the atimes and mtimes of files. Its Shift is the offset, or an earlier and lower one that a running job has seen.
	timeline
	// skew is how far Config.Now is ahead of the real clock, which it is only under `rookery fault skew`.
	skew time.Duration
}

// now is Config.Now, which may be slow, by the skew that that last had.
func (s *server) now() time.Time { return time.Now().Add(s.clock.skew) }

// A moment, such as a ctime, tells whether the host or a job has acted first.
func (c clock) momentToChip(t int64) int64 { return shifted(t, -c.offset) }
func (c clock) momentToHost(t int64) int64 { return shifted(t, c.offset) }

// shifted leaves a time alone if the sum would overflow, or if it stands for one that does not fit.
func shifted(t, by int64) int64 {
	if sum := t + by; (sum > t) == (by > 0) && !abi.IsFarthest(t) {
		return sum
	}
	return t
}

// clockSlack is by how much the clocks may differ before times are moved, since users rely on times passing unchanged.
// awaitFileClock makes up for a chip that is ahead by less. One that is behind by less can only cause a needless rebuild.
const clockSlack = int64(200 * time.Millisecond)

// measure takes a reading of the chip's clock that was made between two moments.
// It prefers no offset, and then the one that it had. A new one errs on the high side, so that what a job writes is never
// dated before an earlier edit on the host. awaitFileClock covers the other side.
func (c *clock) measure(date int64, asked, answered time.Time) {
	least, most := asked.UnixNano()-date, answered.UnixNano()-date
	fits := func(offset int64) bool { return least-clockSlack <= offset && offset <= most+clockSlack }
	if c.least = least; fits(0) {
		c.offset = 0
	} else if !fits(c.offset) || c.offset < least { // one that is too low would date a fresh edit in the future
		c.offset = most
	}
}

// setClock compares the clocks by a Date that was asked for at some moment.
func (s *server) setClock(ctx context.Context, m foldermsg.Date, asked time.Time) error {
	now := s.config.Now()
	s.clock.skew = time.Until(now).Round(100 * time.Millisecond)
	if !s.config.DatesChip {
		s.clock.measure(m.Now, asked, now)
	}
	shift := foldermsg.Shift(s.clock.offset)
	if !s.serving || m.KeepShift && shift >= s.clock.Shift {
		return nil
	}
	var latest timeline
	if i := slices.IndexFunc(m.Latest, func(t foldermsg.Timeline) bool { return t.Clock == s.config.Clock }); i >= 0 {
		latest = timeline(m.Latest[i])
	}
	next, common := timeline{Shift: shift}, !s.config.DatesChip && !s.standsIn()
	if common {
		next = latest.then(shift, m.Now)
		next.Clock = s.config.Clock
	}
	if !next.equals(s.clock.timeline) {
		s.doubtAll() // the times that the chip has been told may be wrong now
	} else if !common || latest.Since != 0 && next.equals(latest) {
		return nil
	}
	s.clock.timeline = next
	return s.send(ctx, foldermsg.Shifted{To: foldermsg.Timeline(next)})
}

// noticeSetting goes before a change. None seems to arrive before it was sent, unless a clock has been set since the two were compared.
func (s *server) noticeSetting(ctx context.Context, sentAt int64) error {
	if s.config.DatesChip || sentAt == 0 {
		return nil
	}
	now := s.config.Now()
	if s.clock.mayBePresent(time.Duration(s.clock.toHost(sentAt) - now.UnixNano())) {
		return nil
	}
	return s.setClock(ctx, foldermsg.Date{Now: sentAt, KeepShift: true, Latest: []foldermsg.Timeline{foldermsg.Timeline(s.clock.timeline)}}, now)
}

// mostAhead is how far ahead of this machine's clock a time can be, and still be taken for the chip's present.
// A slow comparison of the clocks adds its doubt, up to mostDoubt.
const mostAhead, mostDoubt = 500 * time.Millisecond, 10 * time.Second

func (c clock) mayBePresent(ahead time.Duration) bool {
	return ahead < mostAhead+min(max(0, time.Duration(int64(c.Shift)-c.least)), mostDoubt)
}

// awaitFileClock returns when Linux dates files after a time. It dates them by a clock that lags by up to a tick.
func awaitFileClock(after int64) {
	for deadline := time.Now().Add(2*mostAhead + mostDoubt); time.Now().Before(deadline); time.Sleep(500 * time.Microsecond) {
		var now unix.Timespec
		err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)
		if err != nil || now.Nano() > after {
			return
		}
	}
}

// isDatedElsewhere is asked of a file that has just been changed. It reports that a file server has dated it, by a wrong clock.
// The host's edits are dated by that clock too, so the job's files must keep those times and not get the chip's, as on Linux.
func (s *server) isDatedElsewhere(now status) bool {
	const coarsest = 3 * time.Second // some keep only whole seconds, or even ones
	return !s.systems.of(now).local && s.now().Sub(time.Unix(0, now.version.Ctime)).Abs() > coarsest
}
