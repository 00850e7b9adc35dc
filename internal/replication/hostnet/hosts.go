package hostnet

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/release"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// A host has one port, and all who call it speak TLS. Other hosts bring trunks, which carry all frames
// between instances (exchange.go). A client gets a tunnel, which Serve joins to one instance's
// socket. So the event loop knows only unix sockets.

// ErrRefused says that a host will not talk to this program.
var ErrRefused = errors.New("refused")

var (
	errNotJoined   = errors.New("it has not joined the chip yet")
	errAnotherHost = errors.New("another of the chip's hosts answers there")
)

// hostError is the answer of a host that was reached, and could not do what was asked.
type hostError struct {
	host int
	text string
}

func (e hostError) Error() string { return e.text }

const (
	CallTime = 10 * time.Second
	// deadAfter is how long a connection may go unacknowledged before it is closed and made anew.
	// Left to itself, TCP would wait for minutes after a long cut.
	deadAfter = 4 * time.Second
	// clientPatience takes its place for a client, which then asks again which way to go.
	clientPatience = 2 * time.Second
	// benefitOfDoubt outlasts the silence that a kernel allows a client.
	benefitOfDoubt = 150 * time.Second
)

// request is the first frame of a connection. It is answered with a reply.
type request struct {
	Build    string
	Identity string
	// History is that of the decrees which the caller knows. One who only greets has none, and nor has a client, which keeps no state.
	History    members.History
	Instance   int
	Client     bool // the tunnel is an attachment's
	RPCServer  bool // the connection is for the host's RPCServer, and there is no tunnel
	Clock      bool // the connection is for reading the host's clock
	Membership bool // the connection is for reading the decrees that the host knows
	Trunk      bool // the connection is a trunk, for Lane
	Lane       replica.Lane
	Direct     bool    // the trunk passes through no relay
	Faults     *Faults // if set, they are for the host, and there is no tunnel
	// Tunnel names an attachment's tunnel. With Liveness, the connection only shows whether that one's client lives.
	Tunnel   string
	Liveness bool
	// Relay, if set, is a host to whose port the connection is to be joined.
	Relay *int
	// From is the host that has dialled the connection: the relay, if there is one.
	From int
	// To is the host that is meant. All show the same certificate, and an address may lead to another.
	To int
	// Patience is how long any part of the way may go unacknowledged.
	Patience time.Duration
}

type reply struct {
	Error   string
	Refused bool
}

func writeJSON(w io.Writer, v any) error {
	text, err := json.Marshal(v)
	if err == nil {
		_, err = w.Write(AppendFrame(nil, text))
	}
	return err
}

func readJSON(r io.Reader, v any) error {
	frame, err := ReadFrame(r)
	if err != nil {
		return err
	}
	return json.Unmarshal(frame, v)
}

func giveUpAfter(patience time.Duration) func(_, _ string, conn syscall.RawConn) error {
	return func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
			avoidPacing(fd)
		})
	}
}

// avoidPacing chooses a congestion control that sends at once. Many hosts have BBR, which spaces packets by the rate that it has
// lately seen. On a trunk that is seldom full that rate is low, and a commit would wait for milliseconds behind the packet before it.
func avoidPacing(fd uintptr) {
	if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which every Linux allows
	}
}

// callVia connects to a host through a relay, or directly, and has a request granted.
func (c Chip) callVia(ctx context.Context, via, host int, req request) (net.Conn, error) {
	if max(via, host) >= len(c.Hosts) {
		return nil, errors.New("this host has not heard of that one yet")
	}
	config, err := TLSConfig(c.Key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, CallTime)
	defer cancel()
	plain, err := c.dialVia(ctx, via, host, cmp.Or(req.Patience, deadAfter), req.Client)
	if err != nil {
		return nil, fmt.Errorf("the host at %s: %w", c.Hosts[host], err)
	}
	if via != direct && req.Client { // trunks have useDetour
		plain = c.watchRelay(plain, via, req.Patience)
	}
	conn := tls.Client(plain, config)
	if req.From = via; via == direct {
		req.From = c.Here
	}
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	var answer reply
	req.Build, req.Identity, req.To = c.Build, c.Identity, host
	if req.Trunk {
		req.History = c.Membership().History()
	}
	if err = writeJSON(conn, req); err == nil {
		err = readJSON(conn, &answer)
	}
	switch {
	case answer.Refused && strings.HasSuffix(ErrRevoked.Error(), ": "+answer.Error):
		err = ErrRevoked
	case answer.Refused:
		err = fmt.Errorf("%w: %s", ErrRefused, answer.Error)
	case answer.Error == errNotJoined.Error():
		err = errNotJoined
	case answer.Error == errAnotherHost.Error():
		err = errAnotherHost
	case answer.Error == members.ErrOtherHistory.Error():
		err = members.ErrOtherHistory
	case answer.Error != "":
		err = hostError{host, answer.Error}
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("the host at %s: %w", c.Hosts[host], err)
	}
	return conn, nil
}

