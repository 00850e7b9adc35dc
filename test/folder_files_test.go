package test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/store"
)

// bury is a script that moves what is in d below so many directories with long names.
func bury(levels string) string {
	return `name=$(printf %0250d 0); for i in $(seq ` + levels + `); do mkdir e; mv d e/$name; mv e d; done;`
}

func TestALongPathLosesNothing(t *testing.T) {
	t.Parallel()
	chip, dir, other := up(t, 3), t.TempDir(), t.TempDir()
	onHost(t, dir, "mkdir d; echo precious >d/a; echo >stale")
	begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", bury("17")+"rm stale")).ends(0)
	expect(t, "the next job", run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", `ls; find . -name a -execdir cat {} +; rm -r d`)), "d\nprecious\n")
	expect(t, "the folder", onHost(t, dir, "ls -A"), "")

	// These paths are longer than any buffer of Linux's or the kernel's.
	onHost(t, dir, "echo moved >a; echo replaced >b")
	onHost(t, other, "echo mounted >c")
	begin(t, on(t, chip, "exec", "--dir", dir, "--mount", other+":/other", "sh", "-ec", "mkdir d; mv a b /other/c d; echo new >b;"+bury("140"))).ends(0)
	const texts = "find . -type f -execdir cat {} + | sort"
	expect(t, "the folder", onHost(t, dir, texts), "mounted\nmoved\nnew\nreplaced\n")
	expect(t, "the next job", run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", texts)), onHost(t, dir, texts))
}

func TestAFileThatMovesBetweenTwoMountsOfAFolderStays(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, job := range []string{"mv /out/f /job/dist/f", "mv /job/dist/f /out/f", "cp /out/f /job/dist/f"} {
		dir := t.TempDir()
		onHost(t, dir, "mkdir dist; echo precious >dist/f")
		begin(t, on(t, chip, "exec", "--dir", dir, "--mount", dir+"/dist:/out", "sh", "-ec", job)).ends(1, "the same file")
		expect(t, job, onHost(t, dir, "cat dist/f"), "precious\n")
	}
}

// The chip of `run` ends with it, so one file that is too large for any folder must not take the others along.
func TestRunKeepsTheRestBesideAFileThatIsTooLarge(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "mkdir tmp p")
	job := runInImage(t, "--dir", root+"/p", "sh", "-c", "echo >after; truncate -s 9G big; status=$?; echo >result; exit $status")
	job.Env = append(job.Env, "TMPDIR="+root+"/tmp")
	begin(t, after(t, `trap "" XFSZ; ulimit -f 4000000`, job)).failsOpenly("big", "too large")
	onHost(t, root, `test -s p/after; test -s p/result; ! find tmp -mindepth 1 -maxdepth 1 -perm /077 -ls | grep .`)
}

func TestAccessIsAsLinuxWouldLeaveIt(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	if err := exec.Command("setfacl", "-m", "u:1234:r", t.TempDir()).Run(); err != nil {
		t.Skip("setfacl: ", err)
	}
	const before = `umask 022; mkdir private shared plain dir; for f in acl group owned renamed dir/f; do echo a >$f; done
		chmod 600 acl renamed; setfacl -m u:1234:rw acl renamed; chgrp 777 group shared dir; chmod 640 group; chown 1234 owned; chmod 2775 shared
		setfacl -d -m g::---,o::--- private; setfacl -m u:1234:rx dir; setfacl -d -m u:1234:r,g::r,o::r .; chgrp 778 .; chmod g+s .`
	const job = `umask 022; for f in acl group owned renamed private/new shared/new plain/new new; do echo b >>$f; done
		mkdir private/sub shared/sub; echo b >private/sub/new; echo b >shared/sub/new; mv renamed dir plain`
	const list = `find . | LC_ALL=C sort | xargs getfacl -nE`
	chip, host := t.TempDir(), t.TempDir()
	onHost(t, chip, before)
	onHost(t, host, before+"\n"+job)
	begin(t, runInImage(t, "--dir", chip, "sh", "-ec", job)).ends(0)
	if got, want := onHost(t, chip, list), onHost(t, host, list); got != want {
		t.Errorf("the chip left\n%s\nand the host\n%s", got, want)
	}
}

func TestAFolderWithOtherFilesIsNoStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "mkdir -p data/tmp data/objects empty/lost+found; echo precious | tee data/tmp/draft data/objects/model")
	prune := func(home string) *session {
		return begin(t, rookery(t).With(store.HomeVariable, dir+home).Command(within(t, 1), "image", "prune"))
	}
	prune("/data").ends(125, "is not a store", store.HomeVariable)
	expect(t, "the folder", onHost(t, dir, "cat data/*/*; ls -A data | xargs"), "precious\nprecious\nobjects tmp\n")
	prune("/empty").ends(0)
	onHost(t, dir, "echo >empty/tmp/1; rmdir empty/.is-*") // as a copy that drops empty folders leaves it
	prune("/empty").ends(0)
}

