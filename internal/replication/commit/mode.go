package commit

// Mode says what waits for a sync. An entry is committed when a quorum of seats has saved it.
type Mode uint8

const (
	// Unsynced saves an entry by writing it. A log that was in use when its host lost power counts as a bad disk.
	Unsynced Mode = iota
	// SyncBeforeMail saves an entry by syncing it, so hosts may lose power apart.
	SyncBeforeMail
	// SyncBeforeOutput saves an entry by writing it, and syncs before anything leaves the chip. After a loss of power the logs are
	// rolled back to a state that holds all that was shown. It is for a chip on one host.
	SyncBeforeOutput
)

// SavesBySync reports whether a seat must sync an entry before it counts towards a quorum.
func (m Mode) SavesBySync() bool { return m == SyncBeforeMail }

// Flushes reports whether a committed entry is stable only after a flush. Otherwise it is at once (G4).
func (m Mode) Flushes() bool { return m == SyncBeforeOutput }

// Durable reports whether what has left the chip outlives a loss of power.
func (m Mode) Durable() bool { return m != Unsynced }
