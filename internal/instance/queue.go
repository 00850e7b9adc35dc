package instance

import (
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// A queue is a unix socket that is in no poller. Linux appends a write to the reader's end and looks for a
// shutdown under one lock, so a write either fails or is there to be read, whatever then becomes of the writer.

// queueBuffer is asked for as a queue's room. Linux doubles it, and by default allows no more.
const queueBuffer = 208 << 10

// openQueue is replica.Config's OpenQueue.
func (n *network) openQueue(to int, frame []byte) replica.QueueWriter {
	if !n.cfg.Chip.IsLocal(to) || !n.filter.letsPost(n.cfg.ID, to) {
		return nil
	}
	fd, err := n.open(to)
	if err != nil {
		return nil
	}
	rawSendBuffer(fd, queueBuffer)
	q := &queueWriter{n, fd, to}
	if !q.Write(appendFrame(appendFrame(nil, hello{role: roleQueue, id: n.cfg.ID}.encode()), frame)) {
		q.Close()
		return nil
	}
	return q
}

// letsPost is false behind a cut, either way, and while frames are delayed. A post cannot be dropped or held
// as a frame is, since the writer would count it.
func (f *filter) letsPost(from, to int) bool {
	return f.Delay == 0 && f.passes(from, to) && f.passes(to, from)
}

type queueWriter struct {
	network *network
	fd, to  int
}

func (q *queueWriter) Write(data []byte) bool {
	if n := q.network; !n.filter.letsPost(n.cfg.ID, q.to) {
		return false
	}
	count, errno := raw(unix.SYS_SENDTO, q.fd, data, unix.MSG_NOSIGNAL)
	return errno == 0 && count == len(data)
}

func (q *queueWriter) Close() { rawClose(q.fd) }

// acceptQueue takes a connection away from the loop. Nothing follows this frame until the Node has answered it.
func (n *network) acceptQueue(c *conn, frame []byte) {
	if n.poller.watch(unix.EPOLL_CTL_DEL, c.fd, 0) != nil {
		n.drop(c)
		return
	}
	c.closed, n.byFD[c.fd] = true, nil
	n.handler.acceptQueue(c.id, frame, queueReader(c.fd))
}

type queueReader int

func (q queueReader) Read(buf []byte) []byte {
	const least = 64 << 10
	for {
		buf = slices.Grow(buf, least)
		free := buf[len(buf):cap(buf)]
		count, errno := raw(unix.SYS_READ, int(q), free, 0)
		if errno != 0 || count == 0 {
			return buf
		}
		buf = buf[:len(buf)+count]
		if count < len(free) {
			return buf
		}
	}
}

func (q queueReader) Shut() {
	if err := unix.Shutdown(int(q), unix.SHUT_RD); err != nil {
		panic(err) // to go on would be to vote while the old leader can still commit
	}
}

func (q queueReader) Close() { rawClose(int(q)) }
