package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

const (
	// chunkSize makes a box of chunks about as large as a checkpoint should write again for one change.
	chunkSize = 16 << 10
	// chunkCost is what a chunk counts for besides its bytes.
	chunkCost = 128
	// beyondMost is how many times UnderWay a kernel's transcripts may have together beyond its MostOutput, before it is crowded.
	beyondMost = 32
)

var outputStreams = [...]message.Stream{message.Stdout, message.Stderr}

// A transcript keeps what a job has written to stdout and stderr, and sends it to the job's client.
//
// Invariant: a byte is dropped only after a client has said that it has written it out, and only to make room.
// With a client, credit bounds what it has not confirmed. With none, the writer waits when there is no room.
// A job that ends with its client needs none of this, and counts what has been sent as written.
type transcript struct {
	lasting bool
	// kept says that what has been sent stays while there is room. grown wakes the followers (logs.go).
	kept      bool
	followers int
	grown     node.Queue

	logs   [message.Streams]*streamLog
	size   int64  // of the chunks, with their cost
	chunks uint64 // how many have been begun
	reader *reader
	gate   *outputGate
}

// A streamLog is one stream's part of a transcript: the chunks from first up to next.
type streamLog struct {
	chunks      shelf.Map[uint64, *chunk]
	first, next uint64
	// Offsets in the stream: start <= confirmed <= end.
	start, confirmed, end int64
	sum                   message.Sum // up to end
}

// A chunk is bytes that were written to one stream with none to the other in between.
type chunk struct {
	order  uint64 // among those of both streams
	offset int64
	before message.Sum // up to offset
	edit   message.Edit
	bytes  []byte
	// breaks are lengths of bytes at which a write has ended, in order. Between two there is either a single write, or at
	// most PIPE_BUF bytes. So a client can keep each write whole, even among those of other programs to the same pipe.
	breaks []uint16
}

func (c *chunk) Settled() bool { return true }
func (c *chunk) end() int64    { return c.offset + int64(len(c.bytes)) }

// endWrite notes that a write ends with the chunk's last byte.
func (c *chunk) endWrite() {
	if n := len(c.breaks); n >= 2 && len(c.bytes)-int(c.breaks[n-2]) <= abi.PIPE_BUF {
		c.breaks = c.breaks[:n-1]
	}
	c.breaks = append(c.breaks, uint16(len(c.bytes)))
}

// toBreak returns at most so many bytes from an offset of the stream to the next break, and whether they stop short of one.
func (c *chunk) toBreak(offset int64, most int) (data []byte, partial bool) {
	start := int(offset - c.offset)
	end := min(len(c.bytes), start+most)
	next, _ := slices.BinarySearch(c.breaks, uint16(start+1))
	if next == len(c.breaks) || int(c.breaks[next]) > end {
		return c.bytes[start:end], true
	}
	return c.bytes[start:c.breaks[next]], false
}

// A reader is a client's place in a transcript.
type reader struct {
	client   machine.Peer
	inOrder  bool
	ungated  bool
	window   int // the credit that each stream began with
	cursors  [message.Streams]cursor
	delivery delivery
}

type cursor struct {
	offset int64
	chunk  uint64 // offset is in this one or a later
	// credit is overdrawn by the rest of a write that has been begun, since a client writes none of that until it is whole.
	credit int
	begun  bool
	// deaf says that the client wants no more of the stream.
	deaf bool
}

func (at *cursor) maySend() bool { return at.credit > 0 || at.begun }

func newTranscript(lasting bool) *transcript {
	return &transcript{lasting: lasting, kept: lasting, logs: [message.Streams]*streamLog{message.Stdout: {}, message.Stderr: {}}}
}

// open gives the transcript a reader, and returns where that begins. Nothing is sent yet.
func (tr *transcript) open(n *node.Node, c *client) (from [message.Streams]int64, sums [message.Streams]message.Sum) {
	tr.reader = &reader{client: c.peer, inOrder: c.request.InOrder, ungated: c.request.Peek, window: n.Self().UnderWay()}
	for _, stream := range outputStreams {
		log := tr.logs[stream]
		from[stream] = min(max(c.request.Output[stream], log.start), log.end)
		tr.reader.cursors[stream] = cursor{offset: from[stream], chunk: log.first, credit: tr.reader.window}
		sums[stream] = log.sumTo(from[stream])
	}
	return from, sums
}

// beginsWith reports whether what a client has had is of this transcript, as far as that is still kept.
func (tr *transcript) beginsWith(had [message.Streams]int64, sums [message.Streams]message.Sum) bool {
	for _, stream := range outputStreams {
		if log, size := tr.logs[stream], had[stream]; size > log.end || size >= log.start && log.sumTo(size) != sums[stream] {
			return false
		}
	}
	return true
}

// sumTo is for an offset from start to end.
func (log *streamLog) sumTo(offset int64) message.Sum {
	if offset == log.end {
		return log.sum
	}
	c := log.seek(&cursor{offset: offset})
	return c.before.With(c.bytes[:offset-c.offset])
}

// room is how many bytes may be written to a stream now. A client that is there sets the pace, as a pipe's reader does.
func (tr *transcript) room(n *node.Node, stream message.Stream) int {
	switch {
	case tr.reader == nil:
		return int(max(0, tr.limit(n)-tr.size+tr.droppable()))
	case tr.reader.cursors[stream].deaf:
		return max(0, tr.reader.cursors[stream].credit)
	}
	at := &tr.reader.cursors[stream]
	room := int64(at.credit) - (tr.logs[stream].end - at.offset)
	if tr.isCrowded(n) {
		room -= int64(tr.reader.window - node.LeastUnderWay)
	}
	return int(max(0, room))
}

