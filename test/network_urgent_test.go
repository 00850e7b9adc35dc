package test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Each side sends "abc", whose last byte is urgent, and then "d".
func TestUrgentDataCrossesTheGateway(t *testing.T) {
	t.Parallel()
	got := make(chan string, 1)
	server := serveTCP(t, func(conn *net.TCPConn) {
		file, _ := conn.File()
		defer file.Close()
		fd, text, buffer := int(file.Fd()), "", make([]byte, 9)
		receive := func(flags int) bool {
			count, _, _ := unix.Recvfrom(fd, buffer, flags)
			text += string(buffer[:max(count, 0)])
			return count > 0
		}
		_ = unix.SetNonblock(fd, false)
		_ = unix.Sendto(fd, []byte("abc"), unix.MSG_OOB, nil)
		_ = unix.Sendto(fd, []byte("d"), 0, nil)
		for events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}; events[0].Revents == 0; {
			_, _ = unix.Poll(events, -1)
		}
		for receive(unix.MSG_OOB); receive(0); {
		}
		got <- text
	})
	const guest = `$s = IO::Socket::INET->new($ARGV[0]) or die; select undef, undef, undef, 0.02 until defined recv $s, $b, 1, MSG_OOB or ++$tries > 3000;
		print $b; until ($text =~ /d/) { sysread $s, $b, 9 or die; $text .= $b } print $text; send $s, "abc", MSG_OOB; send $s, "d", 0`
	expect(t, "what the job got", run(t, on(t, up(t, 3), "exec", "--allow-net", server, "perl", "-MIO::Socket::INET", "-MSocket", "-e", guest, server)), "cabd")
	expect(t, "what the server got", <-got, "cabd")
}
