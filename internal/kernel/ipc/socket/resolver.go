package socket

import (
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

// The chip's resolv.conf is empty, so resolvers ask port 53 of the loopback. For a job with a network, the asker's own kernel answers
// there from the job's rules, and no query leaves the chip. Other names are left to a guest's server, if there is one.

func init() { codec.Register(noteUnknown{}) }

const (
	dnsPort = 53
	dnsTTL  = 3600 // seconds
)

// resolve is route, for a datagram to dnsPort from a socket that has a network.
func (op *Send) resolve(t *node.Task, s *socket) error {
	var query dnsmessage.Message
	if query.Unpack(op.datagram) != nil || query.Response || query.OpCode != 0 || len(query.Questions) != 1 {
		return op.route(t, s)
	}
	q := query.Questions[0]
	reply := dnsmessage.Message{Questions: query.Questions, Header: dnsmessage.Header{
		ID: query.ID, Response: true, Authoritative: true, RecursionDesired: query.RecursionDesired, RecursionAvailable: true,
	}}
	name := strings.ToLower(strings.TrimSuffix(q.Name.String(), "."))
	switch i := slices.IndexFunc(s.network.Allowed, func(r netmsg.Route) bool { return r.Host == name && name != "" }); {
	case i < 0:
		if err := op.route(t, s); err != abi.ECONNREFUSED {
			return err
		}
		if op.survey.Len() == 0 && q.Type == dnsmessage.TypeA {
			op.survey.Ask(t, s.network.Name.Home, noteUnknown{s.network.Name, name})
		}
		if err := op.survey.Wait(); err != nil {
			return err
		}
		reply.RCode = dnsmessage.RCodeNameError
	case q.Type == dnsmessage.TypeA:
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET, TTL: dnsTTL},
			Body:   &dnsmessage.AResource{A: [4]byte(s.network.Allowed[i].IP[12:])},
		}}
	}
	if data, err := reply.Pack(); err == nil { // a reply may be dropped, as any datagram may
		_ = (&deliver{message: message{from: op.to, header: op.header}, data: data}).deliverUDP(t.Node, s)
	}
	return nil
}

// mostUnknown is how many names a job's user is told of.
const mostUnknown = 8

// noteUnknown says that a job has looked up a name that its rules do not give.
type noteUnknown struct {
	network node.Name
	name    string
}

func (u noteUnknown) Serve(t *node.Task) (any, error) {
	if r := routerNamed(t.Node, u.network); r != nil && len(r.unknown) < mostUnknown && !slices.Contains(r.unknown, u.name) {
		r.unknown = append(r.unknown, u.name)
	}
	return nil, nil
}
