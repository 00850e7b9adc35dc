package instance

import (
	"encoding/binary"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// Among hundreds of instances, most pairs exchange a frame or two a second. A connection for each pair is then out of the
// caches at every use, costs two system calls for each frame, and must be made in the first place. So such mail goes as
// datagrams: all of a window's in one call, to sockets that all senders share, and that are read in one call.
//
// A connection carries the rest: large frames, those that Linux refuses, and those of pairs that talk often.
//
// Invariant: datagrams are sent, and read, before what connections have. A pair that has used its connection keeps to it for
// a while. So frames seldom overtake each other, which is allowed, but costs a round trip.
const (
	// manyNeighbours is how many kernels a host must have for datagrams to pay.
	manyNeighbours = 32
	// An instance has several sockets for them, since Linux by default lets only eleven wait in each.
	mailboxes, mailboxRoom = 2, 12
	maxDatagram            = 16 << 10
	senderSize             = 2
	// Two frames within talkGap show a pair that talks often, and it keeps to its connection until it has been silent for talkMemory.
	talkGap, talkMemory = int64(2 * time.Millisecond), int64(50 * time.Millisecond)
)

// datagrams is an instance's end of that. The zero value sends and receives none.
type datagrams struct {
	boxes []int // the sockets. The first also sends
	pairs []pair

	out      []byte // the datagrams that are to be sent, one after another
	waiting  []datagram
	messages []message // scratch
	in       []message
}

// pair is when a frame was last sent to an instance, and whether by its connection.
type pair struct {
	sentAt    int64
	connected bool
}

type datagram struct {
	to, start, end int
	address        unix.RawSockaddrUnix
	part           unix.Iovec
}

// message is Linux's mmsghdr.
type message struct {
	unix.Msghdr
	size uint32
}

func mailboxName(buf []byte, instance, box int) []byte {
	return append(strconv.AppendInt(buf, int64(instance), 10), '.', byte('a'+box))
}

// openDatagrams makes the sockets' folder the working directory, so that an address is quick to look up.
func (n *network) openDatagrams() error {
	chip, d := n.cfg.Chip, &n.datagrams
	if chip.Kernels/max(1, len(chip.Hosts)) < manyNeighbours {
		return nil
	}
	if err := n.dir.Chdir(); err != nil {
		return err
	}
	for box := range mailboxes {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		d.boxes = append(d.boxes, fd)
		name := string(mailboxName(nil, n.cfg.ID, box))
		_ = os.Remove(name) // it is usually not there
		if err = unix.Fchmod(fd, socketMode); err == nil {
			err = unix.Bind(fd, &unix.SockaddrUnix{Name: name})
		}
		if err == nil {
			err = n.poller.watchMail(unix.EPOLL_CTL_ADD, fd)
		}
		if err != nil {
			return err
		}
	}
	rawSendBuffer(d.boxes[0], 512<<10)
	d.pairs, d.in = make([]pair, len(n.peers)), make([]message, mailboxRoom)
	for i := range d.in {
		part := &unix.Iovec{Base: &make([]byte, maxDatagram)[0], Len: maxDatagram}
		d.in[i].Iov, d.in[i].Iovlen = part, 1
	}
	return nil
}

// sendDatagram reports whether it has taken a frame of mail.
func (n *network) sendDatagram(to int, frame []byte) bool {
	d := &n.datagrams
	if d.boxes == nil {
		return false
	}
	p, t := &d.pairs[to], n.poller.woke
	p.connected = senderSize+len(frame) > maxDatagram || t < p.sentAt+talkGap || p.connected && t < p.sentAt+talkMemory
	p.sentAt = t
	if p.connected {
		n.flushDatagrams()
		return false
	}
	start := len(d.out)
	d.out = append(binary.LittleEndian.AppendUint16(d.out, uint16(n.cfg.ID)), frame...)
	d.waiting = append(d.waiting, datagram{to: to, start: start, end: len(d.out)})
	return true
}

// flushDatagrams gives those that Linux refuses to their connections, which also find out whether the receiver has died.
func (n *network) flushDatagrams() {
	d := &n.datagrams
	if len(d.waiting) == 0 {
		return
	}
	d.messages = d.messages[:0]
	for i := range d.waiting {
		w := &d.waiting[i]
		w.address.Family, w.part = unix.AF_UNIX, unix.Iovec{Base: &d.out[w.start], Len: uint64(w.end - w.start)}
		name := mailboxName(unsafe.Slice((*byte)(unsafe.Pointer(&w.address.Path)), len(w.address.Path))[:0], w.to, n.cfg.ID%mailboxes)
		d.messages = append(d.messages, message{Msghdr: unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&w.address)), Namelen: uint32(int(unsafe.Offsetof(w.address.Path)) + len(name)), Iov: &w.part, Iovlen: 1,
		}})
	}
	for i := 0; i < len(d.waiting); i++ {
		if i += rawMessages(unix.SYS_SENDMMSG, d.boxes[0], d.messages[i:]); i < len(d.waiting) {
			refused := &d.waiting[i]
			d.pairs[refused.to].connected = true
			n.sendConnected(refused.to, replica.Mail, d.out[refused.start+senderSize:refused.end])
		}
	}
	d.out, d.waiting = d.out[:0], d.waiting[:0]
}

// readDatagrams gives the handler what is in the sockets among events.
func (n *network) readDatagrams(events []unix.EpollEvent) {
	d := &n.datagrams
	for _, fd := range d.boxes {
		for _, e := range events {
			if int(e.Fd) == fd {
				n.readMailbox(fd)
			}
		}
	}
}

func (n *network) readMailbox(fd int) {
	in := n.datagrams.in
	count := rawMessages(unix.SYS_RECVMMSG, fd, in)
	if count == len(in) { // mail is reported by edges, and what is left must make another
		_ = n.poller.watchMail(unix.EPOLL_CTL_MOD, fd) // it fails only for a socket that is not watched
	}
	for _, m := range in[:count] {
		if m.size < senderSize {
			continue
		}
		data := unsafe.Slice(m.Iov.Base, m.size)
		if from := int(binary.LittleEndian.Uint16(data)); from < len(n.peers) && n.filter.passes(from, n.cfg.ID) {
			n.handler.fromInstance(from, data[senderSize:])
		}
	}
}
