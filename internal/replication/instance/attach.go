package instance

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// AnyInstance lets an attachment find its own way to its kernel.
const AnyInstance = replica.AnyInstance

// ErrExpired ends an attachment that its kernel does not know (any more): the client was silent
// for too long, and the machine has been told that it left.
var ErrExpired = replica.ErrExpired

var errClosed = errors.New("the attachment is closed")

// maxUnacknowledged is how much Send lets wait for the kernel.
const maxUnacknowledged = 4 << 20

// Attachment is a client's channel to one kernel. Messages cross it exactly once and in order,
// through take-overs and restarts. Its methods may be called from any goroutine.
type Attachment struct {
	life     context.Context // ends with Close
	cancel   context.CancelFunc
	arrivals chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	chip    hostnet.Chip
	client  *replica.Client
	// lines go to the instances. A goroutine writes each, so that a paused instance holds up nothing else.
	lines map[int]*line
	// connected gives the instance that each open line has reached. That takes a closed socket for the client's death, and soon ends its job.
	// So a line that is given up stays open until the instance has answered on a later one, however long that takes.
	connected map[*line]int
	// Both are since followMembership last looked.
	lineBroke bool
	heard     map[int]bool // by instance

	timer   *time.Timer
	closing bool
	// refusals has why each instance's host refused the last line to it. That may be a stranger at a lost host's address,
	// so the attachment ends with a refusal only when there is no other way to the kernel.
	refusals map[int]error
	refusal  error
}

type line struct {
	hostnet.Outlet
	hangUp context.CancelFunc
	// unwritten counts the bytes that it has been given, and its socket has not. The Attachment's lock guards it.
	unwritten int
	// socket is set, under that lock, once the line has reached an instance of this host.
	socket syscall.RawConn
}

// put writes a frame at once if it can. To wake the line's goroutine would take longer than that.
func (l *line) put(frame []byte) {
	if l.socket != nil && l.unwritten == 0 {
		_ = l.socket.Control(func(fd uintptr) { // any error shows again in Drain
			if sent, errno := rawio.Call(syscall.SYS_SENDTO, int(fd), frame, syscall.MSG_NOSIGNAL); errno == 0 {
				frame = frame[sent:]
			}
		})
	}
	if len(frame) > 0 {
		l.unwritten += len(frame)
		l.Put(frame)
	}
}

// Attach opens a channel to a kernel, through instance via alone or through AnyInstance. It waits,
// until ctx is done, for the kernel to issue the attachment; ctx has no effect after that. If the
// process dies, the machine soon gets an Input with Detached set.
func Attach(ctx context.Context, chip hostnet.Chip, kernel, via int) (*Attachment, error) {
	if kernel < 0 || kernel >= chip.Kernels || via < AnyInstance || via >= chip.Size() {
		return nil, fmt.Errorf("the chip has kernels 0 to %d and instances 0 to %d only", chip.Kernels-1, chip.Size()-1)
	}
	a := newAttachment(chip, kernel, via)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.await(ctx, func() bool { return a.client.Peer() != 0 }); err != nil {
		a.cancel()
		return nil, fmt.Errorf("cannot attach to kernel %d: %w", kernel, err)
	}
	return a, nil
}

func newAttachment(chip hostnet.Chip, kernel, via int) *Attachment {
	var token [8]byte
	rand.Read(token[:])
	a := &Attachment{chip: chip, lines: map[int]*line{}, connected: map[*line]int{}, heard: map[int]bool{}, refusals: map[int]error{}}
	a.life, a.cancel = context.WithCancel(context.Background())
	a.changed.L, a.arrivals = &a.mu, make(chan struct{}, 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.client = replica.NewClient(chip.Layout(), kernel, via, binary.LittleEndian.Uint64(token[:])|1, a.queue)
	a.timer = time.AfterFunc(0, func() { a.update(func() {}) })
	if len(chip.Hosts) >= replica.LeastHosts {
		go a.followMembership()
	}
	return a
}

// Peer is the name by which the kernel knows the attachment.
func (a *Attachment) Peer() machine.Peer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.client.Peer()
}

// Send queues a copy of one message. It blocks only while some megabytes are unacknowledged.
func (a *Attachment) Send(ctx context.Context, payload []byte) error { return a.SendAll(ctx, payload) }

