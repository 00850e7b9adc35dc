package procfs

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// /proc/net, /proc/sys/net and /sys/class/net.

const (
	socketColumns = "st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode"
	ipv4Heading   = "  sl  local_address rem_address   " + socketColumns
	ipv6Heading   = "  sl  local_address                         remote_address                        " + socketColumns
	udpColumns    = " ref pointer drops"
)

var networkFiles = []fixedFile{
	{"net/dev", devices},
	{"net/if_inet6", addresses6},
	{"net/tcp", ipTable(abi.AF_INET, abi.SOCK_STREAM, ipv4Heading)},
	{"net/tcp6", ipTable(abi.AF_INET6, abi.SOCK_STREAM, ipv6Heading)},
	{"net/udp", ipTable(abi.AF_INET, abi.SOCK_DGRAM, ipv4Heading+udpColumns)},
	{"net/udp6", ipTable(abi.AF_INET6, abi.SOCK_DGRAM, ipv6Heading+udpColumns)},
	{"net/unix", fromSockets(unixTable)},
	{"net/snmp", fromSockets(snmp)},
	{"net/sockstat", fromSockets(sockstat)},
	{"net/sockstat6", fromSockets(sockstat6)},

	// A chip has no raw sockets and no neighbours, and its only routes are in the local table, which these do not show.
	{"net/raw", constant(ipv4Heading + udpColumns)},
	{"net/raw6", constant(ipv6Heading + udpColumns)},
	{"net/arp", constant("IP address       HW type     Flags       HW address            Mask     Device")},
	{"net/route", constant("Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT")},
}

var networkLimits = []fixedFile{
	{"sys/net/ipv4/conf/lo/forwarding", constant("0")},
	{"sys/net/ipv4/ip_forward", constant("0")},
	{"sys/net/core/somaxconn", number(socket.MaxBacklog)},
	{"sys/net/core/rmem_default", number(socket.BufferSize)},
	{"sys/net/core/rmem_max", number(socket.BufferSize)},
	{"sys/net/core/wmem_default", number(socket.BufferSize)},
	{"sys/net/core/wmem_max", number(socket.BufferSize)},
	{"sys/net/ipv4/ip_forward", constant("0")},
	{"sys/net/ipv4/ip_local_port_range", constant(fmt.Sprintf("%d\t%d", socket.FirstFreePort, socket.LastFreePort))},
	{"sys/net/ipv6/bindv6only", constant("0")},
	{"sys/net/ipv6/conf/all/disable_ipv6", constant("0")},
	{"sys/net/ipv6/conf/lo/disable_ipv6", constant("0")},
}

const interfaceFolder = "devices/virtual/net/" + socket.InterfaceName

var interfaceLinks = []fixedLink{
	{"class/net/" + socket.InterfaceName, "../../" + interfaceFolder}, {interfaceFolder + "/subsystem", "../../../../class/net"},
}

func interfaceFiles() []fixedFile {
	const lo = interfaceFolder + "/"
	bytes := fromTraffic(func(t socket.Traffic) string { return fmt.Sprintln(t.Bytes) })
	packets := fromTraffic(func(t socket.Traffic) string { return fmt.Sprintln(t.Packets) })
	return []fixedFile{
		{lo + "addr_len", constant("6")},
		{lo + "address", constant("00:00:00:00:00:00")},
		{lo + "broadcast", constant("00:00:00:00:00:00")},
		{lo + "carrier", constant("1")},
		{lo + "flags", constant("0x9")},
		{lo + "ifindex", number(socket.InterfaceIndex)},
		{lo + "iflink", number(socket.InterfaceIndex)},
		{lo + "mtu", number(socket.InterfaceMTU)},
		{lo + "operstate", constant("unknown")},
		{lo + "tx_queue_len", number(socket.InterfaceQueue)},
		{lo + "type", number(socket.InterfaceType)},
		{lo + "uevent", constant(fmt.Sprintf("INTERFACE=%s\nIFINDEX=%d", socket.InterfaceName, socket.InterfaceIndex))},
		{lo + "statistics/rx_bytes", bytes},
		{lo + "statistics/tx_bytes", bytes},
		{lo + "statistics/rx_packets", packets},
		{lo + "statistics/tx_packets", packets},
	}
}

// fromTraffic is for /sys, which shows the chip's own network to all.
func fromTraffic(text func(socket.Traffic) string) reader {
	return func(t *node.Task, q *fs.Query, _ int) (string, error) {
		readerOf(t, q).NoteReading("the counts of the network's traffic")
		traffic, err := socket.TotalTraffic(t, &q.Round, 0)
		return text(traffic), err
	}
}

