package check

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rookery/internal/harness/check/wire"
	"rookery/internal/harness/rig"
)

// One team plays in a folder of the host, so all that the others show of /tmp must hold there too. The checker itself is the
// host's program: it reads what the team has written, and takes turns with it. docs/folders.md has the contract.

// A Look is one comparison of the host's folder with what jobs have done or seen there.
type Look struct {
	// Wrong, if not empty, says how they differed.
	Wrong string
}

// newFolder makes an empty folder on the host.
func (r *run) newFolder() string {
	dir, err := os.MkdirTemp(r.scratch, "folder")
	r.try(err)
	return dir
}

// look records a comparison, and ends the run if it has failed.
func (r *run) look(holds bool, format string, args ...any) {
	r.exitIfOver()
	var look Look
	if !holds {
		look.Wrong = fmt.Sprintf("at %.3f s, ", r.now().Seconds()) + fmt.Sprintf(format, args...)
	}
	r.record(func(h *History) { h.Looks = append(h.Looks, look) })
	if !holds {
		r.try(errJudge)
	}
}

// expectEmpty follows the removal of all that jobs have made in a folder.
func (r *run) expectEmpty(dir string) {
	left, err := os.ReadDir(dir)
	r.look(err == nil && len(left) == 0, "jobs have removed all their files, and the host's folder has %v (error: %v)", left, err)
}

// onHost returns the host's path for one of the team's.
func (t *team) onHost(path string) string {
	return filepath.Join(t.folder, strings.TrimPrefix(path, "/job/"))
}

// sharedLogRound has the members append to a file at once, and then the host. The host must find each record once, as soon as its
// write has been answered, and must never see one move or go. The members must see the host's when they are next asked.
func (t *team) sharedLogRound() {
	const turns = wire.DataSize / wordSize / (teamSize + 1)
	_, path := t.newObject(Log)
	read := func() []byte {
		content, _ := os.ReadFile(t.onHost(path)) // a file that is missing fails the comparison
		return content
	}
	fds := make([]uint64, len(t.members))
	t.each(func(i int, a *agent, _ *rand.Rand) {
		fds[i] = a.open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_APPEND)
	})
	var content []byte
	for turn := range turns {
		seen := make([][]byte, len(t.members))
		t.each(func(i int, a *agent, random *rand.Rand) {
			record := bytesOf(t.run.unique())
			a.must(Call{Op: "append for the host"}, request(sysWrite, fds[i], record, wordSize))
			seen[i] = read()
			found := slices.ContainsFunc(slices.Collect(slices.Chunk(seen[i], wordSize)), func(r []byte) bool { return bytes.Equal(r, record) })
			t.run.look(found && bytes.HasPrefix(seen[i], content), "%s has appended %x to %x in %s, and the host has %x", a.Name, record, content, path, seen[i])
			a.wander(random)
		})
		t.run.try(appendTo(t.onHost(path), bytesOf(t.run.unique())))
		content = read()
		t.run.look(len(content) == (turn+1)*(len(t.members)+1)*wordSize, "after %d turns at %s, the host has %x", turn+1, path, content)
		t.each(func(i int, a *agent, _ *rand.Rand) {
			t.run.look(bytes.HasPrefix(content, seen[i]), "the host had %x in %s, and now has %x", seen[i], path, content)
			reply := a.do(Call{Op: "read the host's"}, request(sysPread, fds[i], room(wire.DataSize), wire.DataSize, 0), nil)
			got := reply.Data[:min(reply.Value, wire.DataSize)]
			t.run.look(reply.Errno == 0 && bytes.Equal(got, content), "the host has %x in %s, and %s then read %x", content, path, a.Name, got)
		})
	}
	t.each(func(i int, a *agent, _ *rand.Rand) { a.close(fds[i]) })
	t.audits = append(t.audits, func() {
		later := read()
		t.run.look(bytes.Equal(later, content), "the host had %x in %s, and later has %x", content, path, later)
		t.anyone().remove(path, 0)
	})
}

func appendTo(path string, record []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(record)
	return err
}

// relayRound has the members and the host take turns at renaming a directory. Each must find it where the last has left it.
func (t *team) relayRound() {
	const turns = 8
	_, path := t.newObject(Names)
	name := func(turn int) string { return fmt.Sprint(path, ".", turn) }
	t.anyone().mkdir(name(0))
	for turn := range turns {
		from, to := name(turn), name(turn+1)
		if t.random.IntN(2) == 0 {
			t.run.try(os.Rename(t.onHost(from), t.onHost(to)))
			continue
		}
		reply := t.anyone().do(Call{Op: "rename for the host"}, request(sysRenameat2, cwd, from, cwd, to, 0), nil)
		there, _ := filepath.Glob(t.onHost(path) + ".*") // the pattern is well formed
		t.run.look(reply.Errno == 0 && slices.Equal(there, []string{t.onHost(to)}),
			"a job has renamed %s to %s with errno %d, and the host has %q", from, to, reply.Errno, there)
	}
	t.audits = append(t.audits, func() { t.anyone().remove(name(turns), removeDir) })
}

// killServer kills the process that serves the folders, and its successors while they take up its work.
func (b *breaker) killServer() {
	f, pid := Fault{Kind: "kill-server", What: "kill the folders' server", Start: b.now()}, 0
	for range 1 + b.random.IntN(5) {
		pid = b.awaitServer(pid)
		b.rest(0, 300)
		b.try(rig.Signal(pid, syscall.SIGKILL))
	}
	b.perhapsRestart(&f)
	b.hold(f, 0, nil)
}

func (b *breaker) pauseServer() {
	f, pid := Fault{Kind: "pause-server", What: "pause the folders' server", Start: b.now()}, b.awaitServer(0)
	resume, err := rig.Pause(pid)
	defer resume()
	b.try(err)
	b.perhapsRestart(&f)
	b.hold(f, time.Duration(1+b.random.IntN(4))*time.Second, nil)
}

// awaitServer returns the pid of the folders' server, once there is another than the old one.
func (b *breaker) awaitServer(old int) int {
	for deadline := b.now() + b.Patience; ; b.sleep(10 * time.Millisecond) {
		if pid := b.chip.FolderServer(); pid > 0 && pid != old {
			return pid
		}
		if b.now() > deadline {
			b.fail("no process has served the folders for %v", b.Patience)
		}
	}
}

// perhapsRestart adds the restart of an instance to a fault, half of the time.
func (b *breaker) perhapsRestart(f *Fault) {
	if b.random.IntN(2) == 0 {
		id := b.victim()
		f.What += fmt.Sprint(", and restart ", id)
		b.try(b.chip.Restart(id))
	}
}
