package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

// meter passes connections on to an address, and counts the bytes that go there.
func meter(t *testing.T, to string) (address string, sent *atomic.Int64) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	sent = new(atomic.Int64)
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				if far, err := net.Dial("tcp", to); err == nil {
					go func() { _, _ = io.Copy(near, far); near.Close() }()
					_, _ = io.Copy(far, counting{near, sent})
					far.Close()
				}
			}()
		}
	}()
	return l.Addr().String(), sent
}

type counting struct {
	io.Reader
	count *atomic.Int64
}

func (c counting) Read(b []byte) (int, error) {
	n, err := c.Reader.Read(b)
	c.count.Add(int64(n))
	return n, err
}

// The client has a store of its own, and knows its first host by an address that the chip file does not have.
func TestConnect(t *testing.T) {
	t.Parallel()
	hosts, running, addresses, key := startHosts(t)
	address, sent := meter(t, addresses[1])
	laptop, job := rookery(t).With("ROOKERY_HOME", t.TempDir()), t.TempDir()
	with := func(key, command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", address, "--key", key}, args...)...)
	}
	outside := func(command string, args ...string) *exec.Cmd { return with(key, command, args...) }

	other := t.TempDir() + "/key"
	begin(t, with(other, "status")).ends(125, "key")
	must(0, os.WriteFile(other, make([]byte, 32), 0o600))(t)
	begin(t, with(other, "status")).ends(125, "different keys")

	const large = 4 << 20
	onHost(t, job, "head -c 4M /dev/urandom >large; echo one >a")
	run(t, outside("exec", "--dir", job, "sh", "-c", "cat a >b 3<large"))
	first := sent.Swap(0)
	onHost(t, job, "echo two >a")
	id := strings.TrimSpace(run(t, outside("exec", "--detach", "--dir", job, "sh", "-c", "cat a >>b 3<large; echo done")))
	run(t, outside("logs", "-f", id))
	if second := sent.Load(); first < large || second > large/8 {
		t.Errorf("the first job sent %d bytes, and the second %d", first, second)
	}
	if list := run(t, outside("jobs")); !strings.Contains(list, "echo done") {
		t.Errorf("the jobs are:\n%s", list)
	}
	// It is collected by another machine, which has none of its files.
	laptop = laptop.With("ROOKERY_HOME", t.TempDir())
	expect(t, "attach", run(t, outside("attach", id)), "done\n")
	expect(t, "the job's file", onHost(t, job, "cat b"), "one\ntwo\n")

	run(t, outside("fault", "mute", "5"))
	run(t, outside("fault", "cut", "8"))
	if text := run(t, outside("status")); !strings.Contains(text, "mute: [5]") || !strings.Contains(text, "cut off: [8]") {
		t.Errorf("status says:\n%s", text)
	}
	run(t, outside("fault", "heal"))
	run(t, outside("ps"))
	awaitWhole(t, hosts[0])

	onHost(t, job, "echo three >a")
	s := begin(t, outside("exec", "--dir", job, "sh", "-c", "echo ready; read x; "+tour))
	s.await("ready")
	_ = running[1].cmd.Process.Kill()
	s.enter("\n")
	s.ends(0)
	expect(t, "after the first host was lost", onHost(t, job, "tail -n 1 b"), "three\n")
	address += "," + addresses[2]
	run(t, outside("down"))
	running[0].ends(0)
}

// The kernels are replayed on the client's machine, and must be the ones that the hosts made.
func TestSalvageFromOutside(t *testing.T) {
	t.Parallel()
	hosts, _, addresses, key := startHosts(t)
	job, into := t.TempDir(), t.TempDir()
	s := begin(t, on(t, hosts[0], "exec", "--dir", job, "sh", "-c", "for k in 1 2 3 4 5 6 7 8; do taskset -c $k sh -c 'cat /lib/libc.so.6 >f'$k; done; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	laptop := rookery(t).With("ROOKERY_HOME", t.TempDir())
	run(t, laptop.Command(within(t, 1), "salvage", "--connect", addresses[0], "--key", key, "--into", into))
	onHost(t, into, "test -s */f1 && for k in 2 3 4 5 6 7 8; do cmp */f1 */f$k || exit; done")
}

// Or else it would not hear of new hosts before the old ones have gone.
func TestAnIdlePageKeepsInTouch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	address, sent := meter(t, c.addresses[0])
	laptop := rookery(t).With("ROOKERY_HOME", t.TempDir())
	begin(t, laptop.Command(within(t, 1), "web", "--connect", address, "--key", c.root+"/chip.toml.key")).await("token")
	const aCall = 1000 // bytes: more than it takes to end the first
	before := sent.Load()
	if !eventually(func() bool { return sent.Load() > before+aCall }) {
		t.Error("it has not called again")
	}
}

func TestUpFromOutsideLeavesTheClaimToTheOneHost(t *testing.T) {
	t.Parallel()
	root, address := t.TempDir(), freeAddress(t)
	must(0, os.WriteFile(root+"/chip.toml", fmt.Append(nil, equalCores(3), hostEntry(0, address)), 0o600))(t)
	own, laptop := rookery(t).With("ROOKERY_HOME", root+"/store"), rookery(t).With("ROOKERY_HOME", laptopStore(t))
	host := begin(t, own.Command(within(t, 1), "host", "--state", root+"/state", "--chip", root+"/chip.toml", "--name", "h0", "--image", smallImage(t), "--durability", "crash"))
	host.awaitSaid("ready")
	outside := func(command string, args ...string) {
		run(t, laptop.Command(within(t, 1), append([]string{command, "--connect", address, "--key", root + "/chip.toml.key"}, args...)...))
	}
	outside("exec", "--dir", folderWith(t, "seq 9999 >f"), "cat", "f") // which leaves a file in its store
	outside("up")
	run(t, own.Command(within(t, 1), "down", "--state", root+"/state"))
	host.ends(0)
}