func fromSockets(text func([]socket.Listed) string) reader {
	return func(t *node.Task, q *fs.Query, _ int) (string, error) {
		all, err := socket.List(t, &q.Round, readersNetwork(q))
		for i := range all {
			all[i].UID, all[i].Inode = q.Credentials.Users().Show(cred.UserIDs, all[i].UID), readerOf(t, q).ShowInode(all[i].Inode, abi.S_IFSOCK)
		}
		return text(all), err
	}
}

func readersNetwork(q *fs.Query) namespace.ID { return q.Credentials.Namespace(cred.NetworkKind).ID }

func addresses6(t *node.Task, q *fs.Query, _ int) (string, error) {
	if lo, err := socket.InterfaceOf(t, q.Credentials); !lo.Up {
		return "", err
	}
	return "00000000000000000000000000000001 01 80 10 80       lo\n", nil
}

func devices(t *node.Task, q *fs.Query, _ int) (string, error) {
	traffic, err := socket.TotalTraffic(t, &q.Round, readersNetwork(q))
	return fmt.Sprintf(`Inter-|   Receive                                                |  Transmit
 face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
%6s: %7d %7d    0    0    0     0          0         0 %8[2]d %7d    0    0    0     0       0          0
`, socket.InterfaceName, traffic.Bytes, traffic.Packets), err
}

func inTable(all []socket.Listed, family, kind int) []socket.Listed {
	return slices.DeleteFunc(slices.Clone(all), func(s socket.Listed) bool { return !s.InTable(family, kind) })
}

// ipTable has no timer for any socket, since what is sent arrives at once.
// The address of the kernel's record is hidden, as it is from a user on Linux.
func ipTable(family, kind int, heading string) reader {
	return fromSockets(func(all []socket.Listed) string {
		var b strings.Builder
		fmt.Fprintln(&b, heading)
		for i, s := range inTable(all, family, kind) {
			fmt.Fprintf(&b, "%4d: %s %s %02X %08X:%08X 00:00000000 00000000 %5d        0 %d 1 0000000000000000 0\n",
				i, endpoint(s.Own), endpoint(s.Peer), s.State, s.Unsent*oneIf(s.State != socket.Listening), s.Unread, s.UID, s.Inode)
		}
		return b.String()
	})
}

// endpoint writes an address as words in the machine's byte order, and then its port.
func endpoint(a socket.Address) (text string) {
	for word := range slices.Chunk(a.IP(), 4) {
		text += fmt.Sprintf("%08X", binary.LittleEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text, a.Port())
}

func unixTable(all []socket.Listed) string {
	const acceptsConnections, unconnected, connected = 1 << 16, 1, 3
	var b strings.Builder
	b.WriteString("Num       RefCount Protocol Flags    Type St Inode Path\n")
	for _, s := range all {
		if s.Family != abi.AF_UNIX {
			continue
		}
		state, path := unconnected, ""
		if s.State == socket.Established {
			state = connected
		}
		if s.Own.Path != "" {
			path = " " + strings.ReplaceAll(s.Own.Path, "\x00", "@")
		}
		fmt.Fprintf(&b, "0000000000000000: %08X 00000000 %08X %04X %02X %5d%s\n",
			2+oneIf(s.PeerInode != 0), acceptsConnections*oneIf(s.State == socket.Listening), s.Kind, state, s.Inode, path)
	}
	return b.String()
}

func sockstat(all []socket.Listed) string {
	tcp := 0
	for _, s := range all {
		tcp += oneIf(s.Kind == abi.SOCK_STREAM && s.Family != abi.AF_UNIX)
	}
	return fmt.Sprintf("sockets: used %d\nTCP: inuse %d orphan 0 tw 0 alloc %d\nUDP: inuse %d\nRAW: inuse 0\nFRAG: inuse 0 memory 0\n",
		len(all), len(inTable(all, abi.AF_INET, abi.SOCK_STREAM)), tcp, len(inTable(all, abi.AF_INET, abi.SOCK_DGRAM)))
}

func sockstat6(all []socket.Listed) string {
	return fmt.Sprintf("TCP6: inuse %d\nUDP6: inuse %d\nRAW6: inuse 0\nFRAG6: inuse 0 memory 0\n",
		len(inTable(all, abi.AF_INET6, abi.SOCK_STREAM)), len(inTable(all, abi.AF_INET6, abi.SOCK_DGRAM)))
}

// snmp has the one counter that is kept.
func snmp(all []socket.Listed) string {
	established := 0
	for _, s := range all {
		established += oneIf(s.Kind == abi.SOCK_STREAM && s.Family != abi.AF_UNIX && (s.State == socket.Established || s.State == socket.CloseWait))
	}
	return fmt.Sprintf("Tcp: CurrEstab\nTcp: %d\n", established)
}
