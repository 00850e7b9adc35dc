package hostnet

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// resetConn has been reset. As in Linux, only the first call is told so, and a read then finds an ordinary end.
type resetConn struct {
	net.Conn
	told chan struct{}
}

func (c resetConn) Write([]byte) (int, error) {
	close(c.told)
	return 0, &net.OpError{Op: "write", Err: syscall.ECONNRESET}
}

func (c resetConn) Read([]byte) (int, error) {
	<-c.told
	return 0, io.EOF
}

func (resetConn) Close() error { return nil }

func TestAResetThatAWriteMeetsIsNoHangUp(t *testing.T) {
	instance, near := net.Pipe()
	go joinClient(t.Context(), near, resetConn{told: make(chan struct{})})
	if _, err := instance.Write([]byte("a frame")); err != nil {
		t.Fatal(err)
	}
	_ = instance.SetDeadline(time.Now().Add(200 * time.Millisecond)) // it fails only if the read will
	if _, err := instance.Read(make([]byte, 1)); err == io.EOF {
		t.Error("the instance is shown that its client has hung up")
	}
}

func TestARelayPassesOnAHangUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	host, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	client, far := net.Pipe()
	client.Close()
	joinClient(t.Context(), &wire{Conn: near}, far)
	if _, err := host.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the next host is shown %v", err)
	}
}
