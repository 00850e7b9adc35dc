package socket

import (
	"maps"
	"math"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*SetOption)(nil)) }

// An Option is a level and a name, as setsockopt takes them.
type Option struct{ Level, Name int }

var (
	reuseAddress    = Option{abi.SOL_SOCKET, abi.SO_REUSEADDR}
	reusePort       = Option{abi.SOL_SOCKET, abi.SO_REUSEPORT}
	urgentInline    = Option{abi.SOL_SOCKET, abi.SO_OOBINLINE}
	passCredentials = Option{abi.SOL_SOCKET, abi.SO_PASSCRED}
	linger          = Option{abi.SOL_SOCKET, abi.SO_LINGER}
	sendBuffer      = Option{abi.SOL_SOCKET, abi.SO_SNDBUF}
	receiveBuffer   = Option{abi.SOL_SOCKET, abi.SO_RCVBUF}
	sendTimeout     = Option{abi.SOL_SOCKET, abi.SO_SNDTIMEO}
	receiveTimeout  = Option{abi.SOL_SOCKET, abi.SO_RCVTIMEO}
	broadcast       = Option{abi.SOL_SOCKET, abi.SO_BROADCAST}
	peekOffset      = Option{abi.SOL_SOCKET, abi.SO_PEEK_OFF}
	tcpCork         = Option{abi.IPPROTO_TCP, abi.TCP_CORK}
	noDelay         = Option{abi.IPPROTO_TCP, abi.TCP_NODELAY}
	only6           = Option{abi.IPPROTO_IPV6, abi.IPV6_V6ONLY}
	maxSegment      = Option{abi.IPPROTO_TCP, abi.TCP_MAXSEG}
	receiveLowWater = Option{abi.SOL_SOCKET, abi.SO_RCVLOWAT}
	timestamp       = Option{abi.SOL_SOCKET, abi.SO_TIMESTAMP}
	fineTimestamp   = Option{abi.SOL_SOCKET, abi.SO_TIMESTAMPNS}
	mark            = Option{abi.SOL_SOCKET, abi.SO_MARK}
	freeBind        = Option{abi.IPPROTO_IP, abi.IP_FREEBIND}
	congestion      = Option{abi.IPPROTO_TCP, abi.TCP_CONGESTION}
	netlinkGroup    = Option{abi.SOL_NETLINK, abi.NETLINK_PKTINFO}
)

// bufferSize is Linux's default for SO_SNDBUF and SO_RCVBUF, and its limit before doubling.
const bufferSize = 212992

// Linux's least SO_SNDBUF, SO_RCVBUF and TCP_MAXSEG.
var leastBuffer = map[Option]int{sendBuffer: 4608, receiveBuffer: 2304}

const leastSegment = 88

