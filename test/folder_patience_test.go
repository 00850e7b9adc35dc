package test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// Once the job has given up a lock with no server, the gateway is known to have none.
func TestAJobLosesANameThatTheHostWinsWhileTheServerRestarts(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, ": >held")
	sh := m.shell(t, "--dir", dir)
	sh.enter("ls; exec 7<held; flock 7; mkfifo /tmp/go /tmp/near; (read x </tmp/go; flock -u 7; echo >/tmp/near; set -C; true 2>/dev/null >lock) &\n")
	sh.do(":")
	supervisor := status(t, m.chip).Supervisor
	resume := must(rig.Pause(supervisor))(t)
	defer resume()
	must(0, rig.Signal(m.server(sh), syscall.SIGTERM))(t)
	waitUntil(t, "the server has gone", func() bool { return status(t, m.chip).FolderServer == 0 })
	onHost(t, dir, ": >lock")
	m.job(t, "echo >/tmp/go; read x </tmp/near").ends(0)
	resume()
	expect(t, "the job's open", sh.do("wait $! && echo won || echo lost"), "lost\n")
	sh.exits(0)
}

func TestALostLockCoversTheJobsOtherFolders(t *testing.T) {
	t.Parallel()
	m, data := remoteMachine(t), folderWith(t, "echo 1 >count")
	c := m.contest(t, "flock 7; read n </data/count; mkfifo /tmp/go$$; echo $$ >pid; (read x </tmp/go$$; echo job >/data/count) &", "--mount", data+":/data")
	c.loseLock()
	onHost(t, c.dir, "flock lock sh -c 'echo 2 >"+data+"/count'")
	time.Sleep(trustSpan)
	m.job(t, "echo >/tmp/go"+onHost(t, c.dir, "tr -d '\n' <pid")).ends(0)
	c.wantStopped(m)
	expect(t, "the count", onHost(t, data, "cat *"), "2\n")
}

func TestAKeptLockBlamesNothingInTheJobsOtherFolders(t *testing.T) {
	t.Parallel()
	m, data := localMachine(t), folderWith(t, "echo 1 >count")
	sh := m.shell(t, "--dir", folderWith(t, ": >lock"), "--mount", data+":/data")
	sh.enter("exec 7<lock; flock 7; read n </data/count\n")
	sh.do(":")
	m.pauseServer(sh)
	onHost(t, data, "echo 2 >count")
	m.killServer(sh)
	expect(t, "the count", sh.do("cat /data/count"), "2\n")
	sh.exits(0)
}

// The second client takes the folder over, and the first wakes when that has the ledger open.
func TestALockOutlastsAPausedClientThatIsReplaced(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, ": >lock")
	holder := m.shell(t, "--dir", dir)
	holder.enter("exec 7<lock; flock 7\n")
	holder.do(":")
	other := m.shell(t, "--dir", dir)
	other.do(":")
	resume := m.pauseServer(holder)
	waitUntil(t, "the other client serves", func() bool {
		return onHost(t, dir, fmt.Sprintf("readlink /proc/%d/fd/* | grep '[.]term$' || :", m.server(other))) != ""
	})
	resume()
	holder.do(":")
	onHost(t, dir, "! flock -n lock true")
	holder.exits(0)
	other.exits(0)
}