func TestHolesAreNeitherSentNorStored(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	const job = `truncate -s 1T big; echo middle >>big; truncate -s 2T big; truncate -s 300M small; echo end >>small`
	if err := exec.Command("truncate", "-s", "2T", t.TempDir()+"/probe").Run(); err != nil {
		t.Skip("this file system has no such files: ", err)
	}
	begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", job)).ends(0)
	expect(t, "the files", onHost(t, dir, "stat -c %s big; dd if=big bs=1 skip=1T count=7 status=none; tail -c 4 small"), "2199023255552\nmiddle\nend\n")
	expect(t, "a job beside them", run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", "stat -c %s big; tail -c 4 small")), "2199023255552\nend\n")
	must(0, os.Remove(dir+"/big"))(t)
	begin(t, on(t, chip, "exec", "--dir", dir, "mv", "small", "moved")).ends(0)
	s, _ := debian(t)
	for _, megabytes := range strings.Fields(onHost(t, dir, "du -m moved "+string(s)+"/objects/$(sha256sum <moved | cut -c-64) | cut -f1")) {
		if len(megabytes) > 2 {
			t.Errorf("a hole of 300 MiB takes %s", megabytes)
		}
	}
}

func TestOddFilesStayAsTheyWereLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "mkdir d; for f in a d/a pipe far; do echo old >$f; done; touch -d 2400-01-01 far")
	begin(t, runInImage(t, "--dir", dir, "sh", "-ec", `ln a b; ln d/a c; ln -s a s; ln -P s t; rm pipe; mkfifo pipe; test far -nt a; mv far farther`)).ends(0)
	onHost(t, dir, `test a -ef b; test d/a -ef c; test $(stat -c %h t) = 2; test -p pipe; test farther -nt a`)
}

// The folder's file system loses power as soon as the command has returned.
func TestAJobsChangesOutlastALossOfPower(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	root := t.TempDir()
	mount := func() error { return exec.Command("mount", "-o", "loop", root+"/image", root+"/disk").Run() }
	if err := exec.Command("sh", "-ec", "cd "+root+"; mkdir disk; truncate -s 16M image; mkfs.ext4 -q image").Run(); err != nil || mount() != nil {
		t.Skip("this host cannot mount a file of ext4")
	}
	defer func() { _ = exec.Command("umount", "-l", root+"/disk").Run() }()
	onHost(t, root, "mkdir disk/p; echo old >disk/p/file")
	begin(t, runInImage(t, "--dir", root+"/disk/p", "sh", "-ec", "echo new >file; mkdir -m 500 keys; touch -d @1000 keys")).ends(0)
	const list = "cd disk/p; ls -A; cat file; stat -c '%a %Y' keys"
	const shutDown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	disk := must(os.Open(root + "/disk"))(t)
	must(0, errors.Join(unix.IoctlSetPointerInt(int(disk.Fd()), shutDown, noLogFlush), disk.Close()))(t)
	// What is mounted again is a copy, since any mount namespace that was made meanwhile keeps the dead file system.
	onHost(t, root, "umount -l disk; cp image copy; mv copy image")
	must(0, mount())(t)
	expect(t, "the folder", onHost(t, root, list), "file\nkeys\nnew\n500 1000\n")
}

// Each step is a job of its own, and must see and leave what it does on the host.
func TestHardLinksStayOneFile(t *testing.T) {
	t.Parallel()
	running, chip, host := up(t, 4), t.TempDir(), t.TempDir()
	const list = `find . -type f | LC_ALL=C sort | while read f; do echo $(stat -c '%h %a' $f) $(cat $f) $(find . -samefile $f | LC_ALL=C sort); done`
	for _, step := range []string{
		"umask 022; mkdir d e; echo old >a; ln a b; ln a d/c; ln a e/c; : >empty; ln empty d/empty",
		"taskset -c 1 cat b; taskset -c 2 sh -c 'echo new >d/c'; taskset -c 1 cat b; taskset -c 3 cat a",
		"echo more >>a; rm a; echo x >>d/empty",
		"mv d moved",
		"mv b e/b; ln empty again",
		"chmod 600 e/c; cp -a e copy; rm again",
		"cp empty new; mv new e/b",
		"host: ln empty fresh; echo y >>empty",
		"echo z >>fresh; cat moved/empty",
	} {
		if script, is := strings.CutPrefix(step, "host:"); is {
			onHost(t, chip, script)
			onHost(t, host, script)
			continue
		}
		want := onHost(t, host, `umask 022; taskset() { shift 2; "$@"; };`+step+";"+list)
		expect(t, step, run(t, on(t, running, "exec", "--dir", chip, "sh", "-ec", step+";"+list)), want)
		expect(t, "after "+step, onHost(t, chip, list), onHost(t, host, list))
	}
}

