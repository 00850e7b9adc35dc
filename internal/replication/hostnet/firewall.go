package hostnet

import (
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// firewall breaks the links between hosts that the faults name. It has Linux drop every packet that arrives for a
// connection over such a link, so the caller gets no answer and no acknowledgement, as from a real one. It also makes links slow.
type firewall struct {
	mu      sync.Mutex
	blocked []int         // hosts
	callers map[*wire]int // the host that each connection comes from
	here    int
	delays  map[int]time.Duration // by host
}

// delayOf is how long what comes from a host is held up.
func (f *firewall) delayOf(host int) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(f.delays[host], f.delays[f.here])
}

func (f *firewall) delay(conn *wire, from int) {
	conn.delay.Store(int64(max(f.delays[from], f.delays[f.here])))
}

// admit keeps a connection from a host subject to the faults, until release is called. It reports whether it may be answered.
func (f *firewall) admit(conn *wire, from int) (release func(), passes bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.callers[conn] = from
	f.delay(conn, from)
	if passes = !slices.Contains(f.blocked, from); !passes {
		dropPackets(conn, true)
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
			dropPackets(conn, drop)
		}
	}
}

func dropPackets(conn *wire, drop bool) {
	var err error
	conn.control(func(fd int) {
		if drop {
			keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
		} else {
			err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	})
	if err != nil {
		log.Printf("cannot filter a connection from %s, so it is closed: %v", conn.RemoteAddr(), err)
		conn.Close()
	}
}
