package job

import (
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// waitingInput is what the client has seen in its stdin and has not sent, since the job has not asked for it. A poll or a read
// that does not block must find it all the same. Another reader may take it first, so it is believed only for a while.
type waitingInput struct {
	bytes int
	grace grace
}

// isComing reports whether a read would get bytes as soon as the client has answered.
func (in *input) isComing(t *node.Task) bool {
	if in.waiting.bytes == 0 || in.ended {
		return false
	}
	in.waiting.grace.begin(t)
	if t.Node.Now() >= in.waiting.grace.endsAt {
		in.waiting = waitingInput{}
	}
	return in.waiting.bytes > 0
}

// watch has the client tell when something has been typed.
func (in *input) watch(t *node.Task) {
	if !in.watched && in.client != 0 && in.credit == 0 && in.data.Len() == 0 && !in.ended && !in.isComing(t) {
		in.watched = true
		t.Node.TellClient(in.client, message.WatchInput{})
	}
}

func (in *input) noteWaiting(bytes int) {
	in.watched, in.waiting = false, waitingInput{bytes: max(0, bytes)}
	in.activity.Arrived()
}
