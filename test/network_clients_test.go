package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// bashAddress is how bash names a TCP server.
func bashAddress(address string) string { return "/dev/tcp/" + strings.Replace(address, ":", "/", 1) }

func TestAConnectionOfADetachedJobOutlastsWhoeverAttaches(t *testing.T) {
	t.Parallel()
	chip, echo := up(t, 3), serveTCP(t, echoTCP)
	program := "read go; exec 3<>" + bashAddress(echo) + "; echo connected; read go; echo back >&3; head -n1 <&3"
	id := detach(t, chip, "--allow-net", echo, "bash", "-ec", program)
	look := begin(t, on(t, chip, "attach", id))
	look.enter("\n")
	look.await("connected")
	look.kill()
	last := begin(t, on(t, chip, "attach", id))
	last.enter("\n")
	expect(t, "the output", last.ends(0), "connected\nback\n")
}

func TestADetachedJobsGatewayFindsAStateFolderBeyondALink(t *testing.T) {
	t.Parallel()
	chip, hello, link := up(t, 1), serveTCP(t, greetTCP), filepath.Join(t.TempDir(), "link")
	must(0, os.Symlink(filepath.Join(chip.State, "instances"), link))(t)
	cmd := chip.Binary.Command(within(t, 1), "exec", "--state", "..", "--detach", "--allow-net", hello, "bash", "-c", "cat <"+bashAddress(hello))
	cmd.Dir, cmd.Env = link, append(cmd.Environ(), "PWD="+link)
	id := strings.TrimSpace(run(t, cmd))
	waitUntil(t, "the connection", func() bool { return run(t, on(t, chip, "logs", id)) == "hello" })
}

func TestAttachStandsInForAGatewayThatIsSilent(t *testing.T) {
	t.Parallel()
	chip, hello := up(t, 3), serveTCP(t, greetTCP)
	id := detach(t, chip, "--allow-net", hello, "bash", "-ec", "for n in 1 2; do cat <"+bashAddress(hello)+"; read go || :; done")
	waitUntil(t, "the first connection", func() bool { return run(t, on(t, chip, "logs", id)) == "hello" })
	for _, pid := range stayingGateways(chip.State) {
		defer freeze(t, pid)()
	}
	s := begin(t, on(t, chip, "attach", id))
	s.enter("\n\n")
	expect(t, "the output", s.ends(0), "hellohello")
}

func TestAttachWaitsForWhatADetachedJobHasSent(t *testing.T) {
	t.Parallel()
	left, got := make(chan struct{}), make(chan string, 1)
	sink := serveTCP(t, func(conn *net.TCPConn) {
		select {
		case <-left:
		case <-time.After(5 * time.Second):
		}
		count, err := io.Copy(io.Discard, conn)
		got <- fmt.Sprint(count, err)
	})
	chip := up(t, 3)
	sent := run(t, on(t, chip, "attach", detach(t, chip, "--allow-net", sink, "bash", "-c", stuffer+"' 3<>"+bashAddress(sink))))
	for _, pid := range stayingGateways(chip.State) {
		_ = rig.Signal(pid, syscall.SIGKILL) // it may just have ended
	}
	close(left)
	expect(t, "what the server got", <-got, sent)
}

// A peer has a minute for each byte, so this takes two.
func TestOnlyAPeerThatStallsLosesWhatAJobHasSent(t *testing.T) {
	t.Parallel()
	chip, stalledEnough, got := up(t, 3), make(chan struct{}), make(chan string, 1)
	stalled := serveTCP(t, func(*net.TCPConn) { <-t.Context().Done() })
	slow := serveTCP(t, func(conn *net.TCPConn) {
		var count int64
		for tick, crawls := time.Tick(100*time.Millisecond), true; crawls; {
			select {
			case <-stalledEnough:
				crawls = false
			case <-tick:
				some, _ := io.CopyN(io.Discard, conn, 1000)
				count += some
			}
		}
		rest, err := io.Copy(io.Discard, conn)
		got <- fmt.Sprint(count+rest, err)
	})
	sender := func(to string) []string {
		return []string{"--allow-net", to, "bash", "-c", stuffer + "' 3<>" + bashAddress(to)}
	}
	patient := begin(t, on(t, chip, "exec", sender(slow)...))
	patient.await("<nil>")
	collectedLater := detach(t, chip, sender(stalled)...)
	const note = "did not read the last"
	for _, job := range []*session{begin(t, on(t, chip, "exec", sender(stalled)...)), begin(t, on(t, chip, "attach", detach(t, chip, sender(stalled)...)))} {
		job.ends(125, note)
	}
	waitUntil(t, "the gateways' end", func() bool { return len(stayingGateways(chip.State)) == 0 })
	begin(t, on(t, chip, "attach", collectedLater)).ends(125, note)
	close(stalledEnough)
	patient.ends(0)
	expect(t, "what the slow server got", <-got, patient.stdout.String())
}

