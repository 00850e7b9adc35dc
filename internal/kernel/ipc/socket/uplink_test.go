package socket

import (
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

const theJob, firstGateway, secondGateway = 1, machine.FirstClient, machine.FirstClient + 1

var theServer = Address{Family: abi.AF_INET, ip: loopback4, port: 80}

// A scene is a job with one non-blocking socket, whose gateways the test plays.
type scene struct {
	*testing.T
	chip         *nodetest.Chip
	anchor, home *node.Node
	socket       caps.Ticket
	heard        map[machine.Peer][]netmsg.Kind
	connection   node.Name
}

func newScene(t *testing.T, home int) *scene {
	chip := nodetest.New(2)
	s := &scene{T: t, chip: chip, anchor: chip.Nodes[0], home: chip.Nodes[home], heard: map[machine.Peer][]netmsg.Kind{}}
	s.anchor.Send = func(to machine.Peer, payload []byte) {
		if !to.IsClient() {
			chip.Sender(0)(to, payload)
			return
		}
		m, _ := codec.Decode(payload)
		if p, ok := m.(netmsg.Packet); ok {
			s.heard[to], s.connection = append(s.heard[to], p.Kind), p.Connection
		}
	}
	network := OpenNetwork(s.anchor, theJob, netmsg.Rules{Allowed: []netmsg.Route{{IP: theServer.ip, Port: theServer.port}}})
	s.socket, _ = New(s.home, 1, nil, network, abi.AF_INET, abi.SOCK_STREAM|abi.O_NONBLOCK, 0)
	return s
}

func (s *scene) call(op caps.Operation, want error) {
	s.Helper()
	s.drain()
	call := s.chip.Start(s.home.ID, func(t *node.Task, ask *node.Ask) (any, error) { return caps.DoCap[any](t, ask, s.socket.Cap, op) })
	if s.drain(); !call.Done || call.Err != want {
		s.Fatalf("%T gives %v, and not %v", op, call.Err, want)
	}
}

func (s *scene) connect(want error) {
	s.Helper()
	s.call(&Connect{To: theServer}, want)
}

func (s *scene) drain() {
	s.anchor.Drain()
	s.home.Drain()
	s.chip.Settle()
}

func (s *scene) offer(from machine.Peer) { AddGateway(s.anchor, from, netmsg.Offer{Job: theJob}) }

func (s *scene) says(from machine.Peer, p netmsg.Packet) {
	p.Connection = s.connection
	FromGateway(s.anchor, from, p)
}

func (s *scene) hears(gateway machine.Peer, want ...netmsg.Kind) {
	s.Helper()
	if s.drain(); !slices.Equal(s.heard[gateway], want) {
		s.Fatalf("the gateway hears %v, and not %v", s.heard[gateway], want)
	}
	delete(s.heard, gateway)
}

func (s *scene) establish(credit int) {
	s.offer(firstGateway)
	s.connect(abi.EINPROGRESS)
	s.hears(firstGateway, netmsg.Open)
	s.says(firstGateway, netmsg.Packet{Kind: netmsg.Opened, Credit: credit})
	s.connect(nil)
}

var scenes = map[string]func(*scene){
	"a connect waits for a gateway": func(s *scene) {
		s.connect(abi.EINPROGRESS)
		s.connect(abi.EALREADY)
		s.call(&Send{Bytes: []byte("x")}, abi.EAGAIN)
		s.offer(firstGateway)
		s.hears(firstGateway, netmsg.Open)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Reset, Errno: abi.EHOSTUNREACH})
		s.connect(abi.EHOSTUNREACH)
		s.connect(abi.EINPROGRESS)
	},
	"a connect times out": func(s *scene) {
		s.connect(abi.EINPROGRESS)
		s.home.BeginWindow(s.home.Date()+2*synTimeout, 0)
		s.home.FireTimers()
		s.connect(abi.ETIMEDOUT)
		s.offer(firstGateway)
		s.hears(firstGateway)
	},
	"a connect is abandoned": func(s *scene) {
		s.offer(firstGateway)
		s.connect(abi.EINPROGRESS)
		s.call(&Shutdown{How: abi.SHUT_RDWR}, nil)
		s.hears(firstGateway, netmsg.Open, netmsg.Reset)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Opened})
		s.call(Name{Peer: true}, abi.ENOTCONN)
	},
	"a connection is dissolved": func(s *scene) {
		s.establish(1)
		s.call(&Connect{}, nil)
		s.hears(firstGateway, netmsg.Reset)
	},
	"a displaced gateway is not heard": func(s *scene) {
		s.establish(1)
		s.offer(secondGateway)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Data, Bytes: []byte("x")})
		s.call(&Receive{Size: 1}, abi.ECONNRESET)
		s.call(&Send{Bytes: []byte("x")}, abi.EPIPE)
		s.hears(secondGateway)
	},
	"the job's end waits for credit": func(s *scene) {
		s.establish(1)
		s.call(&Send{Bytes: []byte("xy")}, nil)
		s.call(&Shutdown{How: abi.SHUT_WR}, nil)
		CloseNetwork(s.anchor, theJob)
		s.hears(firstGateway, netmsg.Data)
		s.says(firstGateway, netmsg.Packet{Credit: 1})
		s.hears(firstGateway, netmsg.Data, netmsg.Close)
	},
	"an answer does not reset what has left the chip": func(s *scene) {
		s.establish(netmsg.LeastWindow)
		s.call(&Send{Bytes: make([]byte, netmsg.LeastWindow)}, nil)
		s.call(&Shutdown{How: abi.SHUT_RDWR}, nil)
		CloseNetwork(s.anchor, theJob)
		s.hears(firstGateway, netmsg.Data, netmsg.End)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Data, Bytes: []byte("x")})
		s.hears(firstGateway)
		s.says(firstGateway, netmsg.Packet{Credit: netmsg.LeastWindow})
		s.hears(firstGateway, netmsg.Close)
	},
	"nor what still waits on the chip, and its sender is not held up": func(s *scene) {
		s.establish(1)
		s.call(&Send{Bytes: []byte("xy")}, nil)
		s.call(&Shutdown{How: abi.SHUT_RDWR}, nil)
		s.hears(firstGateway, netmsg.Data)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Data, Bytes: make([]byte, firstWindow)})
		s.hears(firstGateway, netmsg.Credit)
		s.says(firstGateway, netmsg.Packet{Credit: 1})
		s.hears(firstGateway, netmsg.Data, netmsg.End)
	},
	"what the job leaves behind is cut off": func(s *scene) {
		s.establish(1)
		CloseNetwork(s.anchor, theJob)
		s.hears(firstGateway, netmsg.Reset)
		s.call(&Receive{Size: 1}, abi.ECONNRESET)
	},
}

