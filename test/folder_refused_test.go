package test

import (
	"cmp"
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"
)

// Before each command's input the chip is told what the host has of the file.
func TestAJobReadsBackWhatAFullDiskHasRefused(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	onHost(t, dir, "seq 100 >log")
	other, sh := m.shell(t, "--dir", dir), m.shell(t, "--dir", dir)
	for _, round := range []string{"30000", "30001", "30002", "30003"} {
		sh.do("seq " + round + " >big; fails sync big")
		expect(t, "its lines", sh.do("wc -l <big"), round+"\n")
	}
	sh.do("seq 101 30000 >>log; fails sync log")
	if said := sh.do("wc -l log 2>&1 || :"); !strings.Contains(said, "Input/output error") && said != "30000 log\n" {
		t.Errorf("of a file that it had not read it gets %q", said)
	}
	sh.exits(125, "the job's version is")
	expect(t, "the versions that are kept", rescued(t, &sh.stderr), counted(30003))
	if strings.Contains(sh.stderr.String(), "earlier version") {
		t.Errorf("more than one version is kept: %s", &sh.stderr)
	}
	waitUntil(t, "other jobs have the host's version", func() bool { return other.do("cksum <big") == onHost(t, dir, "cksum <big") })
	other.exits(0)
}

func TestAJobSeesTheHostMendAFileThatWasRefused(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	sh := m.shell(t, "--dir", dir)
	sh.do("seq 30000 >big; fails sync big")
	sh.do("cat big >/dev/null")
	onHost(t, dir, "echo mended >big")
	expect(t, "the file", sh.do("cat big"), "mended\n")
	sh.exits(125)
	expect(t, "the rescued version", rescued(t, &sh.stderr), counted(30000))
}

// The job's files stay open, so only a barrier brings their bytes at once. The disk has no room for the second.
func TestJobsAndLogsDoNotRunAheadOfTheFolder(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	run(t, m.client(t, false, "exec", "--detach", "--name", "build", "--dir", dir, "sh", "-c",
		"exec 3>small 4>large; echo ready; until [ -e /tmp/go ]; do sleep 0.1; done; echo product >&3; seq 30000 >&4; echo made; until [ -e /tmp/end ]; do sleep 0.1; done"))
	reader := begin(t, m.client(t, false, "logs", "-f", "build"))
	reader.await("ready")
	m.job(t, ": >/tmp/go").ends(0)
	reader.await("made")
	expect(t, "the product", string(must(os.ReadFile(dir+"/small"))(t)), "product\n")
	m.job(t, ": >/tmp/end").ends(0)
	var status *int
	waitUntil(t, "the job's status", func() bool {
		var jobs []listedJob
		must(0, json.Unmarshal([]byte(run(t, m.client(t, false, "jobs", "--json"))), &jobs))(t)
		for _, job := range jobs {
			status = cmp.Or(job.Status, status)
		}
		return status != nil
	})
	expect(t, "the listed status", strconv.Itoa(*status), "125")
	reader.ends(0)
	begin(t, m.client(t, false, "attach", "build")).ends(125, "the job's version is")
}