// stuffer begins a quoted program, which writes until nothing more fits, and says how much that was.
const stuffer = `exec perl -MFcntl -e 'open S, ">&=3"; fcntl S, F_SETFL, O_NONBLOCK;
	until ($idle > 20) { if ($n = syswrite S, "x" x 65536) { $sent += $n; $idle = 0 } else { $idle++; select undef, undef, undef, 0.02 } }
	close S; syswrite STDOUT, "$sent <nil>";`

func stayingGateways(state string) []int {
	return slices.DeleteFunc(processesNaming(state), func(pid int) bool {
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return !strings.Contains(string(args), "_gateway")
	})
}

func TestATimeoutLetsOutWhatAJobHadSent(t *testing.T) {
	t.Parallel()
	ended, got := make(chan struct{}), make(chan string, 1)
	sink := serveTCP(t, func(conn *net.TCPConn) {
		<-ended
		count, err := io.Copy(io.Discard, conn)
		got <- fmt.Sprint(count, err)
	})
	chip := up(t, 3)
	s := begin(t, on(t, chip, "exec", "--timeout", "10s", "--allow-net", sink, "bash", "-c", stuffer+" sleep' 3<>"+bashAddress(sink)))
	waitUntil(t, "the job's end", func() bool {
		jobs := jobsOf(t, chip)
		return s.stdout.String() != "" && len(jobs) == 0
	})
	close(ended)
	expect(t, "what the server got", <-got, s.ends(124))
}

func TestAVisitorWithANetworkKeepsThatOfItsJob(t *testing.T) {
	t.Parallel()
	chip, user := up(t, 3), netuser(t)
	says := func(text string) string {
		return serveTCP(t, func(conn *net.TCPConn) { _, _ = io.WriteString(conn, text) })
	}
	outer := begin(t, on(t, chip, "exec", "--name", "outer", "--publish", "0:7000", "--allow-net", "a.test:80="+says("a")+",both.test:80="+says("outer"), "sh", "-c", "echo ready; read x"))
	outer.await("ready")
	got := run(t, on(t, chip, "exec", "--in", "outer", "--allow-net", "b.test:80="+says("b")+",both.test:81="+says("own"),
		user, "dial", "a.test:80", "b.test:80", "both.test:80", "both.test:81"))
	expect(t, "the answers", strings.ReplaceAll(got, " <nil>\n", ""), `"a""b""outer""own"`)
	middle := begin(t, on(t, chip, "exec", "--in", "outer", "--name", "middle", "--allow-net", "b.test:80="+says("b"), "sh", "-c", "echo ready; read x"))
	middle.await("ready")
	got = run(t, on(t, chip, "exec", "--in", "middle", user, "dial", "a.test:80", "b.test:80")) +
		run(t, on(t, chip, "exec", "--in", "middle", "--publish", "0:7001", "--allow-net", "c.test:80="+says("c"), user, "dial", "a.test:80", "b.test:80", "c.test:80"))
	expect(t, "the answers to a visitor's visitor", strings.ReplaceAll(got, " <nil>\n", ""), `"a""b""a""b""c"`)
	inner := begin(t, on(t, chip, "exec", "--in", "middle", "sh", "-c", "echo ready; exec sleep 1000"))
	inner.await("ready")
	middle.enter("\n")
	middle.ends(0)
	inner.ends(143)
	server := begin(t, on(t, chip, "exec", "--in", "outer", "--publish", "0:7000", user, "serve", ":7000"))
	for _, address := range []string{server.publishedAt(), outer.publishedAt()} {
		waitUntil(t, "the port answers", func() bool { return echoed(address, 100) == nil })
	}
	outer.enter("\n")
	outer.ends(0)
}

func TestADetachedJobsGatewayNeedsNoKeyFile(t *testing.T) {
	t.Parallel()
	m, hello := remoteMachine(t), serveTCP(t, greetTCP)
	cmd := m.client(t, false, "exec", "--detach", "--allow-net", hello, "bash", "-c", "cat <"+bashAddress(hello))
	at := slices.Index(cmd.Args, "--key") + 1
	key := must(os.Open(cmd.Args[at]))(t)
	defer key.Close()
	cmd.ExtraFiles, cmd.Args[at] = []*os.File{key}, "/dev/fd/3"
	id := strings.TrimSpace(run(t, cmd))
	waitUntil(t, "the connection", func() bool { return run(t, on(t, m.chip, "logs", id)) == "hello" })
}
