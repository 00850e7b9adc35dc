// Package gateway is the host's end of a job's network. It dials the servers that the job may reach, and listens on the ports
// that it publishes, with the rights of the user who runs it. Package netmsg has the protocol.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/instance"
)

const loopback = "127.0.0.1"

const (
	// mostConnections bounds the descriptors that one job can take of the host.
	mostConnections = 16384
	mostNotes       = 8
	// retryEvery is how often a port is tried that cannot be had, or cannot accept.
	retryEvery = 100 * time.Millisecond
)

// A Gateway serves one job, over one attachment after another.
type Gateway struct {
	Rules netmsg.Rules
	// Listeners, unless it is nil, has one for each of Rules.Published. Otherwise each port is opened as soon as it is free.
	Listeners []*net.TCPListener

	mu      sync.Mutex
	losses  []string
	hints   []string
	callers chan caller
}

// A caller has connected to a published port.
type caller struct {
	conn *net.TCPConn
	rule int
}

// New opens the published ports, and chooses any that is 0.
func New(rules netmsg.Rules) (*Gateway, error) {
	rules.Published = slices.Clone(rules.Published)
	g := &Gateway{Rules: rules}
	for i, port := range rules.Published {
		l, err := listen(port)
		if err != nil {
			g.Close()
			return nil, fmt.Errorf("--publish %d:%d: %w", port.Host, port.Guest, err)
		}
		g.Listeners, rules.Published[i].Host = append(g.Listeners, l), l.Addr().(*net.TCPAddr).AddrPort().Port()
	}
	return g, nil
}

func listen(port netmsg.Port) (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(loopback), Port: int(port.Host)})
}

// Close closes the Listeners.
func (g *Gateway) Close() {
	for _, l := range g.Listeners {
		l.Close()
	}
}

// Serve is called once. It returns when the gateway has been dismissed, and has written out what the job had sent.
// attach reaches the job's anchor.
func (g *Gateway) Serve(ctx context.Context, offer netmsg.Offer, anchor int, attach func(context.Context) (*instance.Attachment, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.callers = make(chan caller)
	for rule := range g.Rules.Published {
		go g.publish(ctx, rule)
	}
	for ; ; offer.Again = true {
		a, err := attach(ctx)
		if err != nil {
			return err
		}
		s := &session{gateway: g, attachment: a, connections: map[node.Name]*connection{}}
		err = s.run(ctx, offer, node.ID(anchor))
		if a.Close(); !errors.Is(err, instance.ErrExpired) {
			return err
		}
	}
}

func (g *Gateway) publish(ctx context.Context, rule int) {
	l := g.awaitListener(ctx, rule)
	if l == nil {
		return
	}
	context.AfterFunc(ctx, func() { l.Close() })
	for ctx.Err() == nil {
		conn, err := l.AcceptTCP()
		if err != nil {
			time.Sleep(retryEvery)
			continue
		}
		resetOnClose(conn)
		select {
		case g.callers <- caller{conn, rule}:
		case <-ctx.Done():
			conn.Close()
		}
	}
}

// awaitListener outwaits the job's earlier gateway. It returns nil if ctx ends first.
func (g *Gateway) awaitListener(ctx context.Context, rule int) *net.TCPListener {
	if g.Listeners != nil {
		return g.Listeners[rule]
	}
	for ; ctx.Err() == nil; time.Sleep(retryEvery) {
		if l, err := listen(g.Rules.Published[rule]); err == nil {
			return l
		}
	}
	return nil
}

// Notes are for the job's user. The hints say what it could not reach, and the losses which peers lack some of what it sent.
func (g *Gateway) Notes() (hints, losses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.hints), slices.Clone(g.losses)
}

func (g *Gateway) add(list *[]string, format string, args ...any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if text := fmt.Sprintf(format, args...); len(*list) < mostNotes && !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}

// A session is a gateway's use of one attachment.
type session struct {
	gateway    *Gateway
	attachment *instance.Attachment
	// jobEnded is done once the job is.
	jobEnded context.Context

	mu          sync.Mutex
	connections map[node.Name]*connection // nil once it is dismissed
	running     sync.WaitGroup
}

func (s *session) run(ctx context.Context, offer netmsg.Offer, anchor node.ID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobEnded, endJob := context.WithCancel(ctx)
	s.jobEnded = jobEnded
	defer s.windUp()
	defer endJob()
	s.send(ctx, offer)
	go s.takeCallers(ctx, anchor)
	for {
		m, err := node.ReadAsClient(func() ([]byte, error) { return s.attachment.Recv(ctx) })
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case netmsg.Packet:
			s.dispatch(ctx, m)
		case netmsg.Probe:
			s.send(ctx, m)
		case netmsg.CutShort:
			s.gateway.add(&s.gateway.losses, "%s", m.Note)
		case netmsg.JobEnded:
			endJob()
		case netmsg.Dismissed:
			return nil
		default:
			return fmt.Errorf("the kernel sent an unexpected %T", m)
		}
	}
}

// send drops its error: whatever fails a send also fails the next receive.
func (s *session) send(ctx context.Context, m any) { _ = s.attachment.Send(ctx, codec.Append(nil, m)) }

func (s *session) takeCallers(ctx context.Context, anchor node.ID) {
	for name := (node.Name{Home: anchor, Serial: netmsg.FirstInbound | s.attachment.Peer().Number()<<32}); ; name.Serial++ {
		select {
		case from := <-s.gateway.callers:
			c := newConnection(ctx, s, name, 0)
			if !s.start(c, func() { c.relay(from.conn, netmsg.Packet{Kind: netmsg.Open, Rule: from.rule}) }) {
				from.conn.Close()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) dispatch(ctx context.Context, p netmsg.Packet) {
	if p.Kind != netmsg.Open {
		s.mu.Lock()
		defer s.mu.Unlock()
		if c := s.connections[p.Connection]; c != nil {
			c.receive(p)
		}
		return
	}
	refusal := netmsg.Packet{Connection: p.Connection, Kind: netmsg.Reset, Errno: abi.ENETUNREACH}
	if allowed := s.gateway.Rules.Allowed; uint(p.Rule) < uint(len(allowed)) {
		c := newConnection(ctx, s, p.Connection, p.Credit)
		if s.start(c, func() { c.dial(allowed[p.Rule].Server) }) {
			return
		}
		refusal.Errno = abi.EADDRNOTAVAIL // as when Linux has no port left
	}
	s.send(ctx, refusal)
}

// start runs the life of a connection, if the session can take another.
func (s *session) start(c *connection, life func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.connections == nil || len(s.connections) >= mostConnections {
		c.abort()
		return false
	}
	s.connections[c.name] = c
	s.running.Go(func() {
		life()
		c.abort()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.connections, c.name)
	})
	return true
}

// windUp waits for the connections that the guest has closed, and resets the others.
func (s *session) windUp() {
	s.mu.Lock()
	for _, c := range s.connections {
		if !c.endedWith(netmsg.Close) {
			c.abort()
		}
	}
	s.connections = nil
	s.mu.Unlock()
	s.running.Wait()
}