// SendAll is Send for messages that are to arrive together, and so cost the kernel one window.
func (a *Attachment) SendAll(ctx context.Context, payloads ...[]byte) error {
	for _, payload := range payloads {
		if len(payload) > machine.MaxPayload {
			return fmt.Errorf("a message of %d bytes is more than the %d that a kernel takes", len(payload), machine.MaxPayload)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	err := a.await(ctx, func() bool { return a.ended() == nil && a.client.Unacknowledged() < maxUnacknowledged })
	if err == nil {
		for _, payload := range payloads {
			a.client.Send(payload)
		}
		a.step()
	}
	return err
}

// Recv returns the next message, which the caller may keep. It waits through faults, and fails if
// ctx is done, the attachment is closed or expired, or the kernel has halted or been refused.
func (a *Attachment) Recv(ctx context.Context) (payload []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	err = a.await(ctx, func() (ok bool) {
		payload, ok = a.client.Recv()
		return ok
	})
	return payload, err
}

// HasMore reports whether a message has come that Recv has yet to return.
func (a *Attachment) HasMore() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.client.HasMore()
}

// Arrivals is ready once more of a message has come since it was last read, be that only a part.
func (a *Attachment) Arrivals() <-chan struct{} { return a.arrivals }

func (a *Attachment) noteArrival() {
	select {
	case a.arrivals <- struct{}{}:
	default:
	}
}

// Close detaches, after all that was sent. It waits for at most a second for the kernel to commit
// that; failing that, the attachment expires.
func (a *Attachment) Close() error { return a.closeUntil(func() bool { return false }) }

// Leave is Close for a client to which it does not matter whether its last messages arrive. It waits only until they are on their way.
func (a *Attachment) Leave() {
	_ = a.closeUntil(func() bool {
		l := a.lines[a.client.Route.Instance]
		return l != nil && l.unwritten == 0 && a.client.Posted >= a.client.Sent
	})
}

func (a *Attachment) closeUntil(enough func() bool) error {
	ctx, cancel := context.WithTimeout(a.life, time.Second)
	defer cancel()
	defer a.cancel()
	defer context.AfterFunc(ctx, func() { a.update(func() {}) })()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closing = true
	a.client.Close()
	for a.step(); a.client.Err() == nil && ctx.Err() == nil && !enough(); {
		a.changed.Wait()
	}
	if a.client.Err() == nil && a.client.Unacknowledged() > 0 {
		return errors.New("the kernel has not confirmed the last messages")
	}
	return nil
}

func (a *Attachment) ended() error {
	if a.closing {
		return errClosed
	}
	return cmp.Or(a.client.Err(), a.refusal)
}

// await waits, with the lock held, until done holds or never will.
func (a *Attachment) await(ctx context.Context, done func() bool) error {
	if done() {
		return nil
	}
	defer context.AfterFunc(ctx, func() { a.update(func() {}) })()
	for {
		if err := a.ended(); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if a.changed.Wait(); done() {
			return nil
		}
	}
}

func (a *Attachment) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	a.step()
}

func (a *Attachment) step() {
	if t := now(); a.life.Err() == nil {
		a.timer.Reset(time.Duration(min(a.client.Step(t)-t, int64(time.Minute))))
	}
	a.changed.Broadcast()
}

// queue is the Client's way to send. The lock is held.
func (a *Attachment) queue(instance int, frame []byte) {
	l := a.lines[instance]
	if l == nil {
		ctx, hangUp := context.WithCancel(a.life)
		l = &line{hangUp: hangUp}
		chip := a.chip
		l.Init(hostnet.MaxQueued)
		a.lines[instance] = l
		go func() {
			a.carry(ctx, chip, instance, l)
			a.update(func() {
				delete(a.connected, l)
				a.giveUp(instance, l)
			})
		}()
	}
	l.put(hostnet.AppendFrame(nil, frame))
}

// giveUp has the next frame for an instance go by a new line, unless l has been given up already. The lock is held.
func (a *Attachment) giveUp(instance int, l *line) {
	if a.lines[instance] != l {
		return
	}
	if _, reached := a.connected[l]; !reached {
		l.hangUp()
	}
	delete(a.lines, instance)
	a.lineBroke = true
	a.client.Down(instance)
}