func TestHardLinksOfAnImageStayOneFile(t *testing.T) {
	t.Parallel()
	dir, program := t.TempDir(), compile(t, crossCompiler, "testdata/samefile.c")
	b := rookery(t).With(store.HomeVariable, t.TempDir())
	onHost(t, dir, "mkdir -p root/d; echo old >root/a; ln root/a root/d/b; tar -C root -cf root.tar .")
	for _, source := range []string{"root", "root.tar"} {
		run(t, b.Command(within(t, 1), "image", "import", "first", dir+"/"+source))
		run(t, b.Command(within(t, 1), "run", "--kernels", "3", "--image", "first", "--save-image", "second", program, "/a", "/d/b"))
		run(t, b.Command(within(t, 1), "run", "--kernels", "3", "--image", "second", "--writable-root", program, "/d/b", "/a"))
	}
}

func TestAHardLinkBetweenTwoMountsFails(t *testing.T) {
	t.Parallel()
	needMounts(t)
	for _, outside := range []string{"a", "z"} { // either name may come first
		job := runInImage(t, "--dir", ".", "sh", "-ec", "mkdir $0; echo new >sub/f; ln sub/f $0/f || cp sub/f $0/f", outside)
		cmd := exec.CommandContext(within(t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", `mkdir sub; mount -t tmpfs none sub; "$@"; cat */f`, "sh"}, job.Args...)...)
		cmd.Dir = t.TempDir()
		expect(t, "the files", begin(t, cmd).ends(0, "cross-device"), "new\nnew\n")
	}
}

func TestHardLinksAreMadeOnAnotherMount(t *testing.T) {
	t.Parallel()
	needMounts(t)
	job := runInImage(t, "--dir", ".", "sh", "-ec", "cd sub; mkdir d; echo new >>a; ln a d/c")
	cmd := exec.CommandContext(within(t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", `mkdir sub; mount -t tmpfs none sub; echo >sub/a; ln sub/a sub/b
		"$@"; test sub/a -ef sub/b; test sub/a -ef sub/d/c; ls -A sub`, "sh"}, job.Args...)...)
	cmd.Dir = t.TempDir()
	expect(t, "the folder", run(t, cmd), "a\nb\nd\n")
}

// The disk has inodes for only some of the job's files. Each that the job was not refused must be there.
func TestRunKeepsAllThatFitsOnItsDisk(t *testing.T) {
	t.Parallel()
	job := onSmallDisk(t, "run", "nr_inodes=33", `$job sh -c 'for i in $(seq 20); do mkdir d$i && echo $i >d$i/f && echo $i; done' >made || echo $?
		cat p/d*/f | sort -n | cmp - made; wc -l <made`)
	expect(t, "the status, and the count of files", job.ends(0, "No space left"), "1\n16\n")
}

func TestADefaultACLTakesThePlaceOfAJobsUmask(t *testing.T) {
	t.Parallel()
	chip, host := t.TempDir(), t.TempDir()
	if err := exec.Command("setfacl", "-d", "-m", "u::rwx,g::rwx,o::x", chip, host).Run(); err != nil {
		t.Skip("setfacl: ", err)
	}
	const job = `umask 022; : >file; mkdir dir; mkfifo fifo; echo x >dir/run; chmod u+x dir/run; stat -c '%n %a' file dir fifo dir/run`
	expect(t, "what the job sees", begin(t, runInImage(t, "--dir", chip, "sh", "-ec", job)).ends(0), onHost(t, host, job))
	const list = `find . -mindepth 1 | LC_ALL=C sort | xargs getfacl -nE`
	expect(t, "what the host has", onHost(t, chip, list), onHost(t, host, list))
}

func TestAnUnnamedFileIsPublishedInAnyDirectory(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "testdata/publish.c")
	for name, setUp := range map[string]string{"default ACL": "setfacl -d -m g::rwx .", "append-only": "chattr +a ."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			if err := exec.Command("env", append([]string{"-C", dir}, strings.Fields(setUp)...)...).Run(); err != nil {
				t.Skip(setUp, ": ", err)
			}
			t.Cleanup(func() { onHost(t, dir, "chattr -a . 2>/dev/null || :") })
			expect(t, "the mode that the job sees", begin(t, runInImage(t, "--dir", dir, program)).ends(0), "755\n")
			expect(t, "what the host has", onHost(t, dir, "ls -A; stat -c %a tool; cat tool"), "tool\n755\nwhole\n")
		})
	}
}

func TestAJobRemovesADraftThatAnotherChipHasLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "mkdir out; echo half >out/.rookery-draft-fd836d1477e39480-1b0000")
	begin(t, runInImage(t, "--dir", dir, "rm", "-r", "out")).ends(0)
	expect(t, "the folder", onHost(t, dir, "ls -A"), "")
}
