package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

// names are those of one Names object. They are in two directories, which have different homes.
var names = [...]string{"a/x", "a/y", "b/x", "b/y"}

// state is a word, in [0]; or a log's count and sum; or a pipe's records, or the target or mode of each
// name, with 0 where there is none. After those comes the file that each member of a team is linking.
type state [len(names) + 2*teamSize]uint64

// find is the first half of a Link.
const find Op = "find"

// noFile is what a find finds where there is no name. No file has this mode.
const noFile = math.MaxUint64

// outOfPlace is what the model answers where a call cannot be in the order. No call fails with it.
const outOfPlace = ^syscall.Errno(0)

// finding returns what the client of a link has found, and when the link that found it began.
func (s *state) finding(c *Call) (file, began *uint64) {
	at := len(names) + 2*int(c.In)
	return &s[at], &s[at+1]
}

// step is the sequential specification of every object: what a call does to it, and what it answers.
func (s state) step(c *Call) (next state, out uint64, err syscall.Errno) {
	switch c.Op {
	case Load, Read, Inspect, Count:
		out = s[0]
	case Store, Write:
		s[0] = c.In
	case Add:
		out, s[0] = s[0], s[0]+c.In
	case Append:
		s[0], s[1] = s[0]+1, s[1]+c.In
	case Sum:
		out = s[1]
	case Put:
		if free := slices.Index(s[:], 0); free >= 0 { // pipeRound never has more under way
			s[free] = c.In
		}
	case Take:
		if s[0] == 0 {
			return s, 0, syscall.EAGAIN
		}
		out, s = s[0], state{s[1], s[2], s[3]}
	case List:
		out = min(s[c.From], 1) << c.From
	case Symlink, Create:
		if s[c.From] != 0 {
			return s, 0, syscall.EEXIST
		}
		s[c.From] = c.In
	case find:
		found, began := s.finding(c)
		*found, *began = cmp.Or(s[c.From], noFile), uint64(c.Start)
	case Link:
		found, began := s.finding(c)
		own := *found != 0 && *began == uint64(c.Start)
		switch {
		case c.Err == syscall.ENOENT && own && !slices.Contains(s[:len(names)], *found):
			*found, *began, err = 0, 0, syscall.ENOENT
		case s[c.To] != 0:
			err = syscall.EEXIST
		case !own || !slices.Contains(s[:len(names)], *found):
			err = outOfPlace
		default:
			s[c.To], *found, *began = *found, 0, 0
		}
	default:
		target := s[c.From]
		switch {
		case target == 0:
			err = syscall.ENOENT
		case c.Op == Readlink || c.Op == Stat:
			out = target
		case c.Op == Unlink:
			s[c.From] = 0
		case c.Op == Rename && s[c.To] != target: // between two names of one file it does nothing
			s[c.From] = 0
			s[c.To] = target
		}
	}
	return s, out, err
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, call, _ any) (bool, any) {
		c := call.(*Call)
		next, out, err := before.(state).step(c)
		return !c.answered() || out == c.Out && err == c.Err, next
	},
}

// parts returns what of a call belongs in its object's order. A use that was refused has nothing there: it
// must have had no effect, and verifyRights judges the refusal. As on Linux, a listing need not be of one moment, so
// it has a part for each name; and a link finds its file and then names it, and fails if the file has lost its last name meanwhile.
func parts(c *Call) (parts []*Call) {
	switch c.Op {
	case List:
		for i := range uint8(listed) {
			part := *c
			part.From, part.Out = i, c.Out&(1<<i)
			parts = append(parts, &part)
		}
	case Link:
		if c.Err == 0 || c.Err == syscall.ENOENT {
			first := *c
			first.Op, first.Err = find, 0
			parts = append(parts, &first)
		}
		parts = append(parts, c)
	case Load, Store, Add, Read, Write, Inspect, Append, Count, Sum, Put, Take, Symlink, Readlink, Unlink, Rename, Create, Stat:
		if c.Err == 0 || !c.Object.Kind.canBeWithdrawn() {
			parts = append(parts, c)
		}
	}
	return parts
}

// verifyOrder checks that an object's calls are linearizable. One with no answer ends at infinity, so
// it can be put last, where it is as good as never made.
func verifyOrder(o Object, calls []*Call, search time.Duration) []Violation {
	var operations []porcupine.Operation
	for _, c := range calls {
		for _, part := range parts(c) {
			operations = append(operations, porcupine.Operation{Input: part, Metadata: c, Call: int64(c.Start), Return: int64(c.End)})
		}
	}
	switch porcupine.CheckOperationsTimeout(model, operations, search) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		what := fmt.Sprintf("%v: no order of its calls explains their answers", o)
		return []Violation{{Saved, what, firstUnexplained(operations, search), calls}}
	}
	return []Violation{{Saved, fmt.Sprintf("%v: undecided after a search of %v, which is no pass", o, search), nil, calls}}
}

// firstUnexplained returns, of the calls that the longest legal order leaves out, the first to end.
func firstUnexplained(operations []porcupine.Operation, search time.Duration) (first *Call) {
	_, info := porcupine.CheckOperationsVerbose(model, operations, search)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	explained := make([]bool, len(operations))
	for _, i := range longest {
		explained[i] = true
	}
	for i, operation := range operations {
		if c := operation.Metadata.(*Call); !explained[i] && (first == nil || c.End < first.End) {
			first = c
		}
	}
	return first
}
