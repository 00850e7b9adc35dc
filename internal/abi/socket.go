package abi

// Address families.
const (
	AF_UNSPEC  = 0
	AF_UNIX    = 1
	AF_INET    = 2
	AF_INET6   = 10
	AF_NETLINK = 16
)

// Types of socket. The flags O_NONBLOCK and O_CLOEXEC may be added to one.
const (
	SOCK_STREAM    = 1
	SOCK_DGRAM     = 2
	SOCK_RAW       = 3
	SOCK_SEQPACKET = 5
	SOCK_MAX       = 11
	SOCK_TYPE_MASK = 0xf
)

// Protocols, which are also the levels of their options.
const (
	IPPROTO_IP   = 0
	SOL_SOCKET   = 1
	IPPROTO_TCP  = 6
	IPPROTO_UDP  = 17
	IPPROTO_IPV6 = 41
	IPPROTO_MAX  = 263
	SOL_NETLINK  = 270
)

// The protocols of netlink that a chip has.
const (
	NETLINK_ROUTE     = 0
	NETLINK_SOCK_DIAG = 4
)

// Options at SOL_SOCKET.
const (
	SO_DEBUG       = 1
	SO_REUSEADDR   = 2
	SO_TYPE        = 3
	SO_ERROR       = 4
	SO_DONTROUTE   = 5
	SO_BROADCAST   = 6
	SO_SNDBUF      = 7
	SO_RCVBUF      = 8
	SO_KEEPALIVE   = 9
	SO_OOBINLINE   = 10
	SO_PRIORITY    = 12
	SO_LINGER      = 13
	SO_REUSEPORT   = 15
	SO_PASSCRED    = 16
	SO_PEERCRED    = 17
	SO_RCVTIMEO    = 20
	SO_SNDTIMEO    = 21
	SO_ACCEPTCONN  = 30
	SO_PROTOCOL    = 38
	SO_DOMAIN      = 39
	SO_PEEK_OFF    = 42
	SO_RCVLOWAT    = 18
	SO_SNDLOWAT    = 19
	SO_TIMESTAMP   = 29
	SO_SNDBUFFORCE = 32
	SO_RCVBUFFORCE = 33
	SO_TIMESTAMPNS = 35
	SO_MARK        = 36
	SO_PEERGROUPS  = 59
)

// Options of the protocols.
const (
	IP_TOS              = 1
	IP_OPTIONS          = 4
	IP_RECVOPTS         = 6
	IP_RETOPTS          = 7
	IP_RECVORIGDSTADDR  = 20
	IP_PKTOPTIONS       = 9
	IP_MULTICAST_IF     = 32
	IP_MULTICAST_TTL    = 33
	IP_MULTICAST_LOOP   = 34
	IP_ADD_MEMBERSHIP   = 35
	IP_TTL              = 2
	IP_PKTINFO          = 8
	IP_MTU_DISCOVER     = 10
	IP_MTU              = 14
	IP_FREEBIND         = 15
	IP_RECVERR          = 11
	IP_RECVTTL          = 12
	IP_RECVTOS          = 13
	TCP_NODELAY         = 1
	TCP_MAXSEG          = 2
	TCP_CORK            = 3
	TCP_KEEPIDLE        = 4
	TCP_KEEPINTVL       = 5
	TCP_KEEPCNT         = 6
	TCP_SYNCNT          = 7
	TCP_DEFER_ACCEPT    = 9
	TCP_INFO            = 11
	TCP_CONGESTION      = 13
	TCP_FASTOPEN        = 23
	TCP_NOTSENT_LOWAT   = 25
	TCP_QUICKACK        = 12
	TCP_USER_TIMEOUT    = 18
	IPV6_UNICAST_HOPS   = 16
	IPV6_RECVERR        = 25
	IPV6_V6ONLY         = 26
	IPV6_RECVHOPLIMIT   = 51
	IPV6_HOPLIMIT       = 52
	IPV6_RECVTCLASS     = 66
	IPV6_TCLASS         = 67
	IPV6_MULTICAST_IF   = 17
	IPV6_MULTICAST_HOPS = 18
	IPV6_MULTICAST_LOOP = 19
	IPV6_ADD_MEMBERSHIP = 20
	IPV6_MTU_DISCOVER   = 23
	IPV6_MTU            = 24
	IPV6_RECVPKTINFO    = 49
	IPV6_PKTINFO        = 50
	NETLINK_PKTINFO     = 3
)

// Flags of a message.
const (
	MSG_OOB          = 0x1
	MSG_PEEK         = 0x2
	MSG_CTRUNC       = 0x8
	MSG_TRUNC        = 0x20
	MSG_DONTWAIT     = 0x40
	MSG_WAITALL      = 0x100
	MSG_ERRQUEUE     = 0x2000
	MSG_NOSIGNAL     = 0x4000
	MSG_MORE         = 0x8000
	MSG_WAITFORONE   = 0x10000
	MSG_CMSG_CLOEXEC = 0x40000000
)

// SIOCATMARK asks whether a socket's next byte is out of band.
const SIOCATMARK = 0x8905

// These are F_SETOWN and F_GETOWN, for a socket.
const (
	FIOSETOWN = 0x8901
	SIOCSPGRP = 0x8902
	FIOGETOWN = 0x8903
	SIOCGPGRP = 0x8904
)

// The ioctls that describe an interface, and the size of its name.
const (
	SIOCGIFNAME    = 0x8910
	SIOCGIFCONF    = 0x8912
	SIOCGIFFLAGS   = 0x8913
	SIOCSIFFLAGS   = 0x8914
	SIOCGIFADDR    = 0x8915
	SIOCGIFNETMASK = 0x891b
	SIOCGIFMTU     = 0x8921
	SIOCGIFHWADDR  = 0x8927
	SIOCGIFTXQLEN  = 0x8942
	SIOCETHTOOL    = 0x8946
	SIOCGIFINDEX   = 0x8933
	IFNAMSIZ       = 16
)

// What shutdown ends.
const (
	SHUT_RD = iota
	SHUT_WR
	SHUT_RDWR
)

// Kinds of control message, and the most descriptors that one may carry.
const (
	SCM_RIGHTS      = 1
	SCM_CREDENTIALS = 2
	SCM_MAX_FD      = 253
)

// Sizes of the socket addresses.
const (
	SockaddrInSize      = 16
	SockaddrIn6Size     = 28
	SockaddrUnSize      = 110
	SockaddrStorageSize = 128
)

// Msghdr is struct msghdr.
type Msghdr struct {
	Name       uint64
	NameLen    uint32
	_          uint32
	Iov        uint64
	IovLen     uint64
	Control    uint64
	ControlLen uint64
	Flags      uint32
	_          uint32
}

// Where a Msghdr keeps the fields that recvmsg fills in, and the layout of struct mmsghdr.
const (
	MsghdrNameLen    = 8
	MsghdrControlLen = 40
	MsghdrFlags      = 48
	MmsghdrLen       = 56
	MmsghdrSize      = 64
)

// CmsghdrSize is the size of struct cmsghdr: a 64-bit length, a level and a type.
const CmsghdrSize = 16

// EFD_SEMAPHORE makes each read of an eventfd take one.
const EFD_SEMAPHORE = 1

// Flags of timerfd_settime.
const (
	TFD_TIMER_ABSTIME       = 1
	TFD_TIMER_CANCEL_ON_SET = 2
)
