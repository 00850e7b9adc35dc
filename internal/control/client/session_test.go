package client

import (
	"context"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// The kernel answers a signal at once when the job has ended, and goes on sending its files.
func TestASecondSignalEndsTheWaitForFiles(t *testing.T) {
	signals := make(chan os.Signal, 1)
	s := &session{job: Job{Signals: signals}, exited: true, layer: new(layer), resuming: true}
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

// The job has ended, but for all that the user can see it is still writing.
func TestAUsersSignalDoesNotCutTheOutput(t *testing.T) {
	signals := make(chan os.Signal)
	reader, writer := io.Pipe()
	defer reader.Close()
	s := &session{job: Job{Signals: signals}, exited: true}
	out := s.startOutput(t.Context(), message.Stdout, writer)
	s.outputs[message.Stdout], s.outputs[message.Stderr] = out, out
	out.add(message.Data{Stream: message.Stdout, Bytes: []byte("x")})
	go func() {
		signals <- syscall.SIGUSR1
		signals <- syscall.SIGUSR2
		_, _ = reader.Read(make([]byte, 1))
	}()
	if whole, err := s.flush(t.Context()); !whole || err != nil || s.result.Status != 0 {
		t.Errorf("whole: %v, with %v and the status %d", whole, err, s.result.Status)
	}
}

// resetSocket answers as Linux does if a write is waiting for room when the reader leaves.
type resetSocket struct{ *os.File }

func (resetSocket) Write([]byte) (int, error) { return 0, syscall.ECONNRESET }

func TestAReaderMayLeaveAUnixSocket(t *testing.T) {
	for domain, left := range map[int]bool{syscall.AF_UNIX: true, syscall.AF_INET: false} {
		fd, err := syscall.Socket(domain, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		check(t, err)
		socket := os.NewFile(uintptr(fd), "socket")
		defer socket.Close()
		out := &output{added: make(chan struct{}, 1)}
		out.add(message.Data{Stream: message.Stdout, Bytes: []byte("x")})
		if err := out.copy(t.Context(), nil, resetSocket{socket}); readerLeft(err) != left {
			t.Errorf("in the domain %d it ends with %v", domain, err)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyASignalThatWouldKillTheJobEndsTheWaitForItsChip(t *testing.T) {
	signals, chip := make(chan os.Signal, 4), make(chan dialled)
	s := &session{job: Job{Signals: signals, Waiting: func(string) func() { return func() {} }}, dialling: &dialling{func() { close(chip) }, chip}}
	s.start.Emulated = &message.Emulated{Blocked: abi.SIGUSR1.Set(), Ignored: []abi.Signal{abi.SIGPIPE}}
	for _, sig := range []syscall.Signal{syscall.SIGWINCH, syscall.SIGUSR1, syscall.SIGPIPE, syscall.SIGUSR2} {
		signals <- sig
	}
	if _, _, err := s.connect(t.Context(), nil); err != errOver || s.result.Status != 128+int(syscall.SIGUSR2) {
		t.Errorf("it ends with %v and the status %d", err, s.result.Status)
	}
}
