package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// in has a command run in a folder, as after a cd to it.
func in(dir string, cmd *exec.Cmd) *exec.Cmd {
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), "PWD="+dir)
	return cmd
}

func TestDotDotIsTheFolderThatLinuxMeans(t *testing.T) {
	t.Parallel()
	chip, root := up(t, 3), t.TempDir()
	onHost(t, root, "mkdir -p home data/build; ln -s ../data/build home/build; for d in home data; do echo $d >$d/main.c; echo >$d/old.o; done")
	here := root + "/home/build"
	begin(t, in(here, on(t, chip, "exec", "--dir", "..", "cp", "main.c", "out"))).ends(0)
	begin(t, in(here, on(t, chip, "exec", "--mount", "..:/src", "rm", "/src/old.o"))).ends(0)
	expect(t, "the folders", onHost(t, root, "cat data/out; ls data home | xargs"), "data\ndata: build main.c out home: build main.c old.o\n")
	expect(t, "a mount's own name", run(t, in(here, on(t, chip, "exec", "--mount", here, "pwd"))), here+"\n")

	run(t, in(here, rookery(t).With(store.HomeVariable, "../store").Command(within(t, 1), "image", "list")))
	onHost(t, root, "test -d data/store; ln -s "+chip.State+" data/chip")
	run(t, in(here, chip.Binary.Command(within(t, 1), "jobs", "--state", "../chip")))
}

func TestAJobCannotWriteInTheStateFolderOrTheStore(t *testing.T) {
	t.Parallel()
	debian(t)
	dir := t.TempDir()
	chip := &rig.Chip{Binary: rookery(t), State: dir + "/chip"}
	run(t, on(t, chip, "up", "--kernels", "3", "--image", imageName, "--durability", "crash"))
	defer func() { run(t, on(t, chip, "down")) }()
	must(store.Open(dir + "/store"))(t)
	onHost(t, dir, "ln -s chip link")
	byLink := &rig.Chip{Binary: chip.Binary, State: dir + "/link"}
	begin(t, on(t, byLink, "exec", "--dir", dir, "sh", "-ec", fails+`fails mkdir -m 777 chip; fails chmod 777 chip; fails ln -s /nowhere chip/planted
		fails touch store/translations/planted; fails mv chip moved; fails rm link; mkdir other; fails mv -T other store`)).ends(0, "Rookery's own")
	expect(t, "the folder", onHost(t, dir, "find . -name planted; readlink link; stat -c %a chip"), "chip\n700\n")
	for _, inside := range []string{"/chip", "/chip/processes", "/store", "/store/translations"} {
		begin(t, on(t, chip, "exec", "--dir", dir+inside, "true")).ends(125, "Rookery's own")
	}
}

func TestNoFileOfTheUsersIsHidden(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "mkdir -m 700 .rookery-incoming-1 .rookery-old-12345678901234 rookery-results-1; touch .rookery-incoming-1-2 a.rookery a.rookery-host .rookery-incoming-1/f")
	const list = "find . | LC_ALL=C sort"
	before := onHost(t, dir, list)
	expect(t, "what the job sees", run(t, runInImage(t, "--dir", dir, "sh", "-ec", "touch made; rm made;"+list)), before)
	expect(t, "the folder", onHost(t, dir, list), before)
}

func TestAJobCannotRedirectAMount(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, made := range []string{"mkdir big; ln -s ../big p/out", "mkdir p/out"} {
		for _, detached := range []bool{false, true} {
			root := t.TempDir()
			onHost(t, root, "mkdir p; mkdir -m 700 ssh; "+made)
			args := []string{"--dir", root + "/p", "--mount", root + "/p/out:/out", "sh", "-c", "mv out was; ln -sT ../ssh out; chmod 777 /out; echo key >/out/keys"}
			cmd := on(t, chip, "exec", args...)
			if detached {
				cmd = on(t, chip, "attach", detach(t, chip, args...))
			}
			begin(t, cmd).ends(0)
			expect(t, made, onHost(t, root, "stat -c %a ssh; ls ssh; find . -name keys -exec cat {} +"), "700\nkey\n")
		}
	}

	// Another job, which has no such mount, makes the link while the first waits for a client.
	root := t.TempDir()
	onHost(t, root, "mkdir -p p/out ssh")
	id := detach(t, chip, "--dir", root+"/p/out", "sh", "-c", "read x; touch keys")
	run(t, on(t, chip, "exec", "--dir", root+"/p", "sh", "-ec", "rmdir out; ln -s ../ssh out"))
	if said, err := on(t, chip, "attach", id).CombinedOutput(); err == nil {
		t.Errorf("a job has succeeded in a folder that was removed: %s", said)
	}
	expect(t, "the folder outside", onHost(t, root, "ls ssh"), "")
}

