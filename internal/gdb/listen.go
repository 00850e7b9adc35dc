package gdb

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
)

// Listen opens a loopback port, or any that is free for 0. A debugger can do all that its job can, so the listener
// accepts only this user's connections. It closes any other, tells refused, and goes on waiting.
func Listen(port int, refused func()) (net.Listener, error) {
	listener, err := net.Listen("tcp4", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, err
	}
	return ownerOnly{listener, refused}, nil
}

type ownerOnly struct {
	net.Listener
	refused func()
}

func (l ownerOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if callerOf(conn) == strconv.Itoa(os.Geteuid()) {
			return conn, nil
		}
		conn.Close()
		l.refused()
	}
}

// callerOf returns the uid that owns the other end of a loopback connection, or "" if it cannot tell. TCP has no
// SO_PEERCRED, but Linux lists that end among the host's sockets.
func callerOf(conn net.Conn) string {
	const (
		tries       = 3 // the list can skip a socket while others come and go
		established = "01"
		// The columns of the list.
		from, to, state, uid, inode = 1, 2, 3, 7, 9
	)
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
