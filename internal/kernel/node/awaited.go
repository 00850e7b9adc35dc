package node

// Awaited says what a task waits for. A job that must run alike each time lets its other threads run only while one waits
// for what they might bring about: see proc/director.go. And a job that has ended waits without limit for a process that awaits work:
// see job/linger.go. So a step that may wait for a guest, or for a guest's deadline, must say so.
type Awaited uint8

// If a step names several, the last of these counts.
const (
	// AwaitsWork is for a step that has said nothing: the chip will end the wait by itself.
	AwaitsWork Awaited = iota
	// AwaitsEvent is for a wait that only a guest or a deadline ends.
	AwaitsEvent
	// AwaitsInput is for the job's stdin, and AwaitsClient for anything else that its client brings.
	AwaitsInput
	AwaitsClient
)

// Awaits notes that of the present step.
func (t *Task) Awaits(what Awaited) { t.awaited = max(t.awaited, what) }

// Awaiting is what its last step has noted. For a task that is Asking, only a Probe can tell.
func (t *Task) Awaiting() Awaited {
	if t.woken || t.fetching != nil {
		return AwaitsWork
	}
	return t.awaited
}

// with joins what two tasks wait for.
func (a Awaited) with(other Awaited) Awaited {
	if min(a, other) == AwaitsWork {
		return AwaitsWork
	}
	return max(a, other)
}
