package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// netuser builds testdata/netuser.
func netuser(t *testing.T) string {
	program := t.TempDir() + "/netuser"
	run(t, rig.GoForGuests(within(t, 1), "build", "-o", program, "./testdata/netuser"))
	return program
}

// serveTCP returns the address of a new server, which closes each connection after handling it.
func serveTCP(t *testing.T, handle func(*net.TCPConn)) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				handle(conn.(*net.TCPConn))
			}()
		}
	}()
	return l.Addr().String()
}

func echoTCP(conn *net.TCPConn)  { _, _ = io.Copy(struct{ io.Writer }{conn}, conn) }
func greetTCP(conn *net.TCPConn) { _, _ = io.WriteString(conn, "hello") }

// deafPort returns an address that the test holds, and does not listen on.
func deafPort(t *testing.T) string {
	fd := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))(t)
	t.Cleanup(func() { syscall.Close(fd) })
	must(0, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))(t)
	return fmt.Sprint("127.0.0.1:", must(syscall.Getsockname(fd))(t).(*syscall.SockaddrInet4).Port)
}

// netNoise is what netuser sends.
func netNoise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// echoed sends to a published port and half-closes, and wants it all back.
func echoed(address string, size int) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	sent := netNoise(size)
	go func() {
		_, _ = conn.Write(sent)
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	got, err := io.ReadAll(conn)
	if err == nil && !bytes.Equal(got, sent) {
		return fmt.Errorf("the %d bytes that came back are not the %d that were sent", len(got), size)
	}
	return err
}

func (s *session) publishedAt() string {
	s.awaitSaid("\n")
	return loopback.FindString(s.stderr.String())
}

func TestNetwork(t *testing.T) {
	t.Parallel()
	chip, user, hello, echo := up(t, 4), netuser(t), serveTCP(t, greetTCP), serveTCP(t, echoTCP)
	t.Run("only what is allowed", func(t *testing.T) {
		_, port, _ := strings.Cut(hello, ":")
		got := run(t, on(t, chip, "exec", "--allow-net", "A.test:80="+hello+",deaf.test:80="+deafPort(t), "--allow-net", "localhost:"+port+"="+hello,
			user, "dial", "a.TEST:80", hello, "[::1]:"+port, "deaf.test:80", "a.test:81", "b.test:80", echo))
		expect(t, "the outcomes", got, strings.Repeat("\"hello\" <nil>\n", 3)+`"" connection refused
"" network is unreachable
"" no such host
"" connection refused
`)
		begin(t, on(t, chip, "exec", "--allow-net", hello, user, "send", "b.test:80", "1")).ends(1, `no --allow-net gives: ["b.test"]`)
	})
	t.Run("not from a new namespace", func(t *testing.T) {
		expect(t, "the outcome", run(t, on(t, chip, "exec", "--allow-net", hello, "unshare", "-rn", "bash", "-c", "(: </dev/tcp/"+strings.Replace(hello, ":", "/", 1)+") 2>&1 | head -1")),
			"bash: connect: Network is unreachable\n")
	})
	t.Run("that job alone", func(t *testing.T) {
		allowed := begin(t, on(t, chip, "exec", "--allow-net", echo, "--publish", "0:7000", user, "talk", echo))
		allowed.await("talking")
		expect(t, "another job", run(t, on(t, chip, "exec", user, "dial", echo)), "\"\" connection refused\n")
		other := begin(t, on(t, chip, "exec", "--rm", user, "serve", ":7000"))
		defer other.kill()
		if other.await("listening"); echoed(allowed.publishedAt(), 1) == nil {
			t.Error("another job's listener is published")
		}
		allowed.enter("\n")
		allowed.ends(0)
	})
	t.Run("glibc and apt", func(t *testing.T) {
		web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, counted(100000)) }))
		defer web.Close()
		got := run(t, on(t, chip, "exec", "--allow-net", "deb.test:80="+web.Listener.Addr().String(), "--allow-net", "deb.test:81="+deafPort(t), "bash", "-c",
			`getent ahostsv4 deb.test | awk '{print $1; exit}'; getent hosts other.test; echo $?; (: </dev/tcp/deb.test/81) 2>&1 | head -1
			/usr/lib/apt/apt-helper -o Acquire::http::Proxy=DIRECT download-file http://deb.test/f /tmp/f >&2; cat /tmp/f`))
		expect(t, "the output", got, "198.18.0.1\n2\nbash: connect: Connection refused\n"+counted(100000))
	})
	t.Run("large and many", func(t *testing.T) {
		run(t, on(t, chip, "exec", "--allow-net", echo, user, "echo", echo, "1", "20000000"))
		run(t, on(t, chip, "exec", "--allow-net", echo, user, "echo", echo, "500", "10000"))
	})
	t.Run("the last bytes of a job", func(t *testing.T) {
		const size = 9 << 20
		whole := make(chan bool, 1)
		sink := serveTCP(t, func(conn *net.TCPConn) {
			got, err := io.ReadAll(conn)
			whole <- err == nil && bytes.Equal(got, netNoise(size))
		})
		if run(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", t.TempDir(), "--allow-net", sink, user, "send", sink, strconv.Itoa(size))); !<-whole {
			t.Error("the server did not get all of it, and a clean end")
		}
	})
	t.Run("back-pressure", func(t *testing.T) {
		const bound = 64 << 20
		leave, poured := make(chan struct{}), make(chan int, 1)
		stubborn := serveTCP(t, func(conn *net.TCPConn) {
			go func() {
				count, _ := conn.Write(make([]byte, bound))
				poured <- count
			}()
			<-leave
		})
		job := begin(t, on(t, chip, "exec", "--allow-net", stubborn, user, "flood", stubborn))
		job.await("\n")
		close(leave)
		sent, outcome, _ := strings.Cut(job.ends(0), "\n")
		expect(t, "what ends the guest's wait", outcome, "connection reset by peer\n")
		if received := <-poured; must(strconv.Atoi(sent))(t) >= bound || received >= bound {
			t.Errorf("with nobody reading, the guest wrote %s bytes and the server %d", sent, received)
		}
	})
	t.Run("in order with folders", func(t *testing.T) {
		dir := t.TempDir()
		copier := serveTCP(t, func(conn *net.TCPConn) {
			for _, err := conn.Read(make([]byte, 1)); err == nil; _, err = conn.Read(make([]byte, 1)) {
				text, _ := os.ReadFile(dir + "/asked")
				_ = os.WriteFile(dir+"/answered", text, 0o644)
				fmt.Fprintln(conn)
			}
		})
		got := run(t, on(t, chip, "exec", "--dir", dir, "--allow-net", "c.test:1="+copier, "bash", "-c",
			`exec 3<>/dev/tcp/c.test/1; for n in {1..30}; do echo $n >asked; echo >&3; read <&3; read got <answered; echo $got; done`))
		expect(t, "the copies", got, counted(30))
	})
	t.Run("publish", func(t *testing.T) {
		begin(t, on(t, chip, "exec", "--publish", echo+":80", "true")).ends(125, "--publish", "in use")
		for _, address := range []string{":7001", "127.0.0.1:7002", "[::1]:7003"} {
			job := begin(t, on(t, chip, "exec", "--publish", "0"+address[len(address)-5:], user, "serve", address))
			job.await("listening")
			must(0, errors.Join(echoed(job.publishedAt(), 0), echoed(job.publishedAt(), 6<<20)))(t)
			_ = job.cmd.Process.Signal(syscall.SIGTERM)
			job.ends(143)
		}
	})
	awaitNoJobs(t, chip)
}

