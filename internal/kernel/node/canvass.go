package node

import (
	"slices"

	"rookery/internal/codec"
)

func init() { codec.Register((*canvass)(nil), Replies{}) }

// Replies are what came of a Canvass.
type Replies struct {
	// Answers are by kernel, and nil for those that are Silent.
	Answers []any
	Silent  Set
}

// Canvass has every kernel serve a request. It waits for all that answer pings, however long they take over the request,
// and does without those that have been silent for so long. It may return ErrWait.
func Canvass(t *Task, r *Round, request Request, patience int64) (Replies, error) {
	if err := r.AskAll(t, Set{t.Node.ID}, &canvass{request: request, patience: patience}); err != nil {
		return Replies{}, err
	}
	answer, _ := r.Answer(0)
	return answer.(Replies), nil
}

// A canvass has a task of its own, so that the questions which it gives up on do not stay with a thread.
type canvass struct {
	// request is never served itself. Serving changes one, and a kernel that comes back is asked later than the others.
	request  Request
	patience int64

	began     int64
	questions []*question // by kernel
	awaited   Set
}

func (c *canvass) Serve(t *Task) (any, error) {
	n := t.Node
	if c.questions == nil {
		c.began, c.questions, c.awaited = n.Now(), make([]*question, n.Kernels()), n.Everyone()
		c.askThoseInTouch(t)
	}
	answered := func(id ID) bool { return c.questions[id] != nil && c.questions[id].answered }
	for len(c.awaited) > 0 && answered(c.awaited[0]) {
		c.awaited = c.awaited[1:]
	}
	if len(c.awaited) > 0 && n.Now() < c.began+silenceStep {
		return nil, t.WakeAt(c.began + silenceStep)
	}
	c.awaited = slices.DeleteFunc(c.awaited, answered)
	c.askThoseInTouch(t)
	least := c.patience
	for _, id := range c.awaited {
		least = min(least, t.Silence(id))
	}
	if least < c.patience {
		return nil, ErrWait
	} else if len(c.awaited) > 0 && n.Now() < c.began+c.patience { // one that has long been silent may just have come back
		return nil, t.WakeAt(c.began + c.patience)
	}
	replies := Replies{make([]any, n.Kernels()), c.awaited}
	for id, q := range c.questions {
		if q != nil {
			replies.Answers[id] = q.answer
		}
	}
	return replies, nil
}

// askThoseInTouch piles up no requests for a kernel that is blocked.
func (c *canvass) askThoseInTouch(t *Task) {
	contacts := contactsPart.Of(t.Node).of
	for _, id := range c.awaited {
		if known := contacts[id]; c.questions[id] == nil && (known == nil || known.silence < c.patience) {
			c.questions[id] = t.ask(id, c.requestFor(t.Node, id))
		}
	}
}

// requestFor gives this kernel a copy, as a message gives the others.
func (c *canvass) requestFor(n *Node, id ID) Request {
	if id != n.ID {
		return c.request
	}
	copied, err := codec.Decode(codec.Append(nil, c.request))
	if err != nil {
		panic(err) // it has just been encoded
	}
	return copied.(Request)
}
