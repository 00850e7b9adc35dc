package upgrade

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/replication/hostnet"
)

const (
	pollEvery        = 50 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	hostExitTimeout  = time.Minute
)

// A verdict is what came of an attempt.
type verdict string

const (
	succeeded verdict = "committed"
	aborted   verdict = "aborted"
	// abandoned is aborted, with the leader back at running the old chip. That must not be stopped unasked.
	abandoned verdict = "abandoned"
)

// A note is a message between two upgrades, in JSON. An empty one says that an order has been carried out.
type note struct {
	Hello   *hello  `json:",omitempty"`
	Order   *order  `json:",omitempty"`
	Verdict verdict `json:",omitempty"`
	// Failure is the last word of a host that gives up.
	Failure string `json:",omitempty"`
}

// A peer is the connection to another host's upgrade. TCP's keep-alive ends one to a machine that has died.
type peer struct {
	name  string
	conn  net.Conn
	notes chan note // each is answered before the next is sent, so there is room for one
	// alive ends, with the cause, when the connection has or the peer has failed.
	alive context.Context
}

func newPeer(name string, conn net.Conn, from *json.Decoder) *peer {
	alive, lost := context.WithCancelCause(context.Background())
	p := &peer{name: name, conn: conn, notes: make(chan note, 1), alive: alive}
	go func() {
		defer close(p.notes)
		for {
			var n note
			if err := from.Decode(&n); err != nil {
				lost(fmt.Errorf("the upgrade on host %s has ended, or is out of reach (%w)", name, err))
				return
			}
			if n.Failure != "" {
				lost(fmt.Errorf("host %s: %s", name, n.Failure))
				return
			}
			p.notes <- n
		}
	}()
	return p
}

// send drops its error, since the reader finds that the connection has ended too.
func (p *peer) send(n note) { _ = json.NewEncoder(p.conn).Encode(n) }

func (p *peer) sendLast(n note) {
	p.send(n)
	p.close()
}

func (p *peer) close() { p.conn.Close() }

func (p *peer) isLost() bool { return p.alive.Err() != nil }

func (p *peer) onLoss(abort context.CancelCauseFunc) {
	context.AfterFunc(p.alive, func() { abort(context.Cause(p.alive)) })
}

func (p *peer) receive(ctx context.Context) (note, error) {
	select {
	case n, isOpen := <-p.notes:
		if !isOpen {
			return n, context.Cause(p.alive)
		}
		return n, nil
	case <-ctx.Done():
		return note{}, context.Cause(ctx)
	}
}

// deriveKey gives every host the same key for one purpose, which is of no use for another.
func deriveKey(chipKey []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, chipKey)
	mac.Write([]byte("rookery upgrade: " + purpose))
	return mac.Sum(nil)
}

func dial(ctx context.Context, to config.Host, chipKey []byte, greeting hello) (*peer, error) {
	config, err := hostnet.TLSConfig(deriveKey(chipKey, "team"))
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout}, Config: config}
	conn, err := dialer.DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	p := newPeer(to.Name, conn, json.NewDecoder(conn))
	p.send(note{Hello: &greeting})
	return p, nil
}

// A call is a follower that has shown the key, and said hello.
type call struct {
	hello
	peer *peer
}

// listen takes calls until stop, which frees the port. Connections that have been passed on stay open.
func listen(ctx context.Context, address string, chipKey []byte) (_ <-chan call, stop func(), _ error) {
	config, err := hostnet.TLSConfig(deriveKey(chipKey, "team"))
	if err != nil {
		return nil, nil, err
	}
	listener, err := chip.Listen(address)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	calls := make(chan call)
	go func() {
		for ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				time.Sleep(pollEvery)
				continue
			}
			go greet(ctx, tls.Server(conn, config), calls)
		}
	}()
	return calls, func() {
		cancel()
		listener.Close()
	}, nil
}

func greet(ctx context.Context, conn net.Conn, calls chan<- call) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	from := json.NewDecoder(conn)
	var first note
	if from.Decode(&first) != nil || first.Hello == nil { // such as a client of the old chip
		conn.Close()
		return
	}
	_ = conn.SetDeadline(time.Time{})
	select {
	case calls <- call{*first.Hello, newPeer(first.Hello.Name, conn, from)}:
	case <-ctx.Done():
		conn.Close()
	}
}

// poll returns when done does, or with the cause of ctx's end.
func poll(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollEvery):
		}
	}
	return nil
}