// defaults has every option that can be set. Those after the gap tune a network that is not
// there, and are only remembered.
var defaults = map[Option][]byte{
	reuseAddress: word(0), reusePort: word(0), passCredentials: word(0), only6: word(0), urgentInline: word(0), broadcast: word(0),
	linger: make([]byte, 8), sendTimeout: make([]byte, 16), receiveTimeout: make([]byte, 16),
	sendBuffer: word(bufferSize), receiveBuffer: word(bufferSize), tcpCork: word(0), noDelay: word(0), peekOffset: word(-1),
	ipv4.wantHops: word(0), ipv4.wantClass: word(0), ipv6.wantHops: word(0), ipv6.wantClass: word(0),
	ipv4.hops: word(64), ipv4.class: word(0), ipv6.hops: word(64), ipv6.class: word(0), ipv4.wantErrors: word(0), ipv6.wantErrors: word(0),
	ipv4.wantAddress: word(0), ipv6.wantAddress: word(0), timestamp: word(0), fineTimestamp: word(0), netlinkGroup: word(0),
	receiveLowWater: word(1), freeBind: word(0), wantOptions: word(0), wantEcho: word(0), wantDestination: word(0),

	{abi.SOL_SOCKET, abi.SO_DEBUG}:            word(0),
	{abi.SOL_SOCKET, abi.SO_DONTROUTE}:        word(0),
	{abi.SOL_SOCKET, abi.SO_KEEPALIVE}:        word(0),
	{abi.SOL_SOCKET, abi.SO_PRIORITY}:         word(0),
	maxSegment:                                word(536),
	{abi.IPPROTO_TCP, abi.TCP_KEEPIDLE}:       word(7200),
	{abi.IPPROTO_TCP, abi.TCP_KEEPINTVL}:      word(75),
	{abi.IPPROTO_TCP, abi.TCP_KEEPCNT}:        word(9),
	{abi.IPPROTO_TCP, abi.TCP_QUICKACK}:       word(1),
	{abi.IPPROTO_TCP, abi.TCP_USER_TIMEOUT}:   word(0),
	multicastHops:                             word(1),
	multicastHops4:                            word(1),
	multicastLoop:                             word(1),
	multicastLoop4:                            word(1),
	multicastInterface:                        word(0),
	multicastInterface4:                       word(0),
	mark:                                      word(0),
	congestion:                                congestionName("cubic"),
	{abi.IPPROTO_IP, abi.IP_MTU_DISCOVER}:     word(1),
	{abi.IPPROTO_IPV6, abi.IPV6_MTU_DISCOVER}: word(1),
	{abi.IPPROTO_TCP, abi.TCP_SYNCNT}:         word(6),
	{abi.IPPROTO_TCP, abi.TCP_DEFER_ACCEPT}:   word(0),
	{abi.IPPROTO_TCP, abi.TCP_FASTOPEN}:       word(0),
	{abi.IPPROTO_TCP, abi.TCP_NOTSENT_LOWAT}:  word(0),
}

// flags are the options that are on or off, and so read back as 1 or 0.
var flags = []Option{
	reuseAddress, reusePort, passCredentials, only6, urgentInline, broadcast, tcpCork, noDelay, linger,
	ipv4.wantHops, ipv4.wantClass, ipv6.wantHops, ipv6.wantClass, ipv4.wantErrors, ipv6.wantErrors,
	ipv4.wantAddress, ipv6.wantAddress, timestamp, fineTimestamp, netlinkGroup, freeBind, multicastLoop4, wantOptions, wantEcho, wantDestination,
	{abi.SOL_SOCKET, abi.SO_DEBUG}, {abi.SOL_SOCKET, abi.SO_DONTROUTE}, {abi.SOL_SOCKET, abi.SO_KEEPALIVE}, {abi.IPPROTO_TCP, abi.TCP_QUICKACK},
}

// ranges has the least and the greatest that Linux takes for some options.
var ranges = map[Option][2]int32{
	{abi.IPPROTO_IP, abi.IP_MTU_DISCOVER}:     {0, 5},
	{abi.IPPROTO_IPV6, abi.IPV6_MTU_DISCOVER}: {0, 5},
	{abi.IPPROTO_TCP, abi.TCP_SYNCNT}:         {1, math.MaxInt8},
	{abi.IPPROTO_TCP, abi.TCP_FASTOPEN}:       {0, math.MaxInt32},
	{abi.IPPROTO_TCP, abi.TCP_KEEPIDLE}:       {1, math.MaxInt16},
	{abi.IPPROTO_TCP, abi.TCP_KEEPINTVL}:      {1, math.MaxInt16},
	{abi.IPPROTO_TCP, abi.TCP_KEEPCNT}:        {1, math.MaxInt8},
	maxSegment:                                {0, math.MaxInt16},
	{abi.IPPROTO_TCP, abi.TCP_USER_TIMEOUT}:   {0, math.MaxInt32},
	multicastHops:                             {-1, math.MaxUint8},
	multicastLoop:                             {0, 1},
}

