package test

import (
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
)

// onHostsAndOutside returns one chip of three hosts, as the first host's commands reach it and as those with --connect do.
func onHostsAndOutside(t *testing.T) (inside, outside *machine) {
	outside = remoteMachine(t)
	return machineOf(outside.chip), outside
}

// detach starts a job, and returns its id.
func (m *machine) detach(t *testing.T, script, dir string) string {
	return strings.TrimSpace(run(t, m.command(t, script, "--detach", "--dir", dir)))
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

func TestANewJobLacksTheRightsOfOneWhoHasAttachedToAnEarlier(t *testing.T) {
	t.Parallel()
	need.Root(t, "to have two sets of rights")
	m, dir := localMachine(t), t.TempDir()
	id := strings.TrimSpace(run(t, boundByModes(t, m.command(t, ":", "--detach", "--dir", dir))))
	run(t, m.client(t, false, "attach", id))
	onHost(t, dir, "echo secret >shut; chmod 0 shut")
	expect(t, "the output", run(t, boundByModes(t, m.command(t, "cat shut 2>/dev/null || echo refused", "--dir", dir))), "refused\n")
}

func TestAJobHasItsOwnClientsMounts(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount with the chip's own rights")
	needMounts(t)
	const look = "echo sub/*; touch new 2>/dev/null && rm new || echo refused"
	m := localMachine(t)
	for name, c := range map[string]struct{ mount, want string }{
		"one that is read-only": {"mount --bind -o ro p p", "sub/under\nrefused\n"},
		"one in the folder":     {"mount -t tmpfs none p/sub; : >p/sub/over", "sub/over\n"},
	} {
		for _, order := range []string{"after", "beside", "before"} {
			t.Run(name+" "+order+" a plain job", func(t *testing.T) {
				root := folderWith(t, "mkdir -p p/sub; : >p/sub/under")
				plain := func() { expect(t, "the plain job", m.job(t, look, "--dir", root+"/p").ends(0), "sub/under\n") }
				switch order {
				case "after":
					plain()
				case "beside":
					other := m.shell(t, "--dir", root+"/p")
					defer other.exits(0)
					other.do(look)
				}
				sh := newShell(t, "", func(args ...string) *exec.Cmd {
					job := in(root, m.client(t, false, "exec", append([]string{"--dir", root + "/p"}, args...)...))
					return startedBy(t, after(t, c.mount, job), "unshare", "-m")
				})
				expect(t, "the job with the mount", sh.do(look), c.want)
				plain()
				expect(t, "that job, later", sh.do(look), c.want)
				sh.exits(0)
				plain()
			})
		}
	}
}

// Ids have no time of birth on overlayfs.
func TestANewDirectoryIsNotTakenForARemovedOneOfItsNumber(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "mkdir lower upper work all")
	if err := unix.Mount("overlay", root+"/all", "overlay", 0, "lowerdir="+root+"/lower,upperdir="+root+"/upper,workdir="+root+"/work"); err != nil {
		t.Skip("mounting: ", err)
	}
	root += "/all"
	t.Cleanup(func() { must(0, unix.Unmount(root, unix.MNT_DETACH))(t) })
	m, number := remoteMachine(t), onHost(t, root, "mkdir old; stat -c %i old")
	m.leave(t, root+"/old", ":", "echo old >product").run()
	reused := strings.TrimSpace(onHost(t, root, "rmdir old; mkdir $(seq 5000); find . -inum "+number))
	if reused == "" {
		t.Skip("the disk has not used the number again")
	}
	m.job(t, ":", "--dir", root+"/"+reused).ends(0)
	expect(t, "the new directory", onHost(t, root, "ls "+reused), "")
}

func TestADetachedJobIsSentItsFolderThoughAnotherClientServesThat(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	for _, other := range []string{"lives", "dead"} {
		t.Run(other, func(t *testing.T) {
			dir, gate := t.TempDir(), "/tmp/"+other
			first := m.shell(t, "--dir", dir)
			if first.do(":"); other == "dead" {
				first.kill()
			}
			onHost(t, dir, "mkdir new; echo text >new/a; seq 100000 >large")
			m.detach(t, "g="+gate+"; until [ -e $g ]; do sleep 0.1; done; cat new/a large | wc -l >$g.n; mv $g.n $g.read", dir)
			if other == "lives" {
				first.exits(0)
			}
			expect(t, "the lines", m.job(t, "g="+gate+"; : >$g; until [ -e $g.read ]; do sleep 0.1; done; cat $g.read").ends(0), "100001\n")
		})
	}
}
