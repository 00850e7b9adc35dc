package test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func expectBusy(t *testing.T, program string, busy bool) {
	t.Helper()
	if err := exec.Command(program).Run(); busy && !errors.Is(err, syscall.ETXTBSY) || !busy && err != nil {
		t.Errorf("the host's run of %s gives %v, and it is to be busy: %v", program, err, busy)
	}
}

func TestTheHostCannotRunWhatAJobHasOpenForWriting(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "cp /bin/true old")
		sh := m.shell(t, "--dir", dir)
		keep := func(script string) { // in the shell itself, which keeps its descriptors
			sh.enter(script + "\n")
			sh.do(":")
		}
		for _, c := range []struct{ program, begin, end string }{
			{"old", "exec 4>>old", "exec 4>&-"},
			{"old", "exec 4<>old 5<>old 6<old; exec 4>&-", "exec 5>&-"},
			{"new", "exec 4>new; cat old >&4; chmod +x new", "taskset -c 2 sh -c 'echo >&4'; exec 4>&-"},
			{"old", "exec 4>>old; taskset -c 1 sleep 1000 & exec 4>&-", "kill $!; wait $! 2>/dev/null"},
		} {
			keep(c.begin)
			expectBusy(t, dir+"/"+c.program, true)
			keep(c.end)
			expectBusy(t, dir+"/"+c.program, false)
		}
		for range 20 { // its writer ends with no close
			sh.do(`taskset -c 2 sh -c 'exec 4>new; cat old >&4'`)
			expectBusy(t, dir+"/new", false)
		}
		if keep("exec 4>>old"); m.chip != nil {
			m.killServer(sh)
			sh.do("ls")
			expectBusy(t, dir+"/old", true)
		}
		sh.exits(0)
		expectBusy(t, dir+"/old", false)
	})
}

func TestAJobsWritesNeverFailTheHostsNonBlockingOpen(t *testing.T) {
	t.Parallel()
	group, err := unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		t.Skip("the host allows no fanotify: ", err)
	}
	unix.Close(group)
	dir := folderWith(t, "echo 1 >hot")
	job := temporaryMachine(t).job(t, "echo began; until [ -e stop ]; do read x <hot; echo 1 >>hot; done", "--dir", dir)
	job.await("began")
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Microsecond) {
		unix.Close(must(unix.Open(dir+"/hot", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))(t))
	}
	onHost(t, dir, ": >stop")
	job.ends(0)
}

func TestAHugeAppendIsWholeOrFailsItsJob(t *testing.T) {
	t.Parallel()
	m := temporaryMachine(t)
	for _, during := range []bool{false, true} {
		dir := t.TempDir()
		log := must(os.OpenFile(dir+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))(t)
		job := begin(t, m.command(t, `perl -e 'open F, ">>log"; syswrite STDERR, "open"; <STDIN>; syswrite(F, "j" x (40 << 20)) == 40 << 20 or die'`, "--dir", dir))
		job.awaitSaid("open")
		must(log.WriteString("host\n"))(t)
		job.enter("go\n")
		for during && must(log.Stat())(t).Size() < 40<<20 {
			must(log.WriteString("host\n"))(t)
			time.Sleep(time.Millisecond)
		}
		log.Close()
		if during && onHost(t, dir, "tr -s j <log | grep -c j") != "1\n" {
			job.ends(125, "inside one write")
		} else {
			job.ends(0)
		}
	}
}
