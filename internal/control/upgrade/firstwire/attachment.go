// Package firstwire speaks to a kernel of the first three releases as their clients do: its sockets, the frames of an
// attachment, and the encoding of messages. It imports nothing of Rookery's, so that all of those are free to change.
package firstwire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
)

// A frame carries the next messages of a channel, and says where its sender stands. Messages count from 1.
type frame struct {
	Head frameHead
	Body frameBody
}

type frameHead struct {
	Kind                             uint8
	Kernel, Peer, Flags, Term, Stamp uint64
	Taken, Got, Acked, First, Token  uint64
}

type frameBody struct {
	TakenDigest uint64
	Messages    [][]byte
	Failure     string
}

// A thirdFrame also counts the passes over a stream. Zeros there have each request to rewind obeyed, as before.
type thirdFrame struct {
	Head            frameHead
	Pass, HeardPass uint64
	Body            frameBody
}

// Frames says which an attachment uses.
type Frames int

// These are those of the first two releases, and of the third.
const (
	FirstFrames Frames = iota
	ThirdFrames
)

func (kind Frames) encode(head frameHead, body frameBody) []byte {
	if kind == ThirdFrames {
		return Append(nil, thirdFrame{Head: head, Body: body})
	}
	return Append(nil, frame{head, body})
}

func (kind Frames) decode(data []byte) (frameHead, frameBody, error) {
	if kind == ThirdFrames {
		var f thirdFrame
		err := Decode(data, &f)
		return f.Head, f.Body, err
	}
	var f frame
	err := Decode(data, &f)
	return f.Head, f.Body, err
}

const (
	toKernel, toClient = 1, 2

	flagPoke    = 1  // asks for an answer
	flagRewind  = 2  // asks for all after Got to be sent again
	flagRelay   = 4  // has the instance pass the frame on to the kernel's leader
	flagClose   = 8  // no message follows these
	flagExpired = 32 // the attachment has ended

	// hello begins a client's connection. Like every frame, it follows its length in four bytes.
	hello    = "\x02\x00\x00\x00\x00\x00"
	maxFrame = 64 << 20

	pokeEvery = 250 * time.Millisecond
	patience  = 2 * time.Minute
)

// An Attachment is a channel to one kernel, by way of any instance on this host. Messages cross it once and in order,
// through take-overs and restarts. It is for one goroutine, and does its work only during calls.
type Attachment struct {
	sockets     string
	kind        Frames
	kernel      int
	peer, token uint64

	conn   net.Conn
	frames chan []byte // from conn. It is nil while there is none
	dials  int
	pokes  *time.Ticker

	unacked    [][]byte
	acked, got uint64
	digest     uint32 // of the messages up to got
	inbox      [][]byte
}

// Attach returns when a kernel of the running chip in a state folder has issued an attachment.
func Attach(ctx context.Context, state string, kernel int, kind Frames) (*Attachment, error) {
	a := &Attachment{sockets: filepath.Join(state, "sockets"), kind: kind, kernel: kernel, token: rand.Uint64() | 1, pokes: time.NewTicker(pokeEvery)}
	a.poke()
	if err := a.await(ctx, func() bool { return a.peer != 0 }); err != nil {
		a.Close()
		return nil, fmt.Errorf("cannot attach to kernel %d: %w", kernel, err)
	}
	return a, nil
}

// Number tells the attachment from all others of its kernel. A later one has a greater number.
func (a *Attachment) Number() uint64 { return uint64(uint32(a.peer)) }

// Send keeps a message until the kernel has it.
func (a *Attachment) Send(payload []byte) {
	a.unacked = append(a.unacked, payload)
	a.transmit(0, len(a.unacked)-1)
}

// Receive returns the next message.
func (a *Attachment) Receive(ctx context.Context) (payload []byte, _ error) {
	if err := a.await(ctx, func() bool { return len(a.inbox) > 0 }); err != nil {
		return nil, err
	}
	payload, a.inbox = a.inbox[0], a.inbox[1:]
	return payload, nil
}

