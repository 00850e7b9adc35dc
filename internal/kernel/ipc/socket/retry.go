package socket

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A TCP listener whose backlog is full does not refuse a client. The client goes on trying in the background, whether or
// not a call waits for that, and can neither send nor receive meanwhile.

func init() { codec.Register((*retry)(nil)) }

// synTimeout is how long Linux tries, by default.
const synTimeout = 127 * node.Second

// retry waits at a listener for a place, until the client is closed or shut down.
type retry struct {
	client   *socket
	listener node.Name
	server   Accepted
	knock    node.Round
}

func (r *retry) Serve(t *node.Task) (any, error) {
	s := r.client
	if r.knock.Len() == 0 {
		r.knock.Ask(t, r.listener.Home, &knock{r.listener, r.server, patience{begun: true, timeout: synTimeout}})
	}
	if r.knock.Wait() != nil {
		if part.Of(t.Node).sockets[s.name] == nil || s.abandoned {
			r.knock.Interrupt(t)
			return nil, node.ErrWait
		}
		return nil, s.activity.Wait(t, false)
	}
	_, err := r.knock.Answer(0)
	if err != nil {
		s.dropServer(t.Node, r.server)
	}
	switch err {
	case nil:
		s.endRetry(0)
	case abi.EAGAIN:
		s.endRetry(abi.ETIMEDOUT)
	case abi.EINTR:
		s.endRetry(abi.EINTR)
	default:
		s.endRetry(abi.ECONNREFUSED)
	}
	return nil, nil
}

// endRetry takes 0 for a socket that has connected, and EINTR for one that has been abandoned.
func (s *socket) endRetry(failure abi.Errno) {
	s.retrying, s.connecting, s.abandoned = false, false, false
	if failure == abi.EINTR {
		s.failure = abi.ECONNRESET
	} else if failure != 0 {
		s.failToConnect(failure)
	}
	s.activity.Changed()
}

// failToConnect leaves a socket shut until a connect has reported the outcome.
func (s *socket) failToConnect(failure abi.Errno) {
	s.failure = failure
	s.shut(true, true)
}

// abandon ends the retry, if there is one, and waits for the socket to change.
func (s *socket) abandon(t *node.Task) error {
	if s.retrying && !s.abandoned {
		s.abandoned = true
		s.activity.Departed()
	}
	s.activity.Report(t, 0)
	return node.ErrWait
}

// follow reports the outcome of a connection that was begun earlier, or returns unfinished if it may not wait for that.
func (op *Connect) follow(t *node.Task, s *socket, nonblocking bool, unfinished abi.Errno) error {
	if !op.following {
		op.following, op.outcome = true, unfinished
	}
	if s.retrying {
		op.patience.begin(s, nonblocking, sendTimeout)
		if err := op.patience.wait(t, s); err != abi.EAGAIN {
			return err
		}
		return op.outcome
	}
	s.unreported = false
	if s.connected && !s.over() {
		return nil
	} else if s.connected {
		if err := s.activity.AwaitHeld(t, true); err != nil {
			return err
		}
		s.breakOff(t.Node)
		s.connected, s.peer = false, node.Name{}
	}
	s.reopen()
	return cmp.Or(s.takeFailure(), error(abi.ECONNABORTED))
}
