package insight

import (
	"slices"
	"strings"

	"rookery/internal/kernel/event"
)

// A channel is a pipe, a FIFO, one direction of a socket pair, or an eventfd.
//
// A read waits for as many writes as it took to supply its bytes, whoever makes them in the model. It does
// not wait for the last that the host had made by then, which would hold a reader that lagged on the host
// back on the chip too, and hand out the tokens of make's jobserver in the host's order.
type channel struct {
	writes  tally
	unread  []write
	taken   int   // how many writes have been read from
	surplus int64 // the bytes of those that are left
	stream  bool  // or else a read takes all that was written
	// backlog is how many bytes have been written and not read, and lastRead when the last read began.
	backlog  int64
	lastRead mark
}

// mostUnread is as many writes as a pipe can hold.
const mostUnread = 1 << 16

type write struct {
	done mark
	size int64
}

// An openFile is what the calls have shown of one.
type openFile struct {
	in, out *channel
	unseen  bool // what is read from it comes by ways that are not followed, as for a socket whose peer is not known
	timer   bool
}

// streamPaths begin the names of terminals, and those by which a pipe is opened again.
var streamPaths = []string{"/dev/pt", "/dev/tty", "/dev/fd/", "/dev/std", "/proc/self/fd/"}

// noteFiles follows the calls that make channels.
func (s *script) noteFiles(e *event.Event) {
	switch file := e.Files[0]; nameOf(e) {
	case "pipe2", "socketpair":
		there, back := &channel{stream: true}, &channel{stream: true}
		s.files.put(file, openFile{in: back, out: there})
		s.files.put(e.Files[1], openFile{in: there, out: back})
	case "eventfd2":
		c := new(channel)
		s.files.put(file, openFile{in: c, out: c})
	case "mknodat":
		s.fifos.put(e.Texts[0], &channel{stream: true})
	case "openat":
		if c := s.fifos.get(e.Texts[0]); c != nil {
			s.files.put(file, openFile{in: c, out: c})
		} else if file.Named || slices.ContainsFunc(streamPaths, func(start string) bool { return strings.HasPrefix(e.Texts[0], start) }) {
			s.files.put(file, openFile{unseen: true})
		}
	case "socket", "accept", "accept4", "inotify_init1", "signalfd4":
		s.files.put(file, openFile{unseen: true})
	case "ioctl":
		if e.Opens() { // a terminal
			s.files.put(file, openFile{unseen: true})
		}
	case "timerfd_create":
		s.files.put(file, openFile{timer: true})
	}
}

func (c *channel) write(t *thread, size uint64) {
	t.steps = append(t.steps, step{counts: &c.writes})
	if len(c.unread) == mostUnread { // they are taken by a call that is not followed
		c.taken, c.unread = c.taken+1, c.unread[1:]
	}
	c.unread, c.backlog = append(c.unread, write{t.sofar(), int64(size)}), c.backlog+int64(size)
}

// read returns what a read of so many bytes had to wait for. The end of a stream follows all its writes. That is not
// all that it waited for, nor is it if some bytes came by a call that is not followed, such as splice.
func (c *channel) read(size uint64) (_ mark, isAll bool) {
	c.backlog = max(0, c.backlog-int64(size))
	c.surplus -= int64(size)
	for len(c.unread) > 0 && (c.surplus < 0 || size == 0 || !c.stream) {
		c.unread[0].done.noteAwaited()
		c.taken, c.surplus, c.unread = c.taken+1, c.surplus+c.unread[0].size, c.unread[1:]
	}
	isAll, c.surplus = size > 0 && c.surplus >= 0, max(c.surplus, 0)
	return mark{&c.writes, c.taken}, isAll
}