func TestAReportFollowsNoLinkOfAJob(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, flag := range []string{"--stats", "--report", "--profile", "--trace", "--strace-file"} {
		root := t.TempDir()
		onHost(t, root, "mkdir -p p/d; echo precious >thesis")
		job := func(name, script string) *session {
			return begin(t, in(root+"/p", on(t, chip, "exec", "--dir", ".", flag, name, "sh", "-ec", script)))
		}
		job("out", fails+"fails ln -sf ../thesis out; ln -s ../thesis next; ln -s .. up; ln -s d near").ends(0, "out")
		job("d/thesis", "rm -r d; ln -s .. d").ends(1, "thesis")
		job("next", ":").ends(125, "is a link")
		job("up/thesis", ":").ends(125, "is a link")
		job("near/out", ":").ends(0)
		expect(t, flag, onHost(t, root, "test -s p/out; test -s p/d/thesis; test -s p/d/out; cat thesis"), "precious\n")
	}
}

func TestStatsGoToAStream(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	cmd := on(t, chip, "exec", "--stats", "/dev/stdout", "echo", "the job's output")
	log := must(os.Create(dir + "/log"))(t)
	defer log.Close()
	cmd.Stdout = log
	begin(t, cmd).ends(0)
	if got := onHost(t, dir, "cat log"); !strings.HasPrefix(got, "the job's output\n{") {
		t.Errorf("stdout has %.100q", got)
	}
	onHost(t, dir, "mkfifo fifo")
	reader := begin(t, exec.CommandContext(within(t, 1), "cat", dir+"/fifo"))
	begin(t, on(t, chip, "exec", "--stats", dir+"/fifo", "true")).ends(0)
	if got := reader.ends(0); !strings.Contains(got, "wall_seconds") {
		t.Errorf("the FIFO gave %.100q", got)
	}
}

func TestAProgramBehindALinkToAMountComesFirst(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run(t, runInImage(t, "--dir", dir, "sh", "-ec", "mkdir job tools bin; ln -s /opt/tools job/bin; cp /bin/true tools/p; cp /bin/false bin/p"))
	cmd := runInImage(t, "--dir", "job", "--mount", "tools:/opt/tools", "bin/p")
	cmd.Dir = dir
	begin(t, cmd).ends(0)
}

func TestAProgramBehindALinkOfTheFolderComesFirst(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run(t, runInImage(t, "--dir", dir, "sh", "-ec", "mkdir -p job/real bin; ln -s real job/bin; cp /bin/true job/real/p; cp /bin/false bin/p"))
	cmd := runInImage(t, "--dir", "job", "bin/p")
	cmd.Dir = dir
	begin(t, cmd).ends(0)
}

// Only the chip can follow these links.
func TestAProgramBehindALinkOfTheChipComesFirst(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", "mkdir -p job/tools bin; cp /bin/true job/tools/p; cp /bin/false bin/p; ln -s /job/tools /tmp/tools; cp /bin/true /tmp/p"))
	for target, status := range map[string]int{
		"/proc/self/cwd/tools": 0, "/proc/thread-self/root/job/tools": 0, "/dev/fd/../cwd/tools": 0, "/tmp/tools": 0,
		"/tmp": 1, "/proc/self/cwd/missing": 1, // these lead to no file of the job's
	} {
		onHost(t, dir, "ln -sfn "+target+" job/bin")
		cmd := on(t, chip, "exec", "--dir", "job", "bin/p")
		cmd.Dir = dir
		begin(t, cmd).ends(status)
	}
}

func TestAProgramBehindALinkOfTheImageToAMountComesFirst(t *testing.T) {
	t.Parallel()
	for target, mount := range map[string]string{"/lib/tools": "/usr/lib/tools", "/usr/lib/tools": "/lib/tools"} {
		dir := t.TempDir()
		run(t, runInImage(t, "--dir", dir, "sh", "-ec", "mkdir job tools bin; ln -s "+target+" job/bin; cp /bin/true tools/p; cp /bin/false bin/p"))
		cmd := runInImage(t, "--dir", "job", "--mount", "tools:"+mount, "bin/p")
		cmd.Dir = dir
		begin(t, cmd).ends(0)
	}
}

func TestHardLinksToASymbolicLinkStayOneFile(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const look = `; for f in a b d/c e; do [ -L $f ] || continue
		echo $f $(readlink $f) $(stat -c %h $f) $(find . -samefile $f | sort) $(find $f -mtime +999); done`
	for _, script := range []string{":", "touch -hd 2001-01-01 b", "rm a", "mv a e", "ln -P d/c e", "ln -sf other b", "rm -r d"} {
		here, there := t.TempDir(), t.TempDir()
		for _, dir := range []string{here, there} {
			onHost(t, dir, "mkdir d; ln -s nowhere a; ln -P a b; ln -P a d/c")
		}
		want := onHost(t, here, script+look)
		expect(t, script, run(t, on(t, chip, "exec", "--dir", there, "sh", "-ec", script+look)), want)
		expect(t, script+", on the host", onHost(t, there, ":"+look), want)
	}
}
