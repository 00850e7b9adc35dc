package test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// folderWith returns a new folder in which a script has run.
func folderWith(t *testing.T, script string) string {
	t.Helper()
	dir := t.TempDir()
	onHost(t, dir, script)
	return dir
}

// after has a shell run a script, such as a umask or a ulimit, and then the command.
func after(t *testing.T, script string, cmd *exec.Cmd) *exec.Cmd {
	wrapped := exec.CommandContext(within(t, 1), "sh", append([]string{"-ec", script + `; exec "$@"`, "sh"}, cmd.Args...)...)
	wrapped.Env, wrapped.Dir = cmd.Env, cmd.Dir
	return wrapped
}

// These test lines 1 and 8 of the contract in docs/folders.md.
func TestAJobsFolderIsTheHosts(t *testing.T) {
	onAllMachines(t, subtests(map[string]func(*testing.T, *machine){
		"names, bytes, modes and times pass unchanged": func(t *testing.T, m *machine) {
			const fill = `mkdir -m 751 $d; cd $d; seq 100000 >"$(printf 'odd\n\377 -')"; : >empty; echo x >$(printf %0255d 0); chmod 604 empty; mkdir -m 1777 sticky
				ln empty same; ln -s 'no where' link; touch -hd @1.5 link; touch -d @1000000000.123456789 empty; touch -d 1960-01-01 past; touch -d 2200-01-01 future`
			const list = "export LC_ALL=C; " + listFolder
			dir := folderWith(t, "d=host; "+fill)
			sh := m.shell(t, "--dir", dir)
			sh.do("d=job; " + fill)
			seen := sh.do(list)
			sh.exits(0)
			if there := onHost(t, dir, list); seen != there {
				t.Errorf("the job (+) and the host (-) differ:\n%s", difference(there, seen))
			}
		},
		"a job that reads leaves no trace": func(t *testing.T, m *machine) {
			const list = `find . -printf '%p %i %m %T@ %C@\n'`
			dir := folderWith(t, "mkdir d; echo a >d/a")
			before := onHost(t, dir, list)
			expect(t, "the file", m.job(t, "cat d/a", "--dir", dir).ends(0), "a\n")
			expect(t, "the folder", onHost(t, dir, list), before)
		},
		"a job that writes leaves only its files": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo a >a")
			inode := onHost(t, dir, "stat -c %i a")
			job := m.job(t, "echo new >a; cp a b", "--dir", dir)
			expect(t, "what is said", job.ends(0)+job.stderr.String(), "")
			expect(t, "the folder", onHost(t, dir, "ls -A; stat -c %i a"), "a\nb\n"+inode)
			for _, name := range []string{"", "/a", "/b"} {
				for attribute := range xattrsOf(t, dir+name) {
					if strings.HasPrefix(attribute, "user.") {
						t.Errorf("%s has the attribute %s", dir+name, attribute)
					}
				}
			}
		},
		"a program knows its own output in its folder": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo text >file")
			job := in(dir, m.command(t, "test file -ef /dev/stdout; fails cat file", "--dir", dir))
			begin(t, after(t, "exec >>file", job)).ends(0, "input file is output file")
			expect(t, "the file", onHost(t, dir, "cat file"), "text\n")
		},
		"a job has its client's umask": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			for mask, want := range map[string]string{"0077": "600\n700\n", "0002": "664\n775\n", "0000": "666\n777\n"} {
				job := m.command(t, "umask; rm -rf f d; : >f; mkdir d", "--dir", dir)
				expect(t, "the umask", run(t, after(t, "umask "+mask, job)), mask+"\n")
				expect(t, "the modes", onHost(t, dir, "stat -c %a f d"), want)
			}
		},
		"no set-id bit is set on the host": func(t *testing.T, m *machine) {
			for _, script := range []string{
				"install -m 4755 /bin/true wanted", "cp /bin/true wanted; chmod g+s wanted", `perl -MFcntl -e 'sysopen F, "wanted", O_CREAT | O_WRONLY, 06755 or die'`,
			} {
				dir := t.TempDir()
				m.job(t, script, "--dir", dir).ends(0, "set-", "wanted")
				onHost(t, dir, "test -x wanted; test ! -u wanted; test ! -g wanted")
			}
		},
		"the host's own set-id bits stay": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo x >old; chmod 2755 old; mkdir -m 2775 team")
			expect(t, "what the job sees", m.job(t, "stat -c %a old team; touch old; mkdir team/d", "--dir", dir).ends(0), "2755\n2775\n")
			onHost(t, dir, "test -g old; test -g team; test -g team/d")
		},
		"a folder has the host's path": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo a >a")
			expect(t, "the paths", m.job(t, "pwd -P; readlink /job; cat /job/a "+dir+"/a", "--dir", dir).ends(0), dir+"\n"+dir+"\na\na\n")
		},
		"a mount at job has a fixed path": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			m.job(t, "test ! -L /job; pwd -P >where", "--mount", dir+":/job").ends(0)
			expect(t, "the path", onHost(t, dir, "cat where"), "/job\n")
		},
		"a mount hides a part of the folder": func(t *testing.T, m *machine) {
			root := folderWith(t, "mkdir -p p/lib q; echo old >p/lib/a; echo new >q/a")
			for _, flags := range [][]string{nil, {"--mount", root + "/q:/job/lib:ro"}, nil} {
				m.job(t, "cat lib/a >>seen", append(flags, "--dir", root+"/p")...).ends(0)
			}
			expect(t, "what three jobs saw", onHost(t, root, "cat p/seen"), "old\nnew\nold\n")
		},
	}))
}

