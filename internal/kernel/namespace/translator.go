package namespace

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(translate{}) }

// A Translator turns a PID namespace's numbers into the chip's pids, and back, for one call. It remembers each answer, so
// every step may ask again. Its methods may return ErrWait, and then change nothing.
//
// They change nothing either for the first namespace, whose ID is 0. They leave a 0 as it is, and keep the sign that stands for a group.
type Translator struct{ asked []*translation }

type translation struct {
	question translate
	ask      node.Ask
}

type direction uint8

const (
	toPID direction = iota
	toLastPID
	toNumber
	toNumberInUse
)

// Take replaces numbers by pids, or by Nobody.
func (tr *Translator) Take(t *node.Task, in ID, ids ...*int32) error {
	return tr.replace(t, in, toPID, ids)
}

// TakeLast is Take for a wait. A tracer may have a report of a thread that has given its number back.
func (tr *Translator) TakeLast(t *node.Task, in ID, ids ...*int32) error {
	return tr.replace(t, in, toLastPID, ids)
}

// Show replaces pids by numbers, or by 0 if they are outside the namespace.
func (tr *Translator) Show(t *node.Task, in ID, ids ...*int32) error {
	return tr.replace(t, in, toNumber, ids)
}

// ShowList returns the numbers of some pids, with 0 for those that are outside the namespace or have ended.
func (tr *Translator) ShowList(t *node.Task, in ID, pids []int32) ([]int32, error) {
	if in == 0 || len(pids) == 0 {
		return pids, nil
	}
	return tr.do(t, translate{in, toNumberInUse, pids})
}

func (tr *Translator) replace(t *node.Task, in ID, to direction, ids []*int32) error {
	if in == 0 {
		return nil
	}
	question := translate{ID: in, To: to}
	for _, id := range ids {
		question.IDs = append(question.IDs, *id)
	}
	if !slices.ContainsFunc(question.IDs, func(id int32) bool { return id != 0 }) {
		return nil
	}
	answer, err := tr.do(t, question)
	for i := range answer {
		*ids[i] = answer[i]
	}
	return err
}

func (tr *Translator) do(t *node.Task, q translate) ([]int32, error) {
	const mostRemembered = 128 // a call that waits long may meet any number of pids, and no step meets so many
	if err := tr.Wait(); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(tr.asked, func(a *translation) bool {
		return a.question.ID == q.ID && a.question.To == q.To && slices.Equal(a.question.IDs, q.IDs)
	})
	if i < 0 {
		tr.asked = append(tr.asked[max(0, len(tr.asked)-mostRemembered):], &translation{question: q})
		i = len(tr.asked) - 1
	}
	return node.Do[[]int32](t, &tr.asked[i].ask, Home(q.ID), q)
}

// Wait returns ErrWait while a question is out. Whoever might not come back to that must wait for it first.
func (tr *Translator) Wait() error {
	if len(tr.asked) > 0 && tr.asked[len(tr.asked)-1].ask.Pending() {
		return node.ErrWait
	}
	return nil
}

type translate struct {
	ID  ID
	To  direction
	IDs []int32
}

func (q translate) Serve(t *node.Task) (any, error) {
	table, answer := tableOf(t.Node, q.ID), make([]int32, len(q.IDs))
	for i, id := range q.IDs {
		sign := int32(cmp.Compare(id, 0))
		switch id *= sign; {
		case id <= 0: // the least of all has no negative, and names nothing anywhere
			answer[i] = id
		case q.To == toPID || q.To == toLastPID:
			answer[i] = sign * table.pidOf(id, q.To == toPID)
		default:
			answer[i] = sign * table.numberOf(t.Node, id, q.To == toNumberInUse)
		}
	}
	return answer, nil
}
