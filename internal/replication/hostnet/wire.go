package hostnet

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/rawio"
)

// A wire is an ordinary connection until a switchboard seizes it. From then on no call on it waits, and Go's own poller,
// which would wake a thread for each packet, knows nothing of it. TLS may be spoken over it throughout.
type wire struct {
	net.Conn
	// delay is a fault, and held is what has come during it. They are for a wire that has not been seized.
	delay atomic.Int64
	held  []byte
	// ration, while it is set, is how much more may be read.
	ration *int

	mu     sync.Mutex
	seized bool
	fd     int    // once seized; -1 after release
	unsent []byte // what has been written, and the socket has not taken
	// drained says that the last read took all that there was, which spares the call that would find that out.
	drained bool
}

// errWouldWait is temporary, so TLS takes no harm from it.
var errWouldWait = os.ErrDeadlineExceeded

// wireOf returns the wire beneath any layers of TLS.
func wireOf(conn net.Conn) *wire {
	for {
		switch c := conn.(type) {
		case *tls.Conn:
			conn = c.NetConn()
		default:
			return c.(*wire)
		}
	}
}

// control calls f with the socket, unless that has been closed.
func (w *wire) control(f func(fd int)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.controlLocked(f)
}

func (w *wire) controlLocked(f func(fd int)) {
	if w.seized && w.fd >= 0 {
		f(w.fd)
	} else if raw, err := w.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // it fails only if the connection has closed
	}
}

// seize must not be called during a Read or a Write. If it succeeds, release must follow.
func (w *wire) seize() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := net.ErrClosed
	w.controlLocked(func(fd int) { w.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) })
	w.seized = err == nil
	w.Conn.Close()
	return err
}

func (w *wire) release() {
	w.mu.Lock()
	defer w.mu.Unlock()
	rawio.Close(w.fd)
	w.fd, w.unsent = -1, nil
}

// Close leaves a seized socket for the switchboard to find closed.
func (w *wire) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seized {
		return unix.Shutdown(w.fd, unix.SHUT_RDWR)
	}
	return w.Conn.Close()
}

func (w *wire) Read(p []byte) (int, error) {
	if len(w.held) > 0 {
		count := copy(p, w.held)
		w.held = w.held[count:]
		return count, nil
	}
	w.mu.Lock()
	if !w.seized {
		w.mu.Unlock()
		return w.readWaiting(p)
	}
	defer w.mu.Unlock()
	if w.drained {
		return 0, errWouldWait
	}
	count, errno := rawio.Call(unix.SYS_READ, w.fd, p, 0)
	switch w.drained = count < len(p); {
	case errno == unix.EAGAIN:
		return 0, errWouldWait
	case errno != 0:
		return 0, errors.New(errno.Error()) // a timeout of TCP's would pass for temporary
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// readWaiting has the first bytes of a burst wait for the delay, and those that come meanwhile go with them. So the link is late, and not narrow.
func (w *wire) readWaiting(p []byte) (int, error) {
	const mostHeld = 1 << 20
	if w.ration != nil && *w.ration <= 0 {
		return 0, errLongHandshake
	}
	count, err := w.Conn.Read(p)
	if w.ration != nil {
		*w.ration -= count
	}
	if delay := time.Duration(w.delay.Load()); delay > 0 && err == nil {
		time.Sleep(delay)
		w.control(func(fd int) { // any error is left for the next read to find
			waiting, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
			w.held = make([]byte, min(waiting, mostHeld))
			more, _ := unix.Read(fd, w.held)
			w.held = w.held[:max(more, 0)]
		})
	}
	return count, err
}

// setDrained says whether Read is to try the socket.
func (w *wire) setDrained(drained bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drained = drained
}

// Write only gathers, once the wire is seized: see send.
func (w *wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	if !w.seized {
		w.mu.Unlock()
		return w.Conn.Write(p)
	}
	defer w.mu.Unlock()
	w.unsent = append(w.unsent, p...)
	return len(p), nil
}

// send gives the socket what has been written, and reports whether it took all.
func (w *wire) send() (all bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unsent) == 0 {
		return true, nil
	}
	count, errno := rawio.Call(unix.SYS_SENDTO, w.fd, w.unsent, unix.MSG_NOSIGNAL)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		return false, errno
	case count < len(w.unsent):
		w.unsent = w.unsent[count:]
	default:
		w.unsent = emptied(w.unsent)
	}
	return len(w.unsent) == 0, nil
}