// join copies both ways until either end closes, and then closes both.
func join(a, b io.ReadWriteCloser) {
	pump := func(to, from io.ReadWriteCloser) {
		_, _ = io.Copy(to, from)
		to.Close()
		from.Close()
	}
	go pump(a, b)
	pump(b, a)
}

// joinClient is join for a client's tunnel. An instance takes a closed socket for the client's death, and
// ends its job. So it is shown one only if the client hung up, and not if the network broke the connection.
// A relay does the same for the next host, which must not take the relay's own end for the client's either.
func joinClient(ctx context.Context, near, far net.Conn) {
	resetAtClose(near, true)
	defer near.Close()
	nearEnded, out := make(chan struct{}), &breakableWriter{to: far}
	go func() {
		defer close(nearEnded)
		defer far.Close()
		if _, err := io.Copy(out, near); err != nil {
			_, _ = io.Copy(io.Discard, near) // the kernel repeats what is not acknowledged
		}
	}()
	if _, err := io.Copy(near, far); err != nil || out.foundBreak() {
		far.Close()
		select {
		case <-nearEnded:
		case <-ctx.Done():
		case <-time.After(benefitOfDoubt):
		}
		return
	}
	resetAtClose(near, false)
}

// resetAtClose says whether the other end of a wire is to find it broken once it is closed, or this process has died.
func resetAtClose(conn net.Conn, reset bool) {
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	if w, ok := conn.(*wire); ok {
		w.control(func(fd int) { _ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) }) // it cannot fail on a socket
	}
}

// A breakableWriter remembers that the network has broken its connection. Linux tells that to one call only, and if that is
// a write, the reader finds an ordinary end.
type breakableWriter struct {
	to     net.Conn
	mu     sync.Mutex
	broken bool
}

func (w *breakableWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	count, err := w.to.Write(p)
	w.broken = w.broken || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ETIMEDOUT)
	return count, err
}

// foundBreak ends any write that is under way.
func (w *breakableWriter) foundBreak() bool {
	w.to.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.broken
}

// An RPCServer is the program around a host's instances, which has business of its own with other hosts.
type RPCServer interface {
	// Chip is asked for each connection. Only its membership may change, and its Identity, once, from empty.
	Chip() Chip
	// Answer is given the far end of a CallRPCServer, which is closed when it returns.
	Answer(context.Context, net.Conn)
}

// CallRPCServer connects to the RPCServer of another host, which has the same key and build, and decrees that agree with the history.
func CallRPCServer(ctx context.Context, chip Chip, host int, history members.History) (net.Conn, error) {
	return chip.callHost(ctx, host, request{RPCServer: true, History: history})
}

// Serve lets other hosts, and clients elsewhere, reach this host's instances and its RPCServer through a
// TCP listener. It closes the listener and returns nil when ctx is done.
func Serve(ctx context.Context, rpcServer RPCServer, listener net.Listener) error {
	config, err := TLSConfig(rpcServer.Chip().Key)
	if err != nil {
		return err
	}
	config = alsoForUsers(config)
	if tcp, ok := listener.(*net.TCPListener); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(avoidPacing) // for those that it accepts
		}
	}
	x, err := startExchange(ctx, rpcServer.Chip)
	if err != nil {
		return err
	}
	callers := newLobby()
	return AcceptAll(ctx, listener, func(conn net.Conn) {
		plain := &wire{Conn: conn}
		callers.enter(plain)
		go func() { rpcServer.Chip().answer(ctx, plain, config, rpcServer, x, callers) }()
	})
}

