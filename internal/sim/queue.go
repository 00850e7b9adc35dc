package sim

import (
	"bytes"

	"rookery/internal/replica"
)

// queue is a socket that holds what one process has written until another reads it.
type queue struct {
	writer, reader *process
	data           []byte
	room           int
	shut           bool
}

// openQueue is replica.Config's OpenQueue. Some queues are far smaller than a leader expects.
func (p *process) openQueue(to int, frame []byte) replica.QueueWriter {
	c := p.chip
	q := &queue{writer: p, reader: c.instances[to].process, room: 1 << 20 >> max(0, c.rand.IntN(20)-10)}
	if q.broken() {
		return nil
	}
	frame, q.reader.queues = bytes.Clone(frame), append(q.reader.queues, q)
	q.reader.do(c.now+int64(c.between(0, c.net.usual)), func() {
		q.reader.node.AcceptQueue(p.id, frame, queueReader{q})
		q.reader.stepSoon()
	})
	return queueWriter{q}
}

// broken includes a network that is delayed, since a write cannot be.
func (q *queue) broken() bool {
	n := &q.writer.chip.net
	return q.shut || q.reader == nil || q.reader.dead || q.writer.disk.blown() ||
		n.blocked[[2]int{q.writer.id, q.reader.id}] || n.blocked[[2]int{q.reader.id, q.writer.id}] || n.delay > 0 || len(n.far) > 0
}

type queueWriter struct{ *queue }

func (q queueWriter) Write(data []byte) bool {
	if q.broken() {
		return false
	}
	fits := min(len(data), q.room-len(q.data))
	q.data = append(q.data, data[:fits]...)
	q.writer.chip.net.posts++
	return fits == len(data)
}

func (q queueWriter) Close() {}

type queueReader struct{ *queue }

func (q queueReader) Read(buf []byte) []byte {
	buf, q.data = append(buf, q.data...), q.data[:0]
	return buf
}

func (q queueReader) Shut()  { q.shut = true }
func (q queueReader) Close() { q.shut = true }

// Posts counts the writes to queues.
func (c *Chip) Posts() int { return c.net.posts }