// carry connects a line, and writes to it until it breaks.
func (a *Attachment) carry(ctx context.Context, chip hostnet.Chip, instance int, l *line) {
	defer l.hangUp()
	conn, err := chip.Current().Dial(ctx, instance, hostnet.RoleClient)
	a.update(func() {
		if a.noteDial(instance, err); err == nil && a.lines[instance] == l {
			a.connected[l] = instance
			if local, is := conn.(*net.UnixConn); is {
				l.socket, _ = local.SyscallConn()
			}
		}
	})
	if errors.Is(err, hostnet.ErrRefused) {
		wait.Sleep(ctx, hostnet.RedialAfter)
	}
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if ctx.Err() != nil { // it was given up meanwhile, and the instance must not learn whose it is
		return
	}
	go func() {
		if err := a.listen(instance, l, conn); errors.Is(err, os.ErrDeadlineExceeded) { // its relay is silent
			a.update(func() { a.giveUp(instance, l) })
		} else {
			l.hangUp()
		}
	}()
	l.Drain(ctx, lineWriter{a, l, conn})
}

// A lineWriter keeps a line's count of what is unwritten.
type lineWriter struct {
	attachment *Attachment
	line       *line
	conn       io.Writer
}

func (w lineWriter) Write(frames []byte) (int, error) {
	written, err := w.conn.Write(frames)
	a := w.attachment
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.line.unwritten -= written; a.closing {
		a.changed.Broadcast()
	}
	return written, err
}

func (a *Attachment) noteDial(instance int, err error) {
	if !errors.Is(err, hostnet.ErrRefused) {
		delete(a.refusals, instance)
		return
	}
	a.refusals[instance] = err
	if errors.Is(err, hostnet.ErrRevoked) || !slices.ContainsFunc(a.client.Seats(), func(seat int) bool { return a.refusals[seat] == nil }) {
		a.refusal = err
	}
}

// A lineReader notes an arrival for each further read that a frame takes. One that has no message is short, and seldom takes any.
type lineReader struct {
	attachment *Attachment
	conn       io.Reader
	inFrame    bool
}

func (r *lineReader) Read(b []byte) (int, error) {
	size, err := r.conn.Read(b)
	if r.inFrame {
		r.attachment.noteArrival()
	}
	r.inFrame = true
	return size, err
}

func (a *Attachment) listen(instance int, l *line, conn io.Reader) error {
	reader := &lineReader{attachment: a, conn: conn}
	for r := bufio.NewReaderSize(reader, 16<<10); ; reader.inFrame = r.Buffered() > 0 {
		frame, err := hostnet.ReadFrame(r)
		if err != nil {
			return err
		}
		a.update(func() {
			if a.heard[instance] = true; len(frame) > 0 {
				got := a.client.Got
				if a.client.Receive(now(), instance, frame); a.client.Got != got {
					a.noteArrival()
				}
			} else if a.lines[instance] == l { // the instance knows the client by this line now
				a.hangUpBefore(instance, l)
			}
		})
	}
}

func (a *Attachment) hangUpBefore(instance int, l *line) {
	for old, reached := range a.connected {
		if reached == instance && old != l {
			old.hangUp()
		}
	}
}

// followMembership keeps an attachment up with the hosts. Its own host, if it has one, may have been lost or cut off, and then
// learns nothing more. So it asks the members in turn, and does so even while all seems well: a seat moves without
// breaking a line, and a leader that is cut off still answers. It asks sooner if a line has broken or the kernel is silent.
func (a *Attachment) followMembership() {
	const (
		lookEvery = time.Second
		askEvery  = 3 * time.Second
	)
	for turn, asked := 0, time.Now(); wait.Sleep(a.life, lookEvery); {
		a.mu.Lock()
		old, broke, heard := a.chip, a.lineBroke, a.heard
		a.lineBroke, a.heard = false, map[int]bool{}
		a.mu.Unlock()
		var decrees []members.Decree
		if broke || len(heard) == 0 || time.Since(asked) >= askEvery {
			hosts := old.Layout().Members()
			turn, asked = turn+1, time.Now()
			decrees = old.Current().AskDecrees(a.life, hosts[turn%len(hosts)], lookEvery)
		}
		if chip := old.Knowing(decrees); chip.Membership().Len() > old.Membership().Len() {
			a.update(func() {
				a.chip = chip
				a.client.SetLayout(chip.Layout())
				for id, l := range a.lines {
					// A silent line may go round by the host that was lost.
					if !heard[id] || chip.HostOf(id) != old.HostOf(id) || !chip.Layout().Exists(id) {
						a.giveUp(id, l)
					}
				}
			})
		}
	}
}
