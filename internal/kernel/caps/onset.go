package caps

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Onsets say when a file first got something to read, and room to write, after the poll before. Each is a node.Moment, or 0 if that is not known.
type Onsets struct{ Readable, Writable int64 }

// An OnsetLog keeps a file's Onsets.
type OnsetLog struct {
	onsets Onsets
	untold uint32
}

// Note records that POLLIN, POLLOUT or both have happened.
func (l *OnsetLog) Note(n *node.Node, events uint32) {
	if events&^l.untold != 0 {
		l.NoteAt(n.Moment(), events)
	}
}

// NoteAt is Note for what has happened unseen.
func (l *OnsetLog) NoteAt(time int64, events uint32) {
	if events&^l.untold&abi.POLLIN != 0 {
		l.onsets.Readable = time
	}
	if events&^l.untold&abi.POLLOUT != 0 {
		l.onsets.Writable = time
	}
	l.untold |= events
}

// Tell is for a poll.
func (l *OnsetLog) Tell() Onsets {
	l.untold = 0
	return l.onsets
}
