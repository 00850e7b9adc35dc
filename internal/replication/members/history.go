package members

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
)

// A chip that is put back whole to a backup decides the same places again. A host of the history that was given up then has decrees which
// no member has voted for, and which were safe only for other disks. So when all members have started again, which is how a restore looks to
// them, they decree a Mark (controller/history.go). No earlier list can extend theirs after that. spec/histories is the model.
//
// Invariant: a membership grows only by a list that begins with all of its own decrees.

// ErrOtherHistory says that two lists of decrees have parted ways.
var ErrOtherHistory = errors.New("it is of another history of the chip, which has been put back to a backup")

// A History stands for a list of decrees, with a few bytes for each.
type History []byte

func (h History) with(d Decree) History {
	text, _ := json.Marshal(d) // it has only numbers and text
	sum := sha256.Sum256(text)
	return append(h, sum[:8]...)
}

// Agrees reports whether one of the two begins with the other.
func (h History) Agrees(other History) bool {
	return bytes.HasPrefix(h, other) || bytes.HasPrefix(other, h)
}

// History is that of all its decrees.
func (r *Membership) History() History { return slices.Clip(r.history) }

// Agree reports whether one of two lists begins with the other.
func Agree(a, b []Decree) bool {
	common := min(len(a), len(b))
	return slices.Equal(a[:common], b[:common])
}

// IsMarkedBy reports whether a process has had its Mark decreed.
func (r *Membership) IsMarkedBy(process string) bool {
	return process != "" && slices.ContainsFunc(r.decrees, func(d Decree) bool { return d.Mark == process })
}

// IsCoveredBy reports whether a list of another history has made all of r's changes and wishes, and those first.
// To take it in r's place is then no more than to catch up.
func (r *Membership) IsCoveredBy(decrees []Decree) bool {
	own, other := effects(r.decrees), effects(decrees)
	return len(own) <= len(other) && Agree(own, other)
}

func effects(decrees []Decree) (list []Decree) {
	for _, d := range decrees {
		if d.Mark == "" {
			list = append(list, Decree{Change: d.Change, Wish: d.Wish})
		}
	}
	return list
}
