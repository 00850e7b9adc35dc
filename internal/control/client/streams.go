package client

import (
	"context"
	"os"
	"time"

	"rookery/internal/kernel/job/message"
)

// retryPause follows an EAGAIN. That is no failure: another program that shares the stream has made it non-blocking.
const retryPause = 5 * time.Millisecond

// startStreams starts the goroutines that carry the job's streams.
func (s *session) startStreams(ctx context.Context, greeting *message.Attached) {
	s.input = &input{link: &s.link, granted: make(chan struct{}, 1), interrupted: make(chan struct{}, 1), detached: s.start.Detached}
	sameFile := greeting == nil
	if greeting != nil {
		sameFile = s.input.inherit(s.job.Stdin, s.start.Input, greeting)
	}
	if !s.job.Detach { // whose job's input waits for the next client
		stdin := s.job.Stdin
		if describeInput(stdin).Regular {
			s.inputFile = &inputFile{file: stdin.(*os.File), origin: s.start.Input.Offset, aligned: sameFile}
			if stdin = s.inputFile; greeting != nil {
				s.inputFile.supplied = greeting.EarlierInput
			}
		}
		go s.input.run(ctx, stdin)
	}
	s.broken = make(chan struct{}, 1)
	s.outputs[message.Stdout] = s.startOutput(ctx, message.Stdout, s.job.Stdout)
	if s.outputs[message.Stderr] = s.outputs[message.Stdout]; !s.inOrder() {
		s.outputs[message.Stderr] = s.startOutput(ctx, message.Stderr, s.job.Stderr)
	}
}

// inOrder reports whether this client must join stdout and stderr. One that starts a job has the kernel do that.
func (s *session) inOrder() bool { return s.stranger && s.job.OneOutput }

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