// The server is sent a working directory, as that of a compiler cache is.
func TestAServerNeverBuildsInTheWrongFolder(t *testing.T) {
	t.Parallel()
	m, pipe := localMachine(t), "/tmp/"+rand.Text()
	ours, theirs := folderWith(t, "echo ours >main.c"), folderWith(t, "echo theirs >main.c")
	server := m.shell(t, "--dir", theirs)
	server.do("mkfifo " + pipe)
	server.send(`read dir <` + pipe + `; cd "$dir"; cp main.c main.o`)
	client := m.shell(t, "--dir", ours)
	client.do(`echo "$PWD" >` + pipe)
	if _, status := server.answer(); status == 0 {
		expect(t, "the product", client.do("cat main.o"), "ours\n")
	}
	server.exits(0)
	client.exits(0)
	expect(t, "the server's own folder", onHost(t, theirs, "ls"), "main.c\n")
}

// The job is root on its chip. On the host it has the rights of a user who is not.
func TestAJobHasNoMoreRightsThanItsUser(t *testing.T) {
	t.Parallel()
	dir, program := t.TempDir(), compile(t, crossCompiler, "testdata/denied.c")
	onHost(t, dir, "cp "+program+" "+rookery(t).Path+" .; chmod 755 ..")
	t.Cleanup(func() { onHost(t, dir, "chmod -R u+rwX .") })
	args := []string{"sh", "-ec", `export ROOKERY_HOME=$PWD/store TMPDIR=$PWD HOME=$PWD
		mkdir p p/closed; echo keep | tee p/a p/secret p/closed/a >/dev/null; chmod -R a-w p; chmod 0 p/secret p/closed
		./rookery run --kernels 3 --dir p ./denied
		./rookery up --state chip --kernels 3 --durability crash >&2
		trap './rookery down --state chip >&2' EXIT
		./rookery exec --state chip --dir p ./denied
		ls p; cat p/a`}
	if os.Getuid() == 0 {
		onHost(t, dir, "chown -R 4321:4321 .")
		args = append([]string{"setpriv", "--reuid", "4321", "--regid", "4321", "--clear-groups"}, args...)
	}
	expect(t, "the folder", run(t, in(dir, exec.CommandContext(within(t, 1), args[0], args[1:]...))), "a\nclosed\nsecret\nkeep\n")
}

func TestNoPathNamesTwoFolders(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		root := folderWith(t, "mkdir p q; echo first >p/name; echo mounted >q/name")
		first := m.shell(t, "--dir", root+"/p")
		onHost(t, root, "mv p moved; mkdir p; echo second >p/name")
		seen := m.job(t, "cat name lib/name; pwd -P", "--dir", root+"/p", "--mount", root+"/q:/job/lib").ends(0)
		if !strings.HasPrefix(seen, "second\nmounted\n/folders/") {
			t.Errorf("while the first folder has the path, a job in the second says %q", seen)
		}
		expect(t, "the first job's file", first.do("cat "+root+"/p/name"), "first\n")
		first.exits(0)
		if !eventually(func() bool { return m.job(t, "pwd -P", "--dir", root+"/p").ends(0) == root+"/p\n" }) {
			t.Error("the path is never free again")
		}
	})
}

func TestAReplacedFileKeepsItsOwner(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		t.Skip("only root can give a file away")
	}
	dir := folderWith(t, "echo old >a; chown 1234:99 a")
	temporaryMachine(t).job(t, "sed -i s/old/new/ a", "--dir", dir).ends(0)
	expect(t, "the file", onHost(t, dir, "stat -c %u:%g a; cat a"), "1234:99\nnew\n")
}

// Only root can enter the chip's /root.
func TestAFolderInRootsHomeIsOpenToAJobOfAnotherUser(t *testing.T) {
	t.Parallel()
	need.Root(t, "to make a folder in /root")
	dir := must(os.MkdirTemp("/root", "rookery-test-"))(t)
	t.Cleanup(func() { must(0, os.RemoveAll(dir))(t) })
	for user, want := range map[string]string{"1234": "/folders" + dir, "nobody:0": "/folders" + dir, "root": dir, "0:99": dir} {
		expect(t, "the place of "+user, temporaryMachine(t).job(t, "pwd -P >place; cat place", "--user", user, "--dir", dir).ends(0), want+"\n")
	}
}