// forced has the options that need CAP_NET_ADMIN, each with the one that it sets.
var forced = map[Option]Option{{abi.SOL_SOCKET, abi.SO_SNDBUFFORCE}: sendBuffer, {abi.SOL_SOCKET, abi.SO_RCVBUFFORCE}: receiveBuffer, mark: mark}

func congestionName(name string) []byte { return append([]byte(name), make([]byte, 16-len(name))...) }

func word(v int) []byte { return le.AppendUint32(nil, uint32(v)) }

// options are those that have been set. A value is never written to.
type options map[Option][]byte

func (o options) clone() options { return maps.Clone(o) }

func (o options) get(option Option) []byte {
	if value := o[option]; value != nil {
		return value
	}
	return defaults[option]
}

func (o options) number(option Option) int { return int(le.Uint32(o.get(option))) }
func (o options) on(option Option) bool    { return o.number(option) != 0 }

// abortive reports whether the socket is to linger for no time, which resets its connection.
func (o options) abortive() bool {
	return o.on(linger) && le.Uint32(o.get(linger)[4:]) == 0
}

func timeval(b []byte) abi.Timespec {
	return abi.Timeval{Sec: int64(le.Uint64(b)), Usec: int64(le.Uint64(b[8:]))}.Timespec()
}

func (s *socket) hasLevel(level int) error {
	switch {
	case level == abi.SOL_SOCKET:
		return nil
	case s.unix():
		return abi.EOPNOTSUPP
	case s.netlink():
		if level == abi.SOL_NETLINK {
			return nil
		}
	case level == abi.IPPROTO_IP, level == protocolOf(s.family, s.kind), level == abi.IPPROTO_IPV6 && s.family == abi.AF_INET6:
		return nil
	}
	return abi.ENOPROTOOPT
}

// SetOption is the Operation of setsockopt.
type SetOption struct {
	Option Option
	Value  []byte
	// Faults says that the value is at a bad address.
	Faults bool
	By     *cred.Credentials

	amend node.Ask
}

// Apply implements caps.Operation.
func (op *SetOption) Apply(t *node.Task, d *caps.Description) (any, error) {
	if op.amend.Begun() {
		return nil, op.told(t)
	}
	s, err := of(d, 0)
	if err == nil {
		err = s.hasLevel(op.Option.Level)
	}
	if err != nil {
		return nil, err
	}
	value, err := op.checked(s)
	if err != nil {
		return nil, err
	}
	var number int32
	if len(value) > 0 {
		number = int32(le.Uint32(value))
	}
	switch op.Option {
	case sendBuffer, receiveBuffer:
		value = word(max(2*min(int(le.Uint32(value)), bufferSize), leastBuffer[op.Option]))
		s.activity.Changed() // there may be room now
	case ipv4.class:
		const congestionBits = 3 // are TCP's own
		if s.kind == abi.SOCK_STREAM {
			number &^= congestionBits
		}
		value = word(int(uint8(number)))
	case ipv4.wantErrors, ipv6.wantErrors:
		if number == 0 {
			s.bounces = nil
		}
	case receiveLowWater:
		if err := s.ahead.Settle(t); err != nil {
			return nil, err
		}
		value = word(max(1, int(min(uint32(number), math.MaxInt32))))
		s.activity.Wake()
	case timestamp, fineTimestamp: // each ends the other
		delete(s.options, timestamp)
		delete(s.options, fineTimestamp)
	case linger:
		if number == 0 { // the time stays
			value = append(word(0), s.options.get(linger)[4:]...)
		}
	case maxSegment:
		if number != 0 && number < leastSegment {
			return nil, abi.EINVAL
		}
	case ipv4.hops, ipv6.hops, ipv6.class, multicastHops, multicastHops4:
		switch {
		case number == -1:
			value = defaults[op.Option]
		case number < 0, number > 255, number == 0 && op.Option == ipv4.hops:
			return nil, abi.EINVAL
		}
	case peekOffset:
		if s.netlink() {
			return nil, abi.EOPNOTSUPP
		} else if err := s.ahead.Settle(t); err != nil {
			return nil, err
		}
		s.inbox.peekAt = int(number)
	case sendTimeout, receiveTimeout:
		if !timeval(value).Valid() {
			return nil, abi.EDOM
		}
	}
	if s.options == nil {
		s.options = options{}
	}
	s.options[op.Option] = value
	if op.Option == tcpCork && !s.options.on(tcpCork) || op.Option == noDelay && s.options.on(noDelay) {
		s.uncork(t.Node)
	}
	if (op.Option == reuseAddress || op.Option == reusePort) && s.bound && !s.unix() && !s.netlink() {
		s.reuses = s.reuses || s.options.on(reuseAddress)
		_ = s.amend(t, &op.amend, s.listening)
		return nil, op.told(t)
	}
	return nil, nil
}

