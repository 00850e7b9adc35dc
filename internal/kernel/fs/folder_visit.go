package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A job that visits another's folders brings no server. So its barriers wait for one that is being restarted, but not for a client that has left.

func init() { codec.Register(deserted{}) }

type deserted struct{}

// isDeserted reports whether only a new client can bring the folder back.
func (f *folder) isDeserted() bool { return len(f.servers) == 0 && !f.lingers }

// CheckVisited is CheckFolders for a visitor. The chip is not current if a folder is deserted.
func CheckVisited(t *node.Task, round *node.Round, volumes []Volume) (current bool, _ error) {
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &checkFolder{Folder: v.Number, Mount: v.Mount, Visiting: true})
	}
	return awaitVisit(round)
}

// awaitVisit reports whether no folder was deserted.
func awaitVisit(round *node.Round) (bool, error) {
	if err := round.Wait(); err != nil {
		return false, err
	}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		if _, is := answer.(deserted); is {
			return false, nil
		}
	}
	return true, nil
}

// SyncVisited is SyncFolders, to Visible, for a visitor. Changes to a deserted folder get as far as its journal.
func SyncVisited(t *node.Task, round *node.Round, volumes []Volume) (shown bool, _ error) {
	TellOpenFiles(t.Node)
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: Visible, Visiting: true})
	}
	return awaitVisit(round)
}
