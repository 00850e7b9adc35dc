package test

import (
	"fmt"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// startHosts runs a chip on three hosts, h0 to h2, each with a folder and a store of its own. key is the name of a file.
func startHosts(t *testing.T) (hosts [3]*rig.Chip, running [3]*session, addresses [3]string, key string) {
	return startHostsOf(t, equalCores(9))
}

func startHostsOf(t *testing.T, cores string) (hosts [3]*rig.Chip, running [3]*session, addresses [3]string, key string) {
	root := t.TempDir()
	hosts, addresses = threeHostsOf(t, root, cores)
	image := smallImage(t)
	for i := range hosts {
		running[i] = begin(t, on(t, hosts[i], "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--image", image))
	}
	// The end of the test's context sends them SIGTERM. They write until they have gone, and their folders are removed next.
	t.Cleanup(func() { eventually(func() bool { return len(processesNaming(root+"/")) == 0 }) })
	for _, host := range running {
		host.awaitSaid("ready")
	}
	return hosts, running, addresses, root + "/chip.toml.key"
}

// tour has a shell visit kernels on every host, each time from kernel 0.
const tour = "for k in 1 2 3 4 5; do taskset -c $k cat a; done >>b; "

func TestTrafficGoesRoundABrokenLink(t *testing.T) {
	t.Parallel()
	hosts, _, _, _ := startHosts(t)
	job := t.TempDir()
	onHost(t, job, "echo one >a; seq 40000 >long")
	names := func(link string) bool {
		return strings.Contains(run(t, on(t, hosts[0], "status")), "the link between "+link)
	}
	// Only a lost frame shows that a link is broken. Short mail may all go through keepers, so a tour need send nothing
	// straight from 4 to 0. Mail that fills a pipe is too long for them.
	const longMail = "taskset -c 4 cat long | taskset -c 0 cat >copy; "
	// This client is on one side of the link, and its kernel on the other.
	s := begin(t, on(t, hosts[1], "exec", "--via", "0", "--dir", job, "sh", "-c", "echo ready; while read x; do "+tour+longMail+"echo $x; done"))
	s.await("ready")
	for _, c := range []struct{ fault, link string }{
		{"h0 h1", "hosts h0 and h1 is broken: traffic goes round by h2"},
		{"0 3", "instances 0 and 3 is broken"},
		{"--one-way 4 0", "instances 0 and 4 is broken"},
	} {
		run(t, on(t, hosts[2], "fault", append([]string{"cut-link"}, strings.Fields(c.fault)...)...))
		s.enter(c.fault + "\n")
		s.await(c.fault + "\n")
		if !eventually(func() bool { return names(c.link) }) {
			t.Errorf("status does not say that the link between %s", c.link)
		}
		awaitWhole(t, hosts[0])
		expect(t, "a new job", run(t, on(t, hosts[0], "exec", "--via", "1", "--dir", job, "cat", "a")), "one\n")
		run(t, on(t, hosts[0], "fault", "heal"))
		if !eventually(func() bool { return !names("") }) {
			t.Errorf("status still names a link after %s was mended", c.fault)
		}
	}
}
