package folder

import (
	"context"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
)

// Each message that reaches the gateway by itself costs the chip a commit. So answers that no call waits for are sent together.

// answerDelay bounds how long one is kept while more work waits.
const answerDelay = 2 * time.Millisecond

type keptAnswers struct {
	messages []any
	since    time.Time
}

// send keeps the order of all messages.
func (s *server) send(ctx context.Context, message any) error {
	s.sendLater(message)
	return s.sendKept(ctx)
}

func (s *server) sendLater(message any) {
	if s.kept.messages = append(s.kept.messages, message); len(s.kept.messages) == 1 {
		s.kept.since = time.Now()
	}
}

func (s *server) sendKept(ctx context.Context) error {
	messages := s.kept.messages
	s.kept.messages = nil
	if len(messages) == 0 {
		return nil
	}
	return s.link.Send(ctx, messages...)
}

// mayKeepThrough reports whether answers can wait while the server handles a message.
func (k *keptAnswers) mayKeepThrough(message any) bool {
	switch message.(type) {
	case foldermsg.Change, foldermsg.Hold, foldermsg.List:
		return time.Since(k.since) < answerDelay
	}
	return false
}
