package test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"
)

var loopback = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// fill puts a value at the edge of some range for each % of one of some templates.
func (in *intruder) fill(templates ...string) string {
	edges := []string{"", "0", "1", "2", "-1", "fff", "1000", "10000", "10ffe", "7fffffff", "80000000", "ffffffff", "3ffffff000", "3fffffffff",
		"7fffffffffffffff", "8000000000000000", "fffffffffffff000", "ffffffffffffffff", "99999999999999999999", "2e2e2f", "zz", "\x00",
		strings.Repeat("ff", 8), strings.Repeat("a5", 65*8), strings.Repeat("ff", 66*8), strings.Repeat("00", 67*8), strings.Repeat("73", 5000)}
	text := templates[in.IntN(len(templates))]
	for strings.Contains(text, "%") {
		text = strings.Replace(text, "%", edges[in.IntN(len(edges))], 1)
	}
	return text
}

// TestIntruderAsGDB holds that whoever gets to the port of --gdb first can ruin that job, and nothing else.
func TestIntruderAsGDB(t *testing.T) {
	t.Parallel()
	chip, in := up(t, 3), &intruder{Rand: rand.New(rand.NewPCG(*intruderSeed, 3))}
	program, before := compile(t, crossCompiler, "testdata/debuggee.c"), status(t, chip)
	jobs := 0
	for end := time.Now().Add(*intrusion); time.Now().Before(end) || jobs < 5; jobs++ {
		job := begin(t, on(t, chip, "exec", "--gdb", "0", "--timeout", "3s", program))
		job.awaitSaid("\n")
		conn := must(net.Dial("tcp", loopback.FindString(job.stderr.String())))(t)
		go io.Copy(io.Discard, conn)
		for range 100 { // the job may end, and hang up, at any time
			packet := in.fill("m%,%", "m%,%", "M%,%:%", "G%", "g", "Hg%", "T%", "?", "qC", "%", "qXfer:%", "qXfer:auxv:read::%,%",
				"qXfer:threads:read::%,%", "qXfer:exec-file:read:%:%,%", "vFile:open:%,0,0", "vFile:pread:%,%,%")
			if in.IntN(30) == 0 {
				packet = in.fill("vCont;", "vCont;c", "vCont;c:%", "vCont;C%:%", "vCont;C%:%;c", "#00\x03$")
			}
			fmt.Fprintf(conn, "$%s#00", packet)
		}
		conn.Write(in.noise())
		conn.(*net.TCPConn).CloseWrite()
		_ = job.cmd.Wait() // any status is the job's own, but Rookery's
		conn.Close()
		if said := job.stderr.String(); job.cmd.ProcessState.ExitCode() == 125 || strings.Contains(said, "goroutine") || strings.Contains(said, "does not answer") {
			t.Fatalf("job %d ended with %v: %s", jobs, job.cmd.ProcessState, said)
		}
	}
	t.Logf("%d jobs", jobs)
	unharmed(t, chip, before)
	if !eventually(func() bool { return !strings.Contains(run(t, on(t, chip, "ps")), "debuggee") }) {
		t.Errorf("processes are left: %s", run(t, on(t, chip, "ps")))
	}
}

// TestIntruderOnTheWeb holds that nothing gets past the token, and that no nonsense with it does harm.
func TestIntruderOnTheWeb(t *testing.T) {
	t.Parallel()
	chip, in := up(t, 3), &intruder{Rand: rand.New(rand.NewPCG(*intruderSeed, 4))}
	before, server := status(t, chip), begin(t, on(t, chip, "web"))
	server.await("\n")
	_, token, _ := strings.Cut(strings.TrimSpace(server.stdout.String()), "token=")
	ask := func(request string) (answer string) {
		conn := must(net.Dial("tcp", loopback.FindString(server.stdout.String())))(t)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(*patience))
		io.WriteString(conn, request)
		conn.(*net.TCPConn).CloseWrite()
		answer, _ = bufio.NewReader(conn).ReadString('\n')
		return answer
	}
	requests := 0
	for end := time.Now().Add(*intrusion); time.Now().Before(end) || requests < 300; requests += 3 {
		ask(string(in.noise()))
		stranger := in.fill("POST /fault/wipe?instances=0-2&token=%", "GET /status?token="+token[:in.IntN(len(token))], "GET //status%", "GET /../metrics?token",
			"GET /processes?token="+token+"0", "CONNECT /debug/pprof/goroutine?instance=0") + " HTTP/1.1\r\nHost: h\r\n" +
			in.fill("", "Authorization: Bearer %\r\n", "Authorization:\r\n", "Content-Length: %\r\n") + "\r\n"
		if answer := ask(stranger); !strings.HasPrefix(answer, "HTTP/1.1 4") {
			t.Fatalf("%.200q got %q", stranger, answer)
		}
		owner := in.fill("POST /fault/kill?instances=9%", "POST /fault/wipe?instances=0-9%", "POST /fault/cut?instances=2-1,%", "POST /fault/pause?instances=1,-%", "POST /fault/%?",
			"GET /debug/pprof/%?instance=%&seconds=0", "GET /debug/pprof/profile?instance=%&seconds=0", "GET /debug/pprof/goroutine?instance=%&seconds=%") +
			"&token=" + token + " HTTP/1.1\r\nHost: h\r\n\r\n"
		if answer := ask(owner); !strings.HasPrefix(answer, "HTTP/1.1 ") {
			t.Fatalf("%.200q got %q", owner, answer)
		}
	}
	t.Logf("%d requests", requests)
	expect(t, "the page afterwards", ask("GET /?token="+token+" HTTP/1.1\r\nHost: h\r\n\r\n"), "HTTP/1.1 200 OK\r\n")
	if said := server.stderr.String(); strings.Contains(said, "panic") {
		t.Error(said)
	}
	unharmed(t, chip, before)
}
