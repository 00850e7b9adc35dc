package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

const (
	// window is the most of a guest's bytes that a connection holds. Its uplink uses less while the job's others have many under way.
	window = 2 << 20
	// firstBuffer is what an idle connection keeps for reading. A busy one doubles it.
	firstBuffer = 8 << 10
	// orphanPatience is how long a peer may take no byte once the job has ended, and resetPatience once the guest has reset.
	orphanPatience, resetPatience = time.Minute, time.Second
)

// A connection relays between one socket of the host's and its uplink.
type connection struct {
	session *session
	name    node.Name
	// ctx ends with abort, which resets the socket.
	ctx   context.Context
	abort context.CancelFunc

	mu      sync.Mutex
	changed sync.Cond
	credit  int
	queue   []netmsg.Packet // for the socket
	socket  *net.TCPConn    // nil until it is connected
	last    netmsg.Kind     // Close or Reset, once that has come
	broken  bool            // a write has failed
	// lostReset says that a write has taken the socket's ECONNRESET, so that a read will find what looks like a clean end.
	lostReset bool
}

func newConnection(ctx context.Context, s *session, name node.Name, credit int) *connection {
	c := &connection{session: s, name: name, credit: credit}
	c.ctx, c.abort = context.WithCancel(ctx)
	c.changed.L = &c.mu
	return c
}

// resetOnClose also holds if this process is killed, so that no peer takes a stream that was cut short for a whole one.
func resetOnClose(socket *net.TCPConn) { _ = socket.SetLinger(0) }

func (c *connection) send(p netmsg.Packet) {
	p.Connection = c.name
	c.session.send(c.ctx, p)
}

func (c *connection) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changed.Broadcast()
}

// await calls ready under the lock until it says yes. It returns false if the connection is aborted.
func (c *connection) await(ready func() bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.ctx.Err() == nil && !ready() {
		c.changed.Wait()
	}
	return c.ctx.Err() == nil
}

func (c *connection) endedWith(last netmsg.Kind) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last == last
}

// receive never waits, so no connection holds up another.
func (c *connection) receive(p netmsg.Packet) {
	c.update(func() {
		if c.credit += p.Credit; p.Kind != netmsg.Credit {
			c.queue = append(c.queue, p)
		}
		if p.Last() {
			c.last = p.Kind
		}
		if p.Kind == netmsg.Reset && c.socket == nil {
			c.abort()
		} else if p.Kind == netmsg.Reset {
			c.setDeadline()
		}
	})
}

// setDeadline bounds the next write, or the present one, if no guest is left to wait for it. The caller has the lock.
func (c *connection) setDeadline() {
	if c.last == netmsg.Reset {
		_ = c.socket.SetWriteDeadline(time.Now().Add(resetPatience))
	} else if c.session.jobEnded.Err() != nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(orphanPatience))
	}
}

func (c *connection) dial(server string) {
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", server)
	if err == nil {
		resetOnClose(conn.(*net.TCPConn))
		c.relay(conn.(*net.TCPConn), netmsg.Packet{Kind: netmsg.Opened})
	} else if c.ctx.Err() == nil {
		g, errno := c.session.gateway, syscall.EHOSTUNREACH // for a name that the host cannot resolve
		errors.As(err, &errno)
		g.add(&g.hints, "the job could not reach %s: %v", server, err)
		c.send(netmsg.Packet{Kind: netmsg.Reset, Errno: abi.Errno(errno)})
	}
}

