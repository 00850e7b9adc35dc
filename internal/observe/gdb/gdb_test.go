package gdb

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"rookery/internal/kernel/job/message"
)

func TestGDBCanAcknowledgeTheLastPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		exited := make(chan message.Exited, 1)
		exited <- message.Exited{Code: 3}
		go func() {
			defer ours.Close()
			Serve(ours, Target{Exited: exited})
		}()
		last := make([]byte, 4)
		if _, err := io.ReadFull(theirs, last); err != nil || string(last) != "$W03" {
			t.Fatalf("gdb is told %q, %v", last, err)
		}
		go io.Copy(io.Discard, theirs)
		synctest.Wait()
		if _, err := io.WriteString(theirs, received); err != nil {
			t.Errorf("gdb cannot say that it has that: %v", err)
		}
	})
}
