package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// smallImage makes a folder that has a shell and a few tools, and is quick to send between hosts.
func smallImage(t *testing.T) string {
	dir := t.TempDir()
	run(t, runInImage(t, "--dir", dir, "sh", "-ec", `mkdir -p bin lib
		cd /bin; cp -L sh cat taskset /job/bin; cd /lib; cp -L ld-linux* riscv64-linux-gnu/libc.so.6 /job/lib`))
	return dir
}

var portsGiven atomic.Int32

// freeAddress has a port below those that Linux gives to callers, one of which could take it before its host starts, or while that is down.
func freeAddress(t *testing.T) string {
	const first, count = 10_000, 22_000
	for {
		address := fmt.Sprint("127.0.0.1:", first+(os.Getpid()*331+int(portsGiven.Add(1)))%count)
		// Other processes run tests too. Holding the UDP port of the same number tells them that this one is taken.
		claim, err := net.ListenPacket("udp", address)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		must(claim, err)(t)
		t.Cleanup(func() { claim.Close() })
		l, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) {
			must(l, err)(t).Close()
			return address
		}
	}
}

// hostEntry is what a chip file says of one host.
func hostEntry(i int, address string) string {
	return fmt.Sprintf("[[hosts]]\nname = 'h%d'\naddress = '%s'\n", i, address)
}

// threeHosts writes root/chip.toml for the hosts h0 to h2, and gives each a folder and a store of its own.
func threeHosts(t *testing.T, root string, kernels int) (hosts [3]*rig.Chip, addresses [3]string) {
	return threeHostsOf(t, root, equalCores(kernels))
}

func equalCores(count int) string { return fmt.Sprintf("[[cores]]\ntype = 'a'\ncount = %d\n", count) }

// threeHostsOf is given the start of the chip's file.
func threeHostsOf(t *testing.T, root, file string) (hosts [3]*rig.Chip, addresses [3]string) {
	for i := range hosts {
		addresses[i] = freeAddress(t)
		file += hostEntry(i, addresses[i])
		dir := fmt.Sprint(root, "/", i)
		hosts[i] = &rig.Chip{Binary: rookery(t).With("ROOKERY_HOME", dir+"/store"), State: dir + "/state"}
	}
	must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	return hosts, addresses
}

// Each host has a folder and a store of its own, so all that they share goes through their ports.
func TestHosts(t *testing.T) {
	t.Parallel()
	root, job := t.TempDir(), t.TempDir()
	hosts, _ := threeHosts(t, root, 9)
	var running [3]*session
	start := func(i int, flags ...string) *session {
		running[i] = begin(t, on(t, hosts[i], "host", append(flags, "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i))...))
		return running[i]
	}
	start(0).awaitSaid("waiting for host h1")
	start(1, "--key", root+"/other.key").ends(125, "different keys")
	start(1, "--durability", "crash").ends(125, "another chip")
	start(1, "--image", smallImage(t))
	start(2).awaitSaid("ready")

	// One job's folder is taken in on the host that is then lost, and is first read after that.
	onHost(t, job, "echo one >a; echo two >b")
	lost := t.TempDir()
	onHost(t, lost, "echo zero >a")
	late := begin(t, on(t, hosts[2], "exec", "--dir", lost, "sh", "-c", "echo ready; read x; taskset -c 5 cat a >/tmp/a"))
	late.await("ready")
	s := begin(t, on(t, hosts[0], "exec", "--dir", job, "sh", "-c",
		"echo ready; read x; taskset -c 8 cat b >c; echo read; read x; taskset -c 8 cat a >d"))
	s.await("ready")
	_ = running[2].cmd.Process.Kill()
	waitUntil(t, "the host's instances have ended", func() bool { return len(processesNaming("\x00_instance\x00"+hosts[2].State)) == 0 })
	must(0, os.RemoveAll(root+"/2/store"))(t)
	expect(t, "a lost host", status(t, hosts[0]).Instances[8].State, "unreachable")
	s.enter("\n")
	s.await("read\n")
	late.enter("\n")
	late.ends(0)
	must(0, os.RemoveAll(root+"/2"))(t)

	// Its replacement starts with nothing, and must get the image, the logs and the job's files.
	start(2).awaitSaid("ready")
	if !eventually(func() bool { return status(t, hosts[2]).Kernels[8].Instance == 8 }) {
		t.Fatal("kernel 8 was not handed back")
	}
	s.enter("\n")
	s.ends(0)
	expect(t, "the job's files", onHost(t, job, "cat c d"), "two\none\n")

	run(t, on(t, hosts[0], "fault", "wipe", "4"))
	expect(t, "a fault on another host", status(t, hosts[2]).Instances[4].State, "down")
	run(t, on(t, hosts[2], "fault", "restart", "4"))
	awaitWhole(t, hosts[0])

	run(t, on(t, hosts[1], "down"))
	for _, host := range running {
		host.ends(0)
	}
	for i := range hosts {
		start(i)
	}
	running[0].awaitSaid("ready")
	expect(t, "after a restart", run(t, on(t, hosts[2], "exec", "cat", "/tmp/a")), "zero\n")
	for _, host := range running {
		_ = host.cmd.Process.Signal(syscall.SIGTERM)
		host.ends(0)
	}
	if !eventually(func() bool { return len(processesNaming(root)) == 0 }) {
		t.Errorf("processes are left: %v", processesNaming(root))
	}
}

func TestUpWaitsOnAHostThatWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	hosts, start := planHosts(t, 2)
	first := start(0)
	first.awaitSaid("waiting")
	up := begin(t, on(t, hosts[0], "up"))
	time.Sleep(time.Second) // for it to fail, if it will
	second := start(1)
	up.ends(0)
	run(t, on(t, hosts[0], "exec", "true"))
	run(t, on(t, hosts[0], "down"))
	first.ends(0)
	second.ends(0)
}

func TestUpOnHostsLiftsWhatWouldKeepItWaiting(t *testing.T) {
	t.Parallel()
	hosts, running := hostsInOneChip(t, 3)
	for _, fault := range [][]string{{"kill", "0"}, {"kill", "4"}, {"pause", "4"}, {"cut", "4"}} {
		run(t, on(t, hosts[1], "fault", fault...))
		run(t, on(t, hosts[0], "up"))
		expect(t, fmt.Sprint("after ", fault), run(t, on(t, hosts[0], "exec", "--via", fault[1], "echo", "up")), "up\n")
	}
	run(t, on(t, hosts[0], "down"))
	for _, host := range running {
		host.ends(0)
	}
}

func TestDownFreesThePortsOfHosts(t *testing.T) {
	t.Parallel()
	debian(t)
	root := t.TempDir()
	hosts, addresses := threeHosts(t, root, 3)
	for _, host := range hosts {
		host.Binary = rookery(t) // with the store that has the image
	}
	for _, caller := range hosts {
		var running []*session
		for i, host := range hosts {
			running = append(running, begin(t, on(t, host, "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--image", imageName, "--durability", "crash")))
		}
		for _, host := range running {
			host.awaitSaid("ready")
		}
		run(t, on(t, caller, "down"))
		for _, address := range addresses {
			if conn, err := net.Dial("tcp", address); err == nil { // a listener of the test's could linger in a child that it is starting
				conn.Close()
				t.Fatalf("a host still listens at %s", address)
			}
		}
	}
}
