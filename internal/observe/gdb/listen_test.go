package gdb

import (
	"io"
	"net"
	"strings"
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

// A page whose name has been bound to this host anew may choose the method of its request.
func TestNoMethodOfHTTPPassesForGDB(t *testing.T) {
	for _, method := range []string{"+", "$k#6b", strings.Repeat("$k#6b", 2000)} {
		admitted := make(chan bool, 2)
		listener, err := Listen(0, func() { admitted <- false })
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				conn.Close()
				admitted <- true
			}
		}()
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, method+" / HTTP/1.1\r\nContent-Length: 5\r\n\r\n$k#6b")
		if <-admitted {
			t.Errorf("the method %.10q was admitted", method)
		}
	}
}