// Close detaches. If the kernel misses that, it goes by the closed socket.
func (a *Attachment) Close() {
	a.pokes.Stop()
	if a.peer != 0 {
		a.transmit(flagClose, 0)
	}
	a.hangUp()
}

func (a *Attachment) await(ctx context.Context, done func() bool) error {
	for heard := time.Now(); !done(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.pokes.C:
			if time.Since(heard) > patience {
				return fmt.Errorf("kernel %d of the old chip does not answer", a.kernel)
			}
			a.poke()
		case data, open := <-a.frames:
			if !open {
				a.hangUp()
			} else if len(data) > 0 {
				if err := a.take(data); err != nil {
					return err
				}
				heard = time.Now()
			}
		}
	}
	return nil
}

func (a *Attachment) take(data []byte) error {
	f, body, err := a.kind.decode(data)
	switch {
	case err != nil:
		return err
	case f.Kind != toClient || f.Token != a.token:
		return nil
	case body.Failure != "":
		return errors.New(body.Failure)
	case a.peer != 0 && f.Peer != a.peer:
		return nil
	case f.Flags&flagExpired != 0:
		return errors.New("the attachment has expired")
	}
	for a.peer = f.Peer; a.acked < f.Taken && len(a.unacked) > 0; a.acked++ {
		a.unacked = a.unacked[1:]
	}
	for i, payload := range body.Messages {
		if f.First+uint64(i) == a.got+1 {
			a.got, a.digest, a.inbox = a.got+1, uint32(xxh3.HashSeed(payload, uint64(a.digest))), append(a.inbox, payload)
		}
	}
	from := len(a.unacked)
	if f.Flags&flagRewind != 0 {
		from = 0
	}
	if f.Flags&flagPoke != 0 { // which also mends any gap
		a.transmit(flagRewind, from)
	} else if len(body.Messages) > 0 || from < len(a.unacked) {
		a.transmit(0, from)
	}
	return nil
}

func (a *Attachment) poke() {
	if a.conn == nil {
		a.dial()
	}
	a.transmit(flagPoke, len(a.unacked))
}

// transmit sends the unacknowledged messages from an index on. What is lost is sent again after a poke.
func (a *Attachment) transmit(flags uint64, from int) {
	a.write(a.kind.encode(frameHead{
		Kind: toKernel, Kernel: uint64(a.kernel), Peer: a.peer, Token: a.token, Flags: flags | flagRelay,
		Taken: a.got, Got: a.got, Acked: a.acked, First: a.acked + uint64(from) + 1,
	}, frameBody{TakenDigest: uint64(a.digest), Messages: a.unacked[from:]}))
}

func (a *Attachment) write(data []byte) {
	if a.conn == nil {
		return
	}
	_ = a.conn.SetWriteDeadline(time.Now().Add(10 * time.Second)) // it fails only if the write does too
	if _, err := a.conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)); err != nil {
		a.hangUp()
	}
}

// dial tries the next of this host's instances, and first the kernel's own.
func (a *Attachment) dial() {
	dir, err := os.Open(a.sockets)
	if err != nil {
		return
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0) // without them, the next poke tries again
	names = slices.DeleteFunc(names, func(name string) bool { _, err := strconv.Atoi(name); return err != nil })
	if len(names) == 0 {
		return
	}
	name := names[(max(0, slices.Index(names, strconv.Itoa(a.kernel)))+a.dials)%len(names)]
	a.dials++
	conn, err := net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), name)) // an address may have only 108 bytes
	if err != nil {
		return
	}
	a.conn, a.frames = conn, make(chan []byte, 64)
	go readFrames(conn, a.frames)
	a.write([]byte(hello))
}

func readFrames(conn net.Conn, frames chan<- []byte) {
	defer close(frames)
	for r := bufio.NewReader(conn); ; {
		var size uint32
		if binary.Read(r, binary.LittleEndian, &size) != nil || size > maxFrame {
			return
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(r, data); err != nil {
			return
		}
		frames <- data
	}
}

func (a *Attachment) hangUp() {
	if a.conn == nil {
		return
	}
	a.conn.Close()
	for range a.frames { // until readFrames has ended
	}
	a.conn, a.frames = nil, nil
}
