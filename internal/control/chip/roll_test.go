package chip

import (
	"net"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Linux runs no program with a variable of over 128 KiB, and a few custom instructions make a description longer than that.
func TestALongBequestFitsAnExec(t *testing.T) {
	t.Setenv(bequestVariable, "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	s := Share{Listener: listener, Options: Options{Image: strings.Repeat("x", 1<<20)}}
	file, err := s.bequeath("state")
	check(t, err)
	defer file.Close()
	if got := os.Getenv(bequestVariable); got != strconv.Itoa(int(file.Fd())) {
		t.Fatalf("the variable is %.80q", got)
	}
	inherited, err := unix.Dup(int(file.Fd())) // since the next program closes its own
	check(t, err)
	t.Setenv(bequestVariable, strconv.Itoa(inherited))
	b, err := takeBequest()
	check(t, err)
	check(t, unix.Close(b.Listener))
	if b.State != "state" || b.Share.Image != s.Image || HasRolled() {
		t.Error("the bequest has changed, or is left for the host's children")
	}
}
