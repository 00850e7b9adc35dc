package chip

import (
	"context"
	"net"
	"testing"
	"time"

	"rookery/internal/image/store"
	"rookery/internal/instance"
)

// All hosts may lose power between a command's first word with them and the sending of its job's files.
func TestFilesFromOutsideWaitForTheHosts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	calls := make(chan struct{})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
			calls <- struct{}{}
		}
	}()
	c := &Chip{Here: instance.Outside, Key: make([]byte, 32), State: t.TempDir()}
	c.Cores, c.Hosts = []CoreType{{Count: 1}}, []Host{{"a", listener.Addr().String()}}
	if c.Store, err = store.Open(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	tree, err := c.Store.TakeIn(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- c.Secure(ctx, tree) }()
	for range 2 {
		select {
		case <-calls:
		case err := <-ended:
			t.Fatalf("it gave up at once: %v", err)
		}
	}
}
