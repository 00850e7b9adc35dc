package test

import (
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// onHostsAndOutside returns one chip of three hosts, as the first host's commands reach it and as those with --connect do.
func onHostsAndOutside(t *testing.T) (inside, outside *machine) {
	outside = remoteMachine(t)
	return machineOf(outside.chip), outside
}

// detach starts a job, and returns its id. With --connect its machine is then lost.
func (m *machine) detach(t *testing.T, script, dir string) string {
	cmd := apart(t, m.command(t, script, "--detach", "--dir", dir))
	defer killBackgroundServers(t, storeOf(cmd))
	return strings.TrimSpace(run(t, cmd))
}

// startedBy has another program run a command.
func startedBy(t *testing.T, cmd *exec.Cmd, program ...string) *exec.Cmd {
	need.Programs(t, program[0])
	cmd.Args, cmd.Path = append(program, cmd.Args...), must(exec.LookPath(program[0]))(t)
	return cmd
}

func TestANewJobIsNotServedInTheCopyThatAnEarlierOneWasCollectedIn(t *testing.T) {
	t.Parallel()
	inside, outside := onHostsAndOutside(t)
	for name, another := range map[string]bool{"alone": false, "while another job waits there": true} {
		t.Run(name, func(t *testing.T) {
			root := folderWith(t, "mkdir first; echo old >first/source")
			if another {
				outside.detach(t, "echo done >>log", root+"/first")
			}
			id := outside.detach(t, "echo done >>log", root+"/first")
			onHost(t, root, "cp -a first copy")
			run(t, inside.client(t, false, "attach", "--dir", root+"/copy", id))
			onHost(t, root, "echo new >first/source")
			expect(t, "the source", outside.job(t, "cat source; echo built >product", "--dir", root+"/first").ends(0), "new\n")
			expect(t, "the product", onHost(t, root, "echo */product"), "first/product\n")
		})
	}
}

func TestAJobThatGoesOnInACopySharesNothingWithNewOnes(t *testing.T) {
	t.Parallel()
	inside, outside := onHostsAndOutside(t)
	for name, m := range map[string]*machine{"exec": inside, "connect": outside} {
		for dir, works := range map[string]string{"first": "first", ".": "first", "copy": "copy"} {
			t.Run(name+" in "+dir, func(t *testing.T) {
				root := folderWith(t, "mkdir -p first/sub; : >first/sub/a; cp -a first copy; echo first >first/name; echo copy >copy/name")
				old := outside.shell(t, "--dir", root+"/first")
				old.do(":")
				old.kill()
				old.session = begin(t, inside.client(t, false, "attach", "--dir", root+"/copy", inside.listing(old).ID.String()))
				old.await("begin")
				expect(t, "the copy", old.do("cat name sub/a"), "copy\n")
				job := m.job(t, "cd /job; [ -e name ] || cd first; cat name sub/a; : >new", "--dir", root+"/"+dir)
				expect(t, "the new job's folder", job.ends(0), works+"\n")
				expect(t, "the old job's folder", old.do("cat name sub/a; : >old"), "copy\n")
				old.exits(0)
				expect(t, "their files", onHost(t, root, "echo */new */old"), works+"/new copy/old\n")
			})
		}
	}
}

func TestAJobIsNotTakenToACopyInAnothersFolder(t *testing.T) {
	t.Parallel()
	inside, outside := onHostsAndOutside(t)
	for _, dir := range []string{"a", "b", "b/copy"} {
		t.Run(dir, func(t *testing.T) {
			root := folderWith(t, "mkdir -p a/first b/copy")
			old := outside.shell(t, "--dir", root+"/a/first")
			old.do(":")
			old.kill()
			other := inside.shell(t, "--dir", root+"/"+dir)
			attach := func() *session {
				return begin(t, inside.client(t, false, "attach", "--dir", root+"/b/copy", inside.listing(old).ID.String()))
			}
			attach().ends(125, "another job works in it or above")
			other.exits(0)
			old.session = attach()
			old.await("begin")
			old.do(": >product")
			old.exits(0)
			expect(t, "the product", onHost(t, root, "echo */*/product"), "b/copy/product\n")
		})
	}
}

func TestAJobIsNotTakenToACopyInTheFolderOfOneWithNoServer(t *testing.T) {
	t.Parallel()
	m, root := remoteMachine(t), folderWith(t, "mkdir first copy")
	old, other := m.shell(t, "--dir", root+"/first"), m.shell(t, "--dir", root)
	for _, sh := range []*shell{old, other} {
		sh.kill()
		waitUntil(t, "the client is missed", func() bool { return !m.listing(sh).Attached })
	}
	attach := begin(t, m.client(t, false, "attach", "--dir", root+"/copy", m.listing(old).ID.String()))
	attach.ends(125, "another job works in it or above")
}

func TestANewJobLacksTheRightsOfOneWhoHasAttachedToAnEarlier(t *testing.T) {
	t.Parallel()
	need.Root(t, "to have two sets of rights")
	m, dir := localMachine(t), t.TempDir()
	id := strings.TrimSpace(run(t, boundByModes(t, m.command(t, ":", "--detach", "--dir", dir))))
	run(t, m.client(t, false, "attach", id))
	onHost(t, dir, "echo secret >shut; chmod 0 shut")
	expect(t, "the output", run(t, boundByModes(t, m.command(t, "cat shut 2>/dev/null || echo refused", "--dir", dir))), "refused\n")
}

func TestAFolderThatLingersTakesAnotherClientsMount(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount with the chip's own rights")
	needMounts(t)
	m, dir := localMachine(t), folderWith(t, "mkdir sub; : >sub/a")
	m.job(t, "ls sub", "--dir", dir).ends(0)
	expect(t, "the names", run(t, startedBy(t, m.command(t, "echo sub/*; : >sub/b", "--dir", dir), "unshare", "-m")), "sub/a\n")
	expect(t, "the host's names", onHost(t, dir, "echo sub/*"), "sub/a sub/b\n")
	expect(t, "those of a plain job", m.job(t, "echo sub/*", "--dir", dir).ends(0), "sub/a sub/b\n")
}

func TestAllFoldersOfAJobAreOneTreeAfterAStandIn(t *testing.T) {
	t.Parallel()
	need.Root(t, "to have two sets of rights")
	m, dir := localMachine(t), folderWith(t, "mkdir sub")
	id := strings.TrimSpace(run(t, boundByModes(t, m.command(t, ":", "--detach", "--dir", dir))))
	run(t, m.client(t, false, "attach", id))
	const script = "for i in $(seq 20); do echo $i >sub/f; read got </sub/f; test $got = $i; done"
	run(t, boundByModes(t, m.command(t, script, "--dir", dir, "--mount", dir+"/sub:/sub")))
}