// A countedEcho tells how its connections get on, and how they end.
type countedEcho struct {
	address string
	bytes   atomic.Int64
	ends    chan error
}

func newCountedEcho(t *testing.T) *countedEcho {
	e := &countedEcho{ends: make(chan error, 16)}
	e.address = serveTCP(t, func(conn *net.TCPConn) {
		_, err := io.Copy(conn, counting{conn, &e.bytes})
		e.ends <- err
	})
	return e
}

func (e *countedEcho) awaitMore(t *testing.T) {
	t.Helper()
	before := e.bytes.Load()
	waitUntil(t, "more is echoed", func() bool { return e.bytes.Load() > before+100000 })
}

func TestNetworkThroughFaults(t *testing.T) {
	t.Parallel()
	chip, user, echo := upWith(t, rookery(t), "--kernels", "3"), netuser(t), newCountedEcho(t)
	job := begin(t, on(t, chip, "exec", "--allow-net", "e.test:7="+echo.address, user, "talk", "e.test:7"))
	job.await("talking")
	job.kill()
	if err := <-echo.ends; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's connection to a killed client ended with %v", err)
	}
	job = begin(t, on(t, chip, "attach", awaitJob(t, chip, "running")))
	for _, kernel := range []string{"0", "1", "2"} {
		echo.awaitMore(t)
		run(t, on(t, chip, "fault", "kill", kernel))
		echo.awaitMore(t)
		run(t, on(t, chip, "fault", "restart", kernel))
		awaitWhole(t, chip)
	}
	job.enter("\n")
	expect(t, "what the guest saw", job.ends(0), "talking\nconnection reset by peer\ntalking\n<nil>\n")
	must(0, <-echo.ends)(t)
}

func TestNetworkOfDetachedJobs(t *testing.T) {
	t.Parallel()
	chip, user, echo := upWith(t, rookery(t), "--kernels", "3"), netuser(t), newCountedEcho(t)
	talker := detach(t, chip, "--allow-net", echo.address, user, "talk", echo.address)
	starter := begin(t, on(t, chip, "exec", "--detach", "--publish", "0:80", user, "serve", ":80"))
	server, address := strings.TrimSpace(starter.ends(0)), starter.publishedAt()
	waitUntil(t, "the published port answers", func() bool { return echoed(address, 100) == nil })
	echo.awaitMore(t)
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	echo.awaitMore(t)
	must(0, echoed(address, 100))(t)

	job := begin(t, on(t, chip, "attach", talker))
	job.await("talking")
	echo.awaitMore(t)
	job.enter("\n")
	expect(t, "what the guest saw", job.ends(0), "talking\n<nil>\n")
	run(t, on(t, chip, "kill", "--discard", server))
	waitUntil(t, "the gateways have gone", func() bool {
		for _, pid := range processesNaming(chip.State) {
			if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); bytes.Contains(args, []byte("_gateway")) {
				return false
			}
		}
		return true
	})
}

// The gateways are on a machine that is no host, and the host of the job's anchor is lost.
func TestNetworkFromOutside(t *testing.T) {
	t.Parallel()
	_, running, addresses, key := startHostsOf(t, equalCores(3))
	laptop, user, echo := rookery(t).With("ROOKERY_HOME", t.TempDir()), netuser(t), newCountedEcho(t)
	outside := func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", strings.Join(addresses[:], ","), "--key", key}, args...)...)
	}
	id := strings.TrimSpace(run(t, outside("exec", "--detach", "--via", "1", "--allow-net", "e.test:7="+echo.address, user, "talk", "e.test:7")))
	echo.awaitMore(t)
	running[1].kill()
	job := begin(t, outside("attach", id))
	job.await("talking")
	echo.awaitMore(t)
	job.enter("\n")
	expect(t, "what the guest saw", job.ends(0), "talking\n<nil>\n")
}
