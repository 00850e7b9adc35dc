package instance

import (
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// firewall breaks the links between hosts that the faults name. It has Linux drop every packet that arrives for a
// connection over such a link, so the caller gets no answer and no acknowledgement, as from a real one. It also makes links slow.
type firewall struct {
	mu      sync.Mutex
	blocked []int             // hosts
	callers map[*incoming]int // the host that each connection comes from
	here    int
	delays  map[int]time.Duration // by host
}

// incoming is a connection from another host, whose bytes may be held up.
type incoming struct {
	net.Conn
	delay atomic.Int64
	held  []byte
}

// Read has the first bytes of a burst wait for the delay, and those that come meanwhile go with them. So the link is late, and not narrow.
func (c *incoming) Read(p []byte) (int, error) {
	const mostHeld = 1 << 20
	if len(c.held) > 0 {
		count := copy(p, c.held)
		c.held = c.held[count:]
		return count, nil
	}
	count, err := c.Conn.Read(p)
	if delay := time.Duration(c.delay.Load()); delay > 0 && err == nil {
		time.Sleep(delay)
		if tcp, ok := c.Conn.(*net.TCPConn); ok {
			c.held = readWaiting(tcp, mostHeld)
		}
	}
	return count, err
}

// readWaiting returns what has arrived, and does not wait. Any error is left for the next read to find.
func readWaiting(conn *net.TCPConn, most int) (data []byte) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			waiting, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			data = make([]byte, min(waiting, most))
			count, _ := unix.Read(int(fd), data)
			data = data[:max(count, 0)]
		})
	}
	return data
}

func (f *firewall) delay(conn *incoming, from int) {
	conn.delay.Store(int64(max(f.delays[from], f.delays[f.here])))
}

// admit keeps a connection from a host subject to the faults, until release is called. It reports whether it may be answered.
func (f *firewall) admit(conn *incoming, from int) (release func(), passes bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.callers[conn] = from
	f.delay(conn, from)
	if passes = !slices.Contains(f.blocked, from); !passes {
		dropPackets(conn.Conn, true)
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.callers, conn)
	}, passes
}

func (f *firewall) load(c Chip) {
	f.mu.Lock()
	defer f.mu.Unlock()
	faults, _ := CurrentFaults(c) // instances cannot apply what cannot be read
	before := f.blocked
	f.blocked, f.here, f.delays = nil, c.Here, faults.SlowNetworks
	for _, link := range faults.HostLinks { // a connection needs both directions
		if link.From == c.Here {
			f.blocked = append(f.blocked, link.To)
		} else if link.To == c.Here {
			f.blocked = append(f.blocked, link.From)
		}
	}
	for conn, from := range f.callers {
		f.delay(conn, from)
		if drop := slices.Contains(f.blocked, from); drop != slices.Contains(before, from) {
			dropPackets(conn.Conn, drop)
		}
	}
}

func dropPackets(conn net.Conn, drop bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // it fails only if the connection has closed
		if drop {
			keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
		} else {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	})
	if err != nil {
		log.Printf("cannot filter a connection from %s, so it is closed: %v", conn.RemoteAddr(), err)
		conn.Close()
	}
}
