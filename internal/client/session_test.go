package client

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
)

// The kernel answers a signal at once when the job has ended, and goes on sending its files.
func TestASecondSignalEndsTheWaitForFiles(t *testing.T) {
	signals := make(chan os.Signal, 1)
	s := &session{job: Job{Signals: signals}, exited: true, filling: new(folder), resuming: true}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 2 {
		if s.tired != nil {
			t.Fatal("one signal gives up files that no chip keeps")
		}
		signals <- syscall.SIGTERM
		check(t, s.await(ctx, nil))
		check(t, s.handle(ctx, message.Signalled{}))
	}
	if err := s.await(ctx, nil); err != errOver || s.result.Status != 128+int(syscall.SIGTERM) {
		t.Errorf("it ends with %v and the status %d", err, s.result.Status)
	}
}
