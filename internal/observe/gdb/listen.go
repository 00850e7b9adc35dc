package gdb

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// Listen opens a loopback port, or any that is free for 0. A debugger can do all that its job can, so the listener accepts
// only this user's connections, and only if they begin as gdb's do: a web page can have the user's browser send a request, with
// packets in its body. It closes any other, tells refused, and goes on waiting.
func Listen(port int, refused func()) (net.Listener, error) {
	listener, err := net.Listen("tcp4", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, err
	}
	return guard(listener, refused), nil
}

// ListenAt is Listen for a new socket in the file system, which closing it removes.
func ListenAt(path string, refused func()) (net.Listener, error) {
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	return guard(listener, refused), nil
}

func guard(listener net.Listener, refused func()) net.Listener {
	l := &gate{Listener: listener, refused: refused, admitted: make(chan net.Conn)}
	var shut context.CancelCauseFunc
	l.open, shut = context.WithCancelCause(context.Background())
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				shut(err)
				return
			}
			if callerOf(conn) == strconv.Itoa(os.Geteuid()) {
				go l.admit(conn) // a silent caller must not hold up the next
			} else {
				l.refuse(conn)
			}
		}
	}()
	return l
}

type gate struct {
	net.Listener
	refused  func()
	admitted chan net.Conn
	open     context.Context // ends with the listener
}

func (l *gate) Accept() (net.Conn, error) {
	select {
	case conn := <-l.admitted:
		return conn, nil
	case <-l.open.Done():
		return nil, context.Cause(l.open)
	}
}

func (l *gate) refuse(conn net.Conn) {
	conn.Close()
	if l.open.Err() == nil {
		l.refused()
	}
}

// admit waits for a caller's first bytes.
func (l *gate) admit(conn net.Conn) {
	r := bufio.NewReader(conn)
	stop := context.AfterFunc(l.open, func() { conn.Close() })
	if isGDB := beginsAsGDB(r); !stop() || !isGDB {
		l.refuse(conn)
		return
	}
	select {
	case l.admitted <- peeked{conn, r}:
	case <-l.open.Done():
		conn.Close()
	}
}

// beginsAsGDB wants an acknowledgement or a packet. But those can also begin the method of an HTTP request, which a browser
// sends in one piece with the space that follows it.
func beginsAsGDB(r *bufio.Reader) bool {
	if first, err := r.Peek(1); err != nil || first[0] != '+' && first[0] != '$' {
		return false
	}
	start, _ := r.Peek(r.Buffered())
	method, _, spaced := bytes.Cut(start, []byte(" "))
	return !spaced && len(start) < r.Size() || bytes.ContainsAny(method, ":;?") // which no method has
}

type peeked struct {
	net.Conn
	r *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.r.Read(b) }

// callerOf returns the uid that owns the other end of a loopback connection, or "" if it cannot tell. TCP has no
// SO_PEERCRED, but Linux lists that end among the host's sockets.
func callerOf(conn net.Conn) string {
	const (
		tries       = 3 // the list can skip a socket while others come and go
		established = "01"
		// The columns of the list.
		from, to, state, uid, inode = 1, 2, 3, 7, 9
	)
	if local, is := conn.(*net.UnixConn); is {
		return peerOf(local)
	}
	caller, callee := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	for range tries {
		for _, family := range []struct {
			list string
			form func(net.IP) net.IP
		}{{"/proc/net/tcp", net.IP.To4}, {"/proc/net/tcp6", net.IP.To16}} {
			near, far := listed(family.form(caller.IP), caller.Port), listed(family.form(callee.IP), callee.Port)
			sockets, _ := os.ReadFile(family.list) // a host may have no IPv6
			for line := range strings.Lines(string(sockets)) {
				// A socket that has been closed has no inode, and is shown as root's whoever made it.
				if f := strings.Fields(line); len(f) > inode && f[from] == near && f[to] == far && f[state] == established && f[inode] != "0" {
					return f[uid]
				}
			}
		}
	}
	return ""
}

// listed writes an address as /proc/net does.
func listed(ip net.IP, port int) (text string) {
	for ; len(ip) > 0; ip = ip[4:] {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(ip))
	}
	return fmt.Sprintf("%s:%04X", text, port)
}

// peerOf is callerOf for a socket of the file system.
func peerOf(conn *net.UnixConn) (uid string) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it is closed, there is no uid
			if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				uid = strconv.Itoa(int(peer.Uid))
			}
		})
	}
	return uid
}
