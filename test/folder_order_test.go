package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// awaitFile returns once a file of the host holds a text.
func awaitFile(t *testing.T, path, want string) {
	t.Helper()
	var got []byte
	if !eventually(func() bool { got, _ = os.ReadFile(path); return string(got) == want }) {
		t.Fatalf("%s holds %.300q, and never %.300q", path, got, want)
	}
}

// These test line 3 of the contract in docs/folders.md.
func TestAJobSeesTheHostsChanges(t *testing.T) {
	// Each returns a way to put four bytes in p/d/a. inotify does not report the last two.
	editors := map[string]func(t *testing.T, root string) (edit func(text string)){
		"in place":             editBy("printf $0 >p/d/a"),
		"by a rename":          editBy("printf $0 >new; mv new p/d/a"),
		"with its directory":   editBy("mkdir new; printf $0 >new/a; mv p/d old$0; mv new p/d"),
		"with the same time":   editBy("printf $0 >p/d/a; touch -d @1000 p/d/a"),
		"through another link": editBy("printf $0 >link"),
		"through a mapping": func(t *testing.T, root string) func(string) {
			onHost(t, root, "rm link")
			file := must(os.OpenFile(root+"/p/d/a", os.O_RDWR, 0))(t)
			defer file.Close()
			mapped := must(unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_WRITE, unix.MAP_SHARED))(t)
			t.Cleanup(func() { _ = unix.Munmap(mapped) })
			return func(text string) { copy(mapped, text) }
		},
	}
	tests := map[string]func(*testing.T, *machine){
		"in order, with nothing to prompt it": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir a b; echo 0 >a/first; echo 0 >b/second")
			sh := m.shell(t, "--dir", dir)
			sh.do("cat */*")
			sh.send("until read second <b/second; read first <a/first; [ $second = 200 ]; do test $first -ge $second; done")
			onHost(t, dir, "for i in $(seq 200); do for f in a/first b/second; do echo $i >$f.new; mv $f.new $f; done; done")
			sh.done()
			sh.exits(0)
		},
		"through a descriptor that is open": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo one >log; echo old >replaced")
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 4<log 5<replaced\n")
			expect(t, "at first", sh.do("cat <&4"), "one\n")
			onHost(t, dir, "echo two >>log; echo new >new; mv new replaced")
			expect(t, "later", sh.do("cat <&4; cat replaced - <&5"), "two\nnew\nold\n")
			sh.exits(0)
		},
		"in tail -f": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo one >log")
			job := m.job(t, "exec tail -f log", "--dir", dir)
			job.await("one\n")
			onHost(t, dir, "echo two >>log")
			job.await("one\ntwo\n")
			must(0, job.cmd.Process.Signal(syscall.SIGTERM))(t)
			job.ends(128 + 15)
		},
		"of names and modes": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir -p d/e; echo a >d/e/a; echo b >b; ln -s b link")
			sh := m.shell(t, "--dir", dir)
			for _, change := range []string{
				":", "echo >absent", "chmod 700 b d", "ln b d/b", "mv d moved", "ln -sfn moved link", "rm b; mkdir b", "rm -r moved; echo >moved",
				"mkdir -p x/y/z; mv b x/y/z", "mv x/y y; mv x y/z/b", "touch -d @5 . y", "rm -r ./*",
			} {
				onHost(t, dir, change)
				const list = "export LC_ALL=C; test -e absent || echo none; " + listFolder
				expect(t, "after "+change, sh.do(list), onHost(t, dir, list))
			}
			sh.exits(0)
		},
		"of more names than inotify can queue": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir many; echo old >a")
			sh := m.shell(t, "--dir", dir)
			sh.do("ls many; cat a")
			resume := m.pauseServer(sh)
			for i := range 10_000 {
				must(0, os.Link(dir+"/a", fmt.Sprint(dir, "/many/", i)))(t)
				if i%100 > 0 {
					must(0, os.Remove(fmt.Sprint(dir, "/many/", i)))(t)
				}
			}
			onHost(t, dir, "echo new >new; mv new a")
			resume()
			expect(t, "the folder", sh.do("ls many | wc -l; cat a"), "100\nnew\n")
			sh.exits(0)
		},
		"of a program that it has run": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			sh := m.shell(t, "--dir", dir)
			sh.do("cp /bin/true /bin/false .; cp false program; fails ./program")
			onHost(t, dir, "cp true program")
			sh.do("./program")
			sh.exits(0)
		},
	}
	for how, editor := range editors {
		tests[how] = func(t *testing.T, m *machine) {
			root := folderWith(t, "mkdir -p p/d; printf 0000 >p/d/a; touch -d @1000 p/d/a; ln p/d/a link; : >p/lock")
			edit := editor(t, root)
			first := m.shell(t, "--dir", root+"/p")
			for _, text := range []string{"0001", "0002"} {
				first.do("cat d/a")
				edit(text)
				expect(t, "after input", first.do("taskset -c 1 cat d/a"), text)
			}
			edit("0003")
			second := m.job(t, `trap 'cat d/a; kill $!; exit 0' TERM; sleep 1000 & cat d/a; wait`, "--dir", root+"/p")
			second.await("000")
			edit("0004")
			must(0, second.cmd.Process.Signal(syscall.SIGTERM))(t)
			expect(t, "at the start, and after a signal", second.ends(0), "00030004")

			holder := begin(t, in(root, exec.CommandContext(within(t, 1), "flock", "p/lock", "sh", "-c", "echo held; read x")))
			holder.await("held")
			first.send("cat d/a; echo ' waits'; flock lock cat d/a")
			first.await("waits")
			edit("0005")
			holder.enter("\n")
			expect(t, "before and after a lock", first.done(), "0004 waits\n0005")
			first.exits(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

// editBy makes an editor of a script, which has the text in $0.
func editBy(script string) func(*testing.T, string) func(string) {
	return func(t *testing.T, root string) func(string) {
		if !strings.Contains(script, "link") {
			onHost(t, root, "rm link")
		}
		return func(text string) { run(t, in(root, exec.Command("sh", "-ec", script, text))) }
	}
}

// These test line 4.
func TestTheHostSeesAJobsChanges(t *testing.T) {
	// It is still open, on another kernel than that of the job's shell, when the host looks.
	const write = `exec 4>a; taskset -c 2 seq 20000 >&4; `
	onAllMachines(t, subtests(map[string]func(*testing.T, *machine){
		"before its output": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			job := m.job(t, `exec 4>a; while read i; do taskset -c $((i % 3)) echo $i >&4; echo; done`, "--dir", dir)
			for i := 1; i <= 20; i++ {
				job.enter(fmt.Sprintln(i))
				for deadline := within(t, 1); len(job.stdout.String()) < i && deadline.Err() == nil; {
					_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil) // a longer wait would hide a change that comes late
				}
				expect(t, "the file", string(must(os.ReadFile(dir+"/a"))(t)), counted(i))
			}
			job.stdin.Close()
			job.ends(0)
		},
		"before its status, though a process still has the file open": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			m.job(t, write+"pipe=$(mktemp -u); mkfifo $pipe; cat $pipe >/dev/null 2>&1 & exit 3", "--dir", dir).ends(3)
			expect(t, "the file", onHost(t, dir, "cat a"), counted(20000))
		},
		"before an fsync returns": func(t *testing.T, m *machine) {
			dir, other := t.TempDir(), t.TempDir()
			job := m.job(t, write+"sync a; echo >/other/synced; read x", "--dir", dir, "--mount", other+":/other")
			awaitFile(t, other+"/synced", "\n")
			expect(t, "the file", string(must(os.ReadFile(dir+"/a"))(t)), counted(20000))
			job.enter("\n")
			job.ends(0)
		},
		"before a lock is released": func(t *testing.T, m *machine) {
			dir := folderWith(t, ": >lock")
			job := m.job(t, "exec 5<lock; flock 5; echo held; read x; "+write+"flock -u 5; read x", "--dir", dir)
			job.await("held")
			host := begin(t, in(dir, exec.CommandContext(within(t, 1), "flock", "lock", "cat", "a")))
			job.enter("\n")
			expect(t, "the file", host.ends(0), counted(20000))
			job.enter("\n")
			job.ends(0)
		},
		"in a file that stays open, with nothing to prompt it": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			job := m.job(t, write+"until [ -e seen ]; do sleep 0.05; done", "--dir", dir)
			awaitFile(t, dir+"/a", counted(20000))
			onHost(t, dir, ": >seen")
			job.ends(0)
		},
		"in order": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir a b; echo 0 >b/latest; echo 0 >a/0")
			job := m.job(t, "for i in $(seq 50); do echo $i >a/$i; echo $i >b/new; mv b/new b/latest; done", "--dir", dir)
			eventually(func() bool {
				latest := string(must(os.ReadFile(dir + "/b/latest"))(t))
				expect(t, "the file that the latest names", string(must(os.ReadFile(dir+"/a/"+strings.TrimSpace(latest)))(t)), latest)
				return latest == "50\n"
			})
			job.ends(0)
		},
		"through a mapping": func(t *testing.T, m *machine) {
			dir := folderWith(t, "printf 0 >a")
			job := begin(t, m.client(t, false, m.verb, "--dir", dir, compile(t, crossCompiler, "testdata/mapped.c"), "a"))
			for i, digit := range []string{"1", "2", "3"} {
				job.enter(digit)
				job.await("123"[:i+1])
				expect(t, "the file", onHost(t, dir, "cat a"), digit)
			}
			job.stdin.Close()
			job.ends(0)
		},
		"in a file that the host has open": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >a")
			file := must(os.OpenFile(dir+"/a", os.O_WRONLY|os.O_APPEND, 0))(t)
			defer file.Close()
			m.job(t, "echo new >a", "--dir", dir).ends(0)
			must(file.WriteString("more\n"))(t)
			expect(t, "the folder", onHost(t, dir, "grep -r ."), "a:new\na:more\n")
		},
		"in a log that the host has rotated": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 4>log\n")
			sh.do("echo one >&4")
			onHost(t, dir, "mv log old; echo fresh >log")
			sh.do("echo two >&4")
			sh.exits(0)
			expect(t, "the folder", onHost(t, dir, "grep -r . | sort"), "log:fresh\nold:one\nold:two\n")
		},
	}))
}
