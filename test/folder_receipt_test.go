package test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Both move each ticket to the same name, and append an equal line for it, so nothing in the folder tells their work apart.
func TestEachRenameHasOneWinnerThroughLostServers(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("a server has no deputies on this host")
	}
	t.Parallel()
	const tickets, kills = 200, 5
	m, dir := localMachine(t), folderWith(t, fmt.Sprint("mkdir new taken; : >log; cd new; touch $(seq ", tickets, ")"))
	sh := m.shell(t, "--dir", dir)
	sh.send(fmt.Sprint(`perl -e 'for (1..`, tickets, `) { $won++ if rename "new/$_", "taken/$_"; open F, ">>log"; print F "x\n"; close F } print $won+0, "\n"'`))
	log := must(os.OpenFile(dir+"/log", os.O_WRONLY|os.O_APPEND, 0))(t)
	defer log.Close()
	won := 0
	var killing sync.WaitGroup
	for ticket := 1; ticket <= tickets; ticket++ {
		waitUntil(t, "the job has come to the ticket", func() bool { return must(log.Stat())(t).Size() >= int64(4*(ticket-1)) })
		if ticket%(tickets/kills) == 1 {
			killing.Wait()
			killing.Go(func() { m.killServer(sh) })
		}
		if os.Rename(fmt.Sprint(dir, "/new/", ticket), fmt.Sprint(dir, "/taken/", ticket)) == nil {
			won++
		}
		must(log.WriteString("x\n"))(t)
	}
	killing.Wait()
	expect(t, "the job's tickets", strings.TrimSpace(sh.done()), fmt.Sprint(tickets-won))
	sh.exits(0)
	expect(t, "the size of the log", fmt.Sprint(must(log.Stat())(t).Size()), fmt.Sprint(4*tickets))
}

// hideOpen opens a file where /proc does not show that: on its way through a socket. It returns what reads it.
func hideOpen(t *testing.T, path string) (read func() string) {
	f := must(os.Open(path))(t)
	defer f.Close()
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))(t)
	t.Cleanup(func() { unix.Close(ends[0]); unix.Close(ends[1]) })
	must(0, unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(f.Fd())), nil, 0))(t)
	return func() string {
		control, text := make([]byte, unix.CmsgSpace(4)), make([]byte, 100)
		_, _, _, _, err := unix.Recvmsg(ends[1], text, control, unix.MSG_CMSG_CLOEXEC)
		fd := must(unix.ParseUnixRights(&must(unix.ParseSocketControlMessage(must(control, err)(t)))(t)[0]))(t)[0]
		defer unix.Close(fd)
		return string(text[:must(unix.Read(fd, text))(t)])
	}
}

// Locks of both kinds leave the server no lease to ask for, as NFS does.
func TestAHiddenUserOfATemporaryFileIsNotCutOffInSilence(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		dir := t.TempDir()
		sh := m.shell(t, "--dir", dir)
		sh.enter("exec 4<>a\n")
		sh.do("flock 4; " + lockRange)
		syscall.ForkLock.RLock() // or /proc could show it in another test's child
		read := hideOpen(t, dir+"/a")
		syscall.ForkLock.RUnlock()
		sh.do("rm a")
		for _, line := range []string{"1", "2"} {
			m.killServer(sh)
			sh.do("echo " + line + " >&4")
		}
		if m.clientServes {
			expect(t, "what the host reads", read(), "1\n2\n")
			m.killServerAndKeeper(sh, dir)
			sh.do(":")
			sh.exits(125, "both had a file open", dir+"/a")
			return
		}
		expect(t, "what the host reads", read(), "1\n2\n")
		sh.enter("exec 4>&-\n")
		sh.do(": >b")
		m.killServer(sh)
		sh.do(":")
		waitUntil(t, "the server has let go", func() bool {
			return onHost(t, dir, fmt.Sprintf("readlink /proc/%d/fd/* | grep -F -e /a\\ \\( -e .witness || :", m.server(sh))) == ""
		})
		sh.exits(0)
	})
}
