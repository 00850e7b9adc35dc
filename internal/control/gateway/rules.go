package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/lazy"
)

// mostRules bounds each of a job's lists, which travel with its processes.
const mostRules = 256

// firstStandIn begins the addresses that names resolve to in a guest. RFC 2544 keeps them off the Internet.
var firstStandIn = netip.MustParseAddr("198.18.0.1")

var hostName = lazy.Regexp(`^([a-z0-9_-]{1,63}\.)*[a-z0-9_-]{1,63}$`)

// An endpoint has a name in lower case, or an address in its shortest form.
type endpoint struct {
	host string
	port uint16
}

func (e endpoint) String() string { return net.JoinHostPort(e.host, strconv.Itoa(int(e.port))) }

func parseEndpoint(text string) (e endpoint, err error) {
	host, port, err := net.SplitHostPort(strings.TrimSpace(text))
	if err != nil || strings.Contains(text, "/") {
		return e, errors.New("write HOST:PORT, such as example.org:443 or [::1]:8080")
	}
	if e.port, err = parsePort(port, 1); err != nil {
		return e, err
	}
	if ip, err := netip.ParseAddr(host); err == nil && !ip.IsUnspecified() && !ip.IsMulticast() {
		e.host = ip.Unmap().String()
		return e, nil
	}
	const longestName = 253
	e.host = strings.ToLower(strings.TrimSuffix(host, "."))
	if !hostName().MatchString(e.host) || len(e.host) > longestName || strings.Trim(e.host, "0123456789.") == "" {
		return e, fmt.Errorf("%q is neither the name nor the address of one host", host)
	}
	return e, nil
}

func parsePort(text string, least uint64) (uint16, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port < least {
		return 0, fmt.Errorf("%q is no port: give a number from %d to 65535", text, least)
	}
	return uint16(port), nil
}

// An allowance leads from what guests ask for to a server.
type allowance struct{ asked, server endpoint }

func parseAllowance(text string) (a allowance, err error) {
	asked, server, redirected := strings.Cut(text, "=")
	if a.asked, err = parseEndpoint(asked); err != nil || !redirected {
		return allowance{a.asked, a.asked}, err
	}
	a.server, err = parseEndpoint(server)
	return a, err
}

func parsePublished(text string) (p netmsg.Port, _ error) {
	host, guest, both := strings.Cut(strings.TrimPrefix(strings.TrimSuffix(strings.TrimSpace(text), "/tcp"), loopback+":"), ":")
	if !both {
		guest = host
	} else if strings.Contains(guest, ":") {
		return p, errors.New("write [HOST_PORT:]PORT; it is opened on " + loopback + " alone")
	}
	var errHost, errGuest error
	p.Host, errHost = parsePort(host, 0)
	p.Guest, errGuest = parsePort(guest, 1)
	return p, cmp.Or(errGuest, errHost)
}

// ParseRules reads the values of --allow-net and --publish.
func ParseRules(allow, publish []string) (rules netmsg.Rules, _ error) {
	if max(len(allow), len(publish)) > mostRules {
		return rules, fmt.Errorf("--allow-net and --publish each take at most %d entries", mostRules)
	}
	var allowances []allowance
	for _, text := range allow {
		a, err := parseAllowance(text)
		if err != nil {
			return rules, fmt.Errorf("--allow-net %q: %w", text, err)
		}
		if i := slices.IndexFunc(allowances, func(old allowance) bool { return old.asked == a.asked }); i < 0 {
			allowances = append(allowances, a)
		} else if allowances[i] != a {
			return rules, fmt.Errorf("--allow-net %q: %v leads to %v already", text, a.asked, allowances[i].server)
		}
	}
	rules.Allowed = routes(allowances)
	for _, text := range publish {
		p, err := parsePublished(text)
		if err != nil {
			return rules, fmt.Errorf("--publish %q: %w", text, err)
		}
		rules.Published = append(rules.Published, p)
	}
	return rules, nil
}

// routes gives each name an address that no other host of the list has.
func routes(allowances []allowance) (all []netmsg.Route) {
	addresses := map[string][]netip.Addr{"localhost": {netip.MustParseAddr(loopback), netip.IPv6Loopback()}} // as in the chip's /etc/hosts
	for _, a := range allowances {
		if ip, err := netip.ParseAddr(a.asked.host); err == nil {
			addresses[a.asked.host] = []netip.Addr{ip}
		}
	}
	standIn := firstStandIn
	for _, a := range allowances {
		name := a.asked.host
		for ; addresses[name] == nil; standIn = standIn.Next() {
			if addresses[standIn.String()] == nil {
				addresses[name] = []netip.Addr{standIn}
			}
		}
		for _, ip := range addresses[name] {
			route := netmsg.Route{IP: ip.As16(), Port: a.asked.port, Server: a.server.String()}
			if name != ip.String() && ip.Is4() {
				route.Host = name
			}
			all = append(all, route)
		}
	}
	return all
}
