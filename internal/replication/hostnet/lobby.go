package hostnet

import (
	"crypto/tls"
	"errors"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Anybody can connect to a host's port. Until a caller has shown the key it waits in a lobby, where it gets little of the
// host's descriptors, memory and log. A full lobby turns out an old caller, or it would itself keep the members out.
type lobby struct {
	most int

	mu      sync.Mutex
	waiting []*wire // the oldest first
	// unlogged counts those that have been turned away since one was logged.
	logged   time.Time
	unlogged int
}

const (
	MostInLobby = 512
	// handshakeBytes is several times what a member sends before it has shown the key.
	handshakeBytes = 8 << 10
	logGap         = 10 * time.Second
)

var errLongHandshake = errors.New("it has sent too much without showing the key")

func newLobby() *lobby {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the usual one will do
	return &lobby{most: int(min(MostInLobby, limit.Cur/4))}
}

// enter is called before the next connection is accepted, so that the bound holds.
func (l *lobby) enter(conn *wire) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting = append(l.waiting, conn); len(l.waiting) <= l.most {
		return
	}
	// It is the oldest from the address that has the most.
	counts, most := map[string]int{}, 0
	for _, w := range l.waiting {
		counts[callerOf(w)]++
		most = max(most, counts[callerOf(w)])
	}
	out := slices.IndexFunc(l.waiting, func(w *wire) bool { return counts[callerOf(w)] == most })
	l.waiting[out].Close()
	l.waiting = slices.Delete(l.waiting, out, out+1)
}

func callerOf(conn net.Conn) string {
	if address, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		return string(address.IP)
	}
	return ""
}

// challenge returns when a caller has left the lobby: with nil if it has shown the key.
func (l *lobby) challenge(conn *tls.Conn) error {
	plain := wireOf(conn)
	plain.ration = new(handshakeBytes)
	err := conn.Handshake()
	plain.ration = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(w *wire) bool { return w == plain })
	return err
}

func (l *lobby) turnedAway(caller net.Addr, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.logged) < logGap {
		l.unlogged++
		return
	}
	if l.unlogged > 0 {
		log.Printf("turned away %d more callers", l.unlogged)
	}
	log.Printf("turned away %s: %v", caller, why)
	l.logged, l.unlogged = time.Now(), 0
}