// isCrowded reports that the kernel's other transcripts have so much that no job may add more than a little.
func (tr *transcript) isCrowded(n *node.Node) bool {
	return part.Of(n).output-tr.size > int64(n.Self().MostOutput())+beyondMost*int64(n.Self().UnderWay())
}

// limit is the size that the transcript may grow to. Unless the kernel is crowded, it may have what a client could be owed.
func (tr *transcript) limit(n *node.Node) int64 {
	least := int64(n.Self().UnderWay())
	if tr.isCrowded(n) {
		return chunkSize
	} else if vm.Of(n).DiskIsShort() {
		return least
	}
	others := part.Of(n).output - tr.size
	return min(max(int64(n.Self().MostOutput())-others, least), message.MostOutput)
}

// droppable is at most what trim can free.
func (tr *transcript) droppable() (size int64) {
	for _, stream := range outputStreams {
		size += max(0, tr.logs[stream].confirmed-tr.logs[stream].start-chunkSize)
	}
	return size
}

// written counts the bytes of both streams.
func (tr *transcript) written() int64 {
	return tr.logs[message.Stdout].end + tr.logs[message.Stderr].end
}

// behind reports whether the reader has yet to be sent some of a stream.
func (tr *transcript) behind(stream message.Stream) bool {
	at := &tr.reader.cursors[stream]
	return at.offset < tr.logs[stream].end && !at.deaf
}

func (tr *transcript) write(n *node.Node, stream message.Stream, edit message.Edit, data []byte) {
	log := tr.logs[stream]
	for len(data) > 0 {
		last := log.chunks.Get(log.next - 1)
		if last == nil || last.order != tr.chunks || len(last.bytes) == chunkSize || !edit.Writes() || last.edit.After(int64(len(last.bytes))) != edit {
			tr.chunks++
			last = &chunk{order: tr.chunks, offset: log.end, before: log.sum, edit: edit}
			log.chunks.Set(log.next, last)
			log.next++
			tr.grow(n, chunkCost)
		}
		size := min(len(data), chunkSize-len(last.bytes))
		log.sum = log.sum.With(data[:size])
		last.bytes, data = append(last.bytes, data[:size]...), data[size:]
		log.end, edit = log.end+int64(size), edit.After(int64(size))
		tr.grow(n, size)
		if len(data) == 0 {
			last.endWrite()
		}
	}
	tr.gate.wake(n)
	tr.grown.WakeAll()
	tr.send(n)
	tr.trim(n, stream)
}

func (tr *transcript) grow(n *node.Node, size int) {
	tr.size += int64(size)
	part.Of(n).output += int64(size)
	vm.Of(n).Keep(int64(size))
}

// send gives the reader all that it has credit for, oldest first.
func (tr *transcript) send(n *node.Node) {
	for r := tr.reader; r != nil; {
		var oldest *chunk
		var which message.Stream
		for _, stream := range outputStreams {
			if at := &r.cursors[stream]; tr.behind(stream) && (at.maySend() || r.inOrder) {
				if c := tr.logs[stream].seek(at); oldest == nil || c.order < oldest.order {
					oldest, which = c, stream
				}
			}
		}
		at := &r.cursors[which]
		if oldest == nil || !at.maySend() || at.offset >= tr.sendable(which) {
			return
		}
		data, partial := oldest.toBreak(at.offset, int(min(chunkSize, tr.sendable(which)-at.offset)))
		n.TellClient(r.client, message.Data{Stream: which, Bytes: data, Partial: partial, Edit: oldest.edit.After(at.offset - oldest.offset)})
		at.offset, at.credit, at.begun = at.offset+int64(len(data)), at.credit-len(data), partial
		if !tr.lasting {
			tr.logs[which].confirmed = at.offset
		}
	}
}

// sendable is how much of a stream the reader may have.
func (tr *transcript) sendable(stream message.Stream) int64 {
	if tr.reader.ungated {
		return tr.logs[stream].end
	}
	return tr.gate.limit(stream)
}

// seek returns the chunk that has the byte at a cursor.
func (log *streamLog) seek(at *cursor) *chunk {
	for at.chunk = max(at.chunk, log.first); ; at.chunk++ {
		if c := log.chunks.Look(at.chunk); at.offset < c.end() {
			return c
		}
	}
}

// confirm takes the reader's word that it has written some of a stream out.
func (tr *transcript) confirm(n *node.Node, m message.Credit) {
	log, at := tr.logs[m.Stream], &tr.reader.cursors[m.Stream]
	log.confirmed = max(log.confirmed, min(m.Offset, at.offset))
	at.credit = min(at.credit+max(0, min(m.Bytes, message.Window)), message.Window)
	tr.send(n)
}

// trim drops confirmed chunks while there are too many, first those of the stream that has just grown.
func (tr *transcript) trim(n *node.Node, grown message.Stream) {
	for _, stream := range [...]message.Stream{grown, message.Stdout, message.Stderr} {
		log := tr.logs[stream]
		needed := log.confirmed
		if tr.reader != nil {
			needed = min(needed, tr.reader.cursors[stream].offset)
		}
		for log.first < log.next && (!tr.kept && tr.followers == 0 || tr.size > tr.limit(n)) {
			c := log.chunks.Look(log.first)
			if c.end() > needed {
				break
			}
			log.chunks.Delete(log.first)
			log.first, log.start = log.first+1, c.end()
			tr.grow(n, -len(c.bytes)-chunkCost)
		}
	}
}

// release gives the transcript's room to other jobs, unless a follower is still to do that.
func (tr *transcript) release(n *node.Node) {
	if tr.followers > 0 {
		return
	}
	tr.grow(n, -int(tr.size))
	*tr = *newTranscript(false)
	part.Of(n).outputFreed.WakeAll()
}