// AcceptAll hands each connection to serve, which must not wait. It closes the listener and returns nil when ctx is done.
func AcceptAll(ctx context.Context, listener net.Listener, serve func(net.Conn)) error {
	// Accept fails as soon as Close has begun, and the port is free only when that has returned.
	closed := make(chan struct{})
	stop := context.AfterFunc(ctx, func() { listener.Close(); close(closed) })
	defer func() {
		if !stop() {
			<-closed
		}
	}()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			serve(conn)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			log.Printf("cannot accept a connection: %v", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (c Chip) answer(ctx context.Context, plain *wire, config *tls.Config, rpcServer RPCServer, x *exchange, callers *lobby) {
	if tcp, ok := plain.Conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = giveUpAfter(deadAfter)("", "", raw)
		}
	}
	far := tls.Server(plain, config)
	defer far.Close()
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	var req request
	_ = far.SetDeadline(time.Now().Add(CallTime))
	err := callers.challenge(far)
	if err == nil {
		err = readJSON(far, &req)
	}
	if err != nil {
		if err != io.EOF {
			callers.turnedAway(plain.RemoteAddr(), err)
		}
		return
	}
	if req.Faults == nil { // or else a link could not be mended
		release, passes := x.firewall.admit(plain, req.From)
		defer release()
		if !passes {
			wait.Sleep(ctx, deadAfter)
			return
		}
	}
	var near net.Conn
	var caller net.Conn = far
	answerRPC := rpcServer.Answer
	if user := userIn(far.ConnectionState().PeerCertificates[0]); user.Name != "" {
		lasts, end := context.WithCancel(ctx)
		defer end()
		pass, err := admitUser(lasts, rpcServer, user, req)
		if err != nil {
			_ = writeJSON(far, reply{strings.TrimPrefix(err.Error(), ErrRefused.Error()+": "), errors.Is(err, ErrRefused)})
			return
		}
		defer context.AfterFunc(pass.Good, func() { plain.Close() })()
		caller = newUserTunnel(far, pass)
		answerRPC = func(ctx context.Context, conn net.Conn) { rpcServer.(UserServer).AnswerUser(ctx, conn, pass) }
	}
	switch id := req.Instance; {
	case !release.Compatible(req.Build, c.Build):
		_ = writeJSON(far, reply{fmt.Sprintf("it runs %s and this is %s; use one binary everywhere, or builds of one source: "+
			"`rookery upgrade --state DIR` on every host moves a chip to another", release.Describe(c.Build), release.Describe(req.Build)), true})
		return
	case req.Identity == c.Identity && c.Identity != "" && req.To != c.Here: // until then, places are only those of a chip file
		err = errAnotherHost
	case req.Identity == c.Identity && !req.History.Agrees(c.Membership().History()):
		err = members.ErrOtherHistory
	case req.RPCServer:
		defer answerRPC(ctx, far)
	case req.Relay != nil && *req.Relay >= 0 && *req.Relay < len(c.Hosts):
		caller = far // which must show its key to that host too
		near, err = c.dialVia(ctx, direct, *req.Relay, req.Patience, req.Client)
	case req.Clock:
		defer c.serveClock(far)
	case req.Identity != c.Identity && c.Identity == "":
		err = errNotJoined
	case req.Identity != c.Identity:
		_ = writeJSON(far, reply{"it belongs to another chip", true})
		return
	case req.Trunk && req.Lane >= 0 && req.Lane < replica.Lanes:
		defer x.serveTrunk(far, req)
	case req.Liveness:
		defer serveLiveness(far, req.Tunnel)
	case req.Membership:
		defer writeJSON(far, c.Membership().Decrees()) // the caller notices
	case req.Faults != nil:
		err = setLocalFaults(c, *req.Faults)
	case id < 0 || id >= c.Size() || !c.IsLocal(id): // one of the two ends has yet to learn of a change
		err = fmt.Errorf("it does not run instance %d", id)
	default:
		near, err = c.Connect(ctx, id, RoleUnknown)
	}
	var answer reply
	if err != nil {
		answer.Error = err.Error()
	}
	_ = writeJSON(far, answer) // if it fails, so will the tunnel
	if _ = far.SetDeadline(time.Time{}); near != nil && req.Tunnel != "" {
		joinNamedClient(ctx, req.Tunnel, near, caller)
	} else if near != nil && req.Client {
		joinClient(ctx, near, caller)
	} else if near != nil {
		join(near, caller)
	}
}
