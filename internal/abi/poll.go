package abi

// Events of poll and epoll, which share their numbers.
const (
	POLLIN     = 0x1
	POLLPRI    = 0x2
	POLLOUT    = 0x4
	POLLERR    = 0x8
	POLLHUP    = 0x10
	POLLNVAL   = 0x20
	POLLRDNORM = 0x40
	POLLRDBAND = 0x80
	POLLWRNORM = 0x100
	POLLRDHUP  = 0x2000
)

// Flags of an epoll event.
const (
	EPOLLEXCLUSIVE = 1 << 28
	EPOLLWAKEUP    = 1 << 29
	EPOLLONESHOT   = 1 << 30
	EPOLLET        = 1 << 31
)

// Commands of epoll_ctl.
const (
	EPOLL_CTL_ADD = iota + 1
	EPOLL_CTL_DEL
	EPOLL_CTL_MOD
)
