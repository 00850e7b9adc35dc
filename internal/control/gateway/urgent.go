package gateway

import (
	"cmp"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// keepUrgentInline keeps reads from passing over an urgent byte. Linux still ends a read before one.
func keepUrgentInline(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil { // any error shows again in reading
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) })
	}
}

// readRun reads ordinary bytes, or one that is urgent.
func readRun(socket *net.TCPConn, buffer []byte) (count int, urgent bool, failure error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	err = raw.Read(func(fd uintptr) (done bool) {
		// Only a byte that has come can be known to be at the mark.
		if count, _, failure = unix.Recvfrom(int(fd), buffer[:1], unix.MSG_PEEK); failure != nil {
			return failure != unix.EAGAIN
		} else if count == 0 {
			failure = io.EOF
			return true
		}
		if atMark, _ := unix.IoctlGetInt(int(fd), unix.SIOCATMARK); atMark != 0 {
			buffer, urgent = buffer[:1], true
		}
		count, failure = unix.Read(int(fd), buffer)
		return true
	})
	return max(count, 0), urgent, cmp.Or(err, failure)
}