// checked returns the value in the form in which it is kept, or the error that Linux finds first.
func (op *SetOption) checked(s *socket) ([]byte, error) {
	value, level := op.Value, op.Option.Level
	switch {
	case op.Option == congestion && len(value) > 0 && !op.Faults:
		if name, _, _ := strings.Cut(string(value), "\x00"); name == "cubic" || name == "reno" {
			return congestionName(name), nil
		}
		return nil, abi.ENOENT
	case len(value) < 4 && (level == abi.SOL_SOCKET || level == abi.IPPROTO_TCP):
		return nil, abi.EINVAL
	case op.Faults:
		return nil, abi.EFAULT
	case op.Option == headerOptions:
		return checkHeaderOptions(value)
	}
	value, err := s.checkMulticast(op.Option, value)
	if err != nil {
		return nil, err
	}
	needsByte := op.Option == ipv4.hops || op.Option == freeBind || op.Option == multicastLoop4
	if len(value) < 4 && level == abi.IPPROTO_IP && (len(value) > 0 || !needsByte) { // a byte will do, or for most nothing
		value = word(int(append(slices.Clip(value), 0)[0]))
	}
	if plain, privileged := forced[op.Option]; privileged {
		if !op.By.CapableIn(s.owner(), abi.CAP_NET_ADMIN) {
			return nil, abi.EPERM
		}
		op.Option = plain
	}
	size := len(defaults[op.Option])
	switch {
	case size == 0:
		return nil, abi.ENOPROTOOPT
	case len(value) < size, op.Option == only6 && s.own.port != 0:
		return nil, abi.EINVAL
	}
	number := int32(le.Uint32(value))
	if allowed, bounded := ranges[op.Option]; bounded && (number < allowed[0] || number > allowed[1]) {
		return nil, abi.EINVAL
	} else if number != 0 && slices.Contains(flags, op.Option) {
		return append(word(1), value[4:size]...), nil
	}
	return value[:size], nil
}

// told waits for the port's home. The option is set whatever that says.
func (op *SetOption) told(t *node.Task) error {
	if op.amend.Do(t, 0, nil) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// patience is how long one call may wait. It can travel with a request.
type patience struct {
	begun, nonblocking bool
	timeout, deadline  int64 // zero for none, and until the first wait
}

func (s *socket) patience(nonblocking bool, timeout Option) patience {
	return patience{begun: true, nonblocking: nonblocking, timeout: timeval(s.options.get(timeout)).Nanoseconds()}
}

func (p *patience) begin(s *socket, nonblocking bool, timeout Option) {
	if !p.begun {
		*p = s.patience(nonblocking, timeout)
	}
}

// wait waits for s to change. With a timeout, a call is not restarted after a handler.
func (p *patience) wait(t *node.Task, s *socket) error {
	err := s.activity.Wait(t, p.nonblocking)
	if p.timeout == 0 || p.nonblocking {
		return err
	}
	now := t.Node.Now()
	if p.deadline == 0 {
		p.deadline = now + p.timeout
	}
	switch {
	case err != node.ErrWait:
		return abi.EINTR
	case now >= p.deadline:
		return abi.EAGAIN
	}
	return t.WakeAt(p.deadline)
}
