package hostnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/wait"
)

func TestADialFromADeadPortIsMadeFromAnother(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	filter := func(program ...unix.SockFilter) {
		raw, err := listener.SyscallConn()
		if err == nil {
			_ = raw.Control(func(fd uintptr) {
				err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
			})
		}
		if errors.Is(err, unix.EPERM) { // newer versions of Linux let no other user filter TCP
			need.Root(t, "to filter a socket")
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	drop, pass := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16}
	filter(drop)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialled := make(chan error, 1)
	go func() {
		conn, err := dialTCP(ctx, listener.Addr().String(), time.Minute)
		if err == nil {
			conn.Close()
		}
		dialled <- err
	}()
	synSent := regexp.MustCompile(fmt.Sprintf(`:(\w{4}) \w{8}:%04X 02 `, listener.Addr().(*net.TCPAddr).Port))
	var found [][]byte
	if err := wait.Until(ctx, func() bool {
		sockets, _ := os.ReadFile("/proc/net/tcp")
		found = synSent.FindSubmatch(sockets)
		return found != nil
	}); err != nil {
		t.Fatal("no dial has begun:", err)
	}
	dead, _ := strconv.ParseUint(string(found[1]), 16, 16)
	loadSourcePort := unix.SockFilter{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS}
	filter(loadSourcePort, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(dead), Jf: 1}, drop, pass)
	if err := <-dialled; err != nil {
		t.Error(err)
	}

	listener.Close()
	if _, err := dialTCP(ctx, listener.Addr().String(), time.Minute); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial of a closed port gave %v", err)
	}
}
