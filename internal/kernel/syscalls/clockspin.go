package syscalls

// The clock learns the time only from the log, so a thread that reads it over and over would see it stand for a whole
// window and then jump. Such a thread is spinning. Now and then it therefore gives up the rest of the window.

const (
	// Readings are in a row if no more than clockSpinTicks, and no call that does anything, come between them.
	clockSpinTicks    = 1000
	clockSpinReadings = 256
)

var clockSpinBegan = stateOf[int64]()

// awaitFreshTime goes before a reading of the kernel's clocks. It may return ErrWait.
func (c *Call) awaitFreshTime() error {
	t, now := c.Thread, c.Node.Now()
	spin := &t.Plans.ClockSpin
	if spin.Readings == clockSpinReadings {
		spin.Readings = 0
		t.ChargeNap(now - *clockSpinBegan(c))
		return nil
	}
	work := t.Plans.FileCalls + t.Process.Account.Counters.StateChanges
	if t.Ticks-spin.Ticks > clockSpinTicks || work != spin.Work {
		spin.Readings = 0
	}
	spin.Readings, spin.Ticks, spin.Work = spin.Readings+1, t.Ticks, work
	if spin.Readings < clockSpinReadings {
		return nil
	}
	*clockSpinBegan(c) = now
	return c.Task.WakeAt(now + 1)
}