// relay sends the connection's first packet, and returns once the socket is closed.
func (c *connection) relay(socket *net.TCPConn, first netmsg.Packet) {
	defer socket.Close()
	keepUrgentInline(socket)
	c.update(func() { c.socket = socket })
	context.AfterFunc(c.ctx, func() {
		socket.Close()
		c.update(func() {})
	})
	defer context.AfterFunc(c.session.jobEnded, func() { c.update(c.setDeadline) })()
	first.Credit = window
	c.send(first)
	var reader sync.WaitGroup
	reader.Go(c.read)
	defer reader.Wait()
	defer c.abort()
	switch err := c.write(); {
	case err == nil:
		return
	case !errors.Is(err, os.ErrDeadlineExceeded):
		c.update(func() { c.broken = true })
		reader.Wait() // what the peer said before it left comes first
	case c.session.jobEnded.Err() != nil && !c.endedWith(netmsg.Reset):
		g, loss := c.session.gateway, netmsg.CutShort{Note: fmt.Sprintf("%v did not read the last that the job sent it, so that connection was reset", socket.RemoteAddr())}
		g.add(&g.losses, "%s", loss.Note)
		c.session.send(c.ctx, loss)
	}
	c.send(netmsg.Packet{Kind: netmsg.Reset})
}

// read passes on what the peer sends. Once that has gone, the rest needs no credit: a guest that only writes must learn of it too.
func (c *connection) read() {
	buffer, size := make([]byte, firstBuffer), 0
	for c.await(func() bool {
		if size = len(buffer); !c.broken {
			size = min(size, c.credit)
		}
		return size > 0
	}) {
		count, urgent, err := readRun(c.socket, buffer[:size])
		c.update(func() {
			if c.credit -= count; err == io.EOF && c.lostReset {
				err = syscall.ECONNRESET
			}
		})
		if err == io.EOF {
			c.send(netmsg.Packet{Kind: netmsg.End})
			return
		} else if err != nil {
			if c.ctx.Err() == nil {
				c.send(netmsg.Packet{Kind: netmsg.Reset})
			}
			c.abort()
			return
		}
		c.send(netmsg.Packet{Kind: netmsg.Data, Bytes: buffer[:count], Urgent: urgent})
		if count == len(buffer) && count < netmsg.MostBytes {
			buffer = make([]byte, 2*count)
		}
	}
}

// write passes on what the guest sends. It returns nil after the last packet, or an abort.
func (c *connection) write() error {
	var packets []netmsg.Packet
	owed := 0
	for c.await(func() bool {
		packets, c.queue = c.queue, nil
		return len(packets) > 0
	}) {
		for i, p := range packets {
			switch p.Kind {
			case netmsg.Data:
				if err := c.writeAll(p.Bytes, p.Urgent); err != nil {
					return err
				}
			case netmsg.End:
				_ = c.socket.CloseWrite() // the reader reports a peer that has gone
			case netmsg.Close:
				return c.socket.SetLinger(-1)
			case netmsg.Reset:
				return nil
			}
			if owed += len(p.Bytes); owed >= window/4 || owed >= netmsg.LeastWindow && i == len(packets)-1 {
				c.send(netmsg.Packet{Credit: owed})
				owed = 0
			}
		}
	}
	return nil
}

// writeAll makes each system call under the lock, so that lostReset is set before the reader can ask.
// Linux wakes a writer only when a third of its buffer is free, so at a deadline it looks whether the peer has taken anything at all.
func (c *connection) writeAll(data []byte, urgent bool) (failure error) {
	flags := syscall.MSG_NOSIGNAL
	if urgent {
		flags |= syscall.MSG_OOB
	}
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	var queued int // in the socket, when it last had no room
	write := func(fd uintptr) (done bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for len(data) > 0 && failure == nil {
			switch count, err := syscall.SendmsgN(int(fd), data, nil, nil, flags); err {
			case nil:
				data = data[count:]
			case syscall.EAGAIN:
				queued = queuedIn(fd)
				return false
			case syscall.EINTR:
			default:
				failure, c.lostReset = err, err != syscall.EPIPE
			}
		}
		return true
	}
	for hasMoved := true; hasMoved; {
		c.update(c.setDeadline)
		err, hasMoved = raw.Write(write), false
		if errors.Is(err, os.ErrDeadlineExceeded) {
			_ = raw.Control(func(fd uintptr) { hasMoved = queuedIn(fd) < queued })
		}
	}
	return errors.Join(failure, err)
}

// queuedIn counts the bytes that a socket's peer has yet to acknowledge.
func queuedIn(fd uintptr) int {
	count, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) // it fails only for a listener
	return count
}