func TestUplinks(t *testing.T) {
	for name, play := range scenes {
		t.Run(name, func(t *testing.T) {
			for home := range 2 {
				s := newScene(t, home)
				play(s)
				s.socket.Drop(s.home)
				CloseNetwork(s.anchor, theJob)
				s.drain()
				for _, n := range s.chip.Nodes {
					if left := Leftovers(n) + ipc.Leftovers(n) + n.Sleepers(); left != 0 {
						t.Errorf("with the socket on kernel %d, kernel %d is left with %d things", home, n.ID, left)
					}
				}
			}
		})
	}
}

// Each socket is closed once it has been written, so that none gets a whole window by waiting for its turn.
func TestAJobsConnectionsShareOneWindow(t *testing.T) {
	const connections, each = 200, 128 << 10
	s := newScene(t, 1)
	network, underWay, closed, received := routerOf(s.anchor, theJob).rules, map[node.Name]int{}, 0, 0
	s.socket.Drop(s.home)
	hear := s.anchor.Send
	s.anchor.Send = func(to machine.Peer, payload []byte) {
		hear(to, payload)
		m, _ := codec.Decode(payload)
		if p, ok := m.(netmsg.Packet); ok {
			underWay[p.Connection], received = underWay[p.Connection]+len(p.Bytes), received+len(p.Bytes)
			if p.Kind == netmsg.Close {
				closed++
			}
		}
	}
	for range connections {
		s.socket, _ = New(s.home, 1, nil, network, abi.AF_INET, abi.SOCK_STREAM|abi.O_NONBLOCK, 0)
		if len(underWay) == 0 {
			s.offer(firstGateway)
		}
		s.connect(abi.EINPROGRESS)
		s.says(firstGateway, netmsg.Packet{Kind: netmsg.Opened, Credit: 2 << 20})
		s.call(&Send{Bytes: make([]byte, each)}, nil)
		s.socket.Drop(s.home)
	}
	if s.drain(); received > connections*each/2 || closed > 0 {
		t.Fatalf("a gateway that gives no credit has %d bytes, and %d connections no longer count", received, closed)
	}
	for before := -1; received > before; s.drain() {
		before = received
		for _, s.connection = range sortedNames(underWay) {
			if owed := underWay[s.connection]; owed >= netmsg.LeastWindow {
				underWay[s.connection] = 0
				s.says(firstGateway, netmsg.Packet{Credit: owed})
			}
		}
	}
	if received != connections*each || closed != connections || Leftovers(s.home) != 0 {
		t.Errorf("in the end it has %d bytes and %d ends, and the kernel %d things", received, closed, Leftovers(s.home))
	}
}
