package hostnet

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
)

// hostThatDenies starts a host that answers one of a client's two connections with an error, and grants the other.
func hostThatDenies(t *testing.T, liveness bool) Chip {
	key := bytes.Repeat([]byte{1}, 32)
	config, err := TLSConfig(key)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	answer := func(conn net.Conn) {
		defer conn.Close()
		var req request
		if readJSON(conn, &req) != nil {
			return
		}
		if req.Liveness == liveness {
			_ = writeJSON(conn, reply{Error: "denied"}) // the caller notices
		} else if writeJSON(conn, reply{}) == nil {
			_, _ = io.Copy(io.Discard, conn)
		}
	}
	go AcceptAll(t.Context(), listener, func(conn net.Conn) { go answer(conn) })
	return Chip{Hosts: []string{listener.Addr().String()}, Here: Outside, Key: key, Kernels: 3}
}

// A client that died on such a tunnel with output unread would pass for one that is cut off.
func TestNoTunnelIsUsedWithoutItsLivenessConnection(t *testing.T) {
	for denied, liveness := range map[string]bool{"liveness connection": true, "tunnel": false} {
		tunnel, err := hostThatDenies(t, liveness).callAsClient(t.Context(), 0)
		if err == nil {
			tunnel.Close()
		}
		if !errors.As(err, new(hostError)) {
			t.Errorf("a call whose %s is denied ends with %v", denied, err)
		}
	}
}
