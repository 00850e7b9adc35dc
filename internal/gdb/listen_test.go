package gdb

import (
	"io"
	"net"
	"testing"
)

func TestOnlyACallerThatSpeaksAsGDBIsAccepted(t *testing.T) {
	listener, err := Listen(0, func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	call := func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, text)
		return conn
	}
	call("")
	call("POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\n$k#6b")
	gdb := call("+$?#3f")
	conn, err := listener.Accept()
	if err != nil || conn.RemoteAddr().String() != gdb.LocalAddr().String() {
		t.Fatalf("another was accepted: %v", err)
	}
	defer conn.Close()
	gdb.Close()
	if said, _ := io.ReadAll(conn); string(said) != "+$?#3f" {
		t.Errorf("gdb said %q", said)
	}
}
