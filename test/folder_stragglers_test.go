package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// leaveServer ends a job that has left a process running, which does what ask tells it.
func (m *machine) leaveServer(t *testing.T, flags ...string) {
	t.Helper()
	const serve = `echo $$ >/tmp/server; while read -r line; do (eval "$line") >/tmp/told 2>&1; done <>/tmp/ask`
	m.job(t, "mkfifo /tmp/ask /tmp/told; setsid sh -c '"+serve+"' </dev/null >/dev/null 2>&1 &", flags...).ends(0)
}

// ask begins a job that has that server run a line, and prints its output.
func (m *machine) ask(t *testing.T, line string, flags ...string) *session {
	t.Helper()
	return m.job(t, `echo "`+line+`" >/tmp/ask; cat /tmp/told`, flags...)
}

func TestALaterJobHearsWhatTheHostHasRefusedOfAServer(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	const told = "an earlier job has left running"
	onHost(t, dir, "mkdir sub")
	m.leaveServer(t, "--dir", dir)
	for i, own := range []string{dir, dir + "/sub"} {
		m.ask(t, fmt.Sprintf("seq 30000 >%s/sub/big%d", dir, i), "--dir", own).ends(125, told, fmt.Sprint("big", i))
		onHost(t, dir, "rm sub/big*")
	}

	m.ask(t, "seq 30000 >unasked; sync unasked").ends(0)
	m.job(t, ":", "--dir", dir).ends(125, told, "unasked")
	expect(t, "its calls", m.ask(t, "echo small >unasked; sync unasked", "--dir", dir).ends(0), "")
	expect(t, "what fits", onHost(t, dir, "cat unasked"), "small\n")

	m.ask(t, "seq 30000 >>log", "--dir", dir).ends(125, told, "log")
	onHost(t, dir, "rm log")
	m.ask(t, "echo anew >>log", "--dir", dir).ends(0)
	expect(t, "a file that has the room of a removed one", onHost(t, dir, "cat log"), "anew\n")

	onHost(t, dir, "head -c 40000 /dev/zero >ballast")
	m.ask(t, "seq 10000 >>log", "--dir", dir).ends(125, told, "log")
	onHost(t, dir, "rm ballast")
	m.ask(t, "echo last >>log", "--dir", dir).ends(0)
	expect(t, "a log that goes on", onHost(t, dir, "tail -c 5 log"), "last\n")
}

func TestAServerThatAJobHasLeftSeesTheHostsEdits(t *testing.T) {
	t.Parallel()
	m, root := localMachine(t), folderWith(t, "mkdir -p tree/scratch; echo old >tree/source; echo old >outside; ln outside tree/linked")
	dir := root + "/tree"
	m.leaveServer(t, "--dir", dir)
	const sizes = "stat -c %s source linked; ls scratch"
	expect(t, "the sizes", m.ask(t, sizes, "--dir", dir).ends(0), "4\n4\n")

	onHost(t, root, "echo newer >outside")
	expect(t, "after an edit that has no event", m.ask(t, sizes, "--dir", dir).ends(0), "4\n6\n")
	onHost(t, root, "echo newest >outside")
	waitUntil(t, "it sees such an edit though its folder has no job", func() bool { return m.ask(t, sizes).ends(0) == "4\n7\n" })

	for i := range 70000 { // more names than a server keeps events for
		name := fmt.Sprint(dir, "/scratch/", i)
		must(0, os.Symlink("x", name))(t)
		must(0, os.Remove(name))(t)
	}
	onHost(t, dir, "echo newer >source")
	expect(t, "after many events", m.ask(t, sizes, "--dir", dir).ends(0), "6\n7\n")
}

func TestAServerThatAJobHasLeftKeepsItsPath(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]func(dir string) []string{
		"a folder":        func(dir string) []string { return []string{"--dir", dir} },
		"a read-only one": func(dir string) []string { return []string{"--mount", dir + ":ro", "--cwd", dir} },
	} {
		t.Run(name, func(t *testing.T) {
			m, root := localMachine(t), folderWith(t, "mkdir tree; echo old >tree/name")
			dir := root + "/tree"
			m.leaveServer(t, flags(dir)...)
			onHost(t, root, "mv tree aside; mkdir tree; echo new >tree/name")
			if said := m.ask(t, "cat $(pwd -P)/name", "--dir", dir).ends(0); !strings.Contains(said, "No such file") {
				t.Errorf("for a file of the new folder the server finds %q", said)
			}
			expect(t, "its own file", m.ask(t, "cat name").ends(0), "old\n")
			m.job(t, ":", "--mount", dir).ends(125, "has another folder at "+dir)

			m.job(t, "pid=$(cat /tmp/server); kill $pid; while [ -e /proc/$pid ]; do sleep 0.01; done").ends(0)
			expect(t, "once it has gone", m.job(t, "cat "+dir+"/name", "--mount", dir).ends(0), "new\n")
		})
	}
}

func TestNoPathOfAMountNamesTwoFolders(t *testing.T) {
	t.Parallel()
	m, root := localMachine(t), folderWith(t, "mkdir -p one/sub two/sub; echo two >two/name; ln -s one current")
	current := root + "/current"
	first := m.shell(t, "--mount", current)
	m.job(t, ":", "--mount", current, "--mount", current+"/sub").ends(0)

	onHost(t, root, "ln -sfn two current")
	for _, dir := range []string{current, current + "/sub"} {
		m.job(t, ":", "--mount", dir).ends(125, "has another folder at "+current)
	}
	expect(t, "a place that was asked for", m.job(t, "cat "+current+"/name", "--mount", current+":"+current).ends(0), "two\n")
	onHost(t, root, "rm current; mkdir -p current/sub")
	for _, dir := range []string{current, current + "/sub"} {
		if place := m.job(t, "pwd -P", "--dir", dir).ends(0); !strings.HasPrefix(place, "/folders/") {
			t.Errorf("%s is at %s", dir, place)
		}
	}
	first.exits(0)
	m.job(t, ":", "--mount", current).ends(0)
}

func TestKillEndsWhatKeepsAPath(t *testing.T) {
	t.Parallel()
	m, root := localMachine(t), folderWith(t, "mkdir tree")
	dir := root + "/tree"
	m.leaveServer(t, "--mount", dir+":ro")
	onHost(t, root, "rm -r tree; mkdir tree; echo new >tree/name")
	refused := m.job(t, ":", "--mount", dir)
	refused.ends(125, "`rookery kill ")
	_, id, _ := strings.Cut(refused.stderr.String(), "`rookery kill ")
	id, _, _ = strings.Cut(id, "`")
	begin(t, m.client(t, false, "kill", id)).ends(0)
	expect(t, "once it has been killed", m.job(t, "cat "+dir+"/name", "--mount", dir).ends(0), "new\n")
}
