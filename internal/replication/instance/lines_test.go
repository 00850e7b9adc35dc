package instance

import (
	"io"
	"net"
	"testing"
	"time"

	"rookery/internal/replication/hostnet"
)

func TestAClientHangsUpOnceItsNewLineIsKnown(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	chip := hostnet.Chip{State: t.TempDir(), Kernels: 1}
	listener, err := chip.ListenAs(0)
	must(nil, err)
	defer listener.Close()
	accept := func() net.Conn {
		conn, err := listener.Accept()
		must(nil, err)
		t.Cleanup(func() { conn.Close() })
		must(hostnet.ReadFrame(conn)) // the hello
		must(hostnet.ReadFrame(conn))
		return conn
	}
	a := newAttachment(chip, 0, 0)
	defer a.cancel()
	old := accept()
	a.update(func() { a.giveUp(0, a.lines[0]) })
	next := accept()
	must(nil, old.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := io.Copy(io.Discard, old); err == nil {
		t.Fatal("it has hung up while the instance might know only its old line")
	}
	must(next.Write(hostnet.AppendFrame(nil, nil)))
	must(nil, old.SetReadDeadline(time.Now().Add(2*time.Minute)))
	must(io.Copy(io.Discard, old))
}

type oneClient struct{ handler }

func (oneClient) fromClient([]byte) (token uint64, kernel int, ok bool) { return 1, 0, true }

func TestAClientIsNotLostWithItsOldLine(t *testing.T) {
	n := &network{handler: oneClient{}, clients: map[uint64]*conn{}}
	old, next := &conn{fd: -1, Hello: hostnet.Hello{Role: hostnet.RoleClient}, number: 1}, &conn{fd: -1, Hello: hostnet.Hello{Role: hostnet.RoleClient}, number: 2}
	for _, c := range []*conn{old, next, next, old} { // the last frame was held up on its way
		n.deliver(c, nil)
	}
	if len(next.out) != hostnet.FrameHeader {
		t.Errorf("the new line is answered with %v", next.out)
	}
	if n.drop(old); len(n.lost) > 0 {
		t.Error("the client is lost with its old line")
	}
	if n.drop(next); len(n.lost) != 1 {
		t.Error("the client is not lost with its new line")
	}
}
