package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

)

// The same script must leave the same folder behind, on the chip and on the host.
func TestAScriptLeavesWhatItDoesOnLinux(t *testing.T) {
	t.Parallel()
	const before = `mkdir -p keep gone/deep moved/sub becomes-file; for f in keep/a keep/b keep/c gone/deep/a moved/sub/a becomes-file/a becomes-dir old; do echo $f >$f; done
		ln -s /etc/passwd out; ln -s a keep/link; find . -exec touch -h -d @1000 {} +`
	const job = `echo more >>keep/a; chmod 750 keep/b; rm -r gone becomes-file becomes-dir out; mv moved elsewhere; mv old new; echo x >becomes-file; echo x >out
		mkdir -p becomes-dir/sub; seq 500000 >becomes-dir/sub/big; ln becomes-dir/sub/big same; ln -sf b keep/link; : >empty
		truncate -s 9M sparse; echo end >>sparse; echo x >"$(printf 'odd\n\377')"; mkdir -m 500 closed
		find . -newermt @1001 -exec touch -h -d @2000.5 {} +`
	const list = `find . -type d -printf '%p %m %T@\n' -o -printf '%p %M %n %s %T@ %l\n' | sort; find . -type f -exec cksum {} + | sort`
	chip, host := t.TempDir(), t.TempDir()
	onHost(t, chip, "umask 022;"+before)
	onHost(t, host, "umask 022;"+before+"\n"+job)
	begin(t, runInImage(t, "--dir", chip, "sh", "-ec", job+"; exit 9")).ends(9)
	if got, want := onHost(t, chip, list), onHost(t, host, list); got != want {
		t.Errorf("the chip left\n%s\nand the host\n%s", got, want)
	}
}

// TestAJobStaysInItsFolder has a job turn folders into links and links into folders, which a careless
// server would follow.
func TestAJobStaysInItsFolder(t *testing.T) {
	t.Parallel()
	outside, dir := t.TempDir(), t.TempDir()
	onHost(t, outside, "echo secret >file; mkdir sub; echo secret >sub/file")
	onHost(t, dir, fmt.Sprintf("ln -s %s out; ln -s %[1]s/file link; ln -s %[1]s/file other; mkdir -p was/sub; echo a >was/file; echo a >was/sub/file", outside))
	const describe = "find . -printf '%p %m %T@ %s\n' | sort; cat file sub/file"
	before := onHost(t, outside, describe)
	script := fmt.Sprintf(`! cat link out/file
		rm out link; mkdir -p out/sub; echo mine | tee out/file out/sub/file link >/dev/null; chmod 777 out link
		rm -r was; ln -s %s was; ln -s %[1]s/sub new; touch -h -d 2001-01-01 other new
		mkdir -p %[1]s/sub; echo mine | tee was/file new/file new/more other >/dev/null`, outside)
	expect(t, "what the job read", run(t, runInImage(t, "--dir", dir, "sh", "-ec", script)), "")
	expect(t, "the files outside", onHost(t, outside, describe), before)
	expect(t, "the files inside", onHost(t, dir, "cat link out/sub/file; readlink was"), "mine\nmine\n"+outside+"\n")
}

// The program comes with the folder, so it runs with no word to its file's home.
func TestRunningProgramOfTheFolderIsBusy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "busy"), must(os.ReadFile(compile(t, crossCompiler, "../guest/tests/busy.c")))(t), 0o755))(t)
	begin(t, runInImage(t, "--dir", dir, "sh", "-c", "./busy this_program_cannot_be_written && : >busy")).ends(0)
}

func TestProgramOfTheFolderIsBusyWhileItMoves(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	program := compile(t, crossCompiler, "../guest/tests/busy.c")
	must(0, os.WriteFile(filepath.Join(dir, "roamer"), must(os.ReadFile(program))(t), 0o755))(t)
	run(t, rookery(t).Command(within(t, 1), "run", "--kernels", "8", "--dir", dir, "--", program, "write_roamer", "./roamer"))
}

func TestExtendedAttributesPassBothWays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "mkdir d; echo a >a; : >empty")
	for _, name := range []string{"a", "d", "empty"} {
		if err := unix.Setxattr(dir+"/"+name, "user.of", []byte(name), 0); err != nil {
			t.Skip(err)
		}
	}
	program := compile(t, crossCompiler, "testdata/setxattr.c")
	must(0, os.Rename(program, dir+"/setxattr"))(t)
	for range 2 { // the second time, the store knows the folder
		begin(t, runInImage(t, "--dir", dir, "sh", "-ec", "rm -rf copy; mkdir copy; cp -a a d empty copy")).ends(0)
	}
	begin(t, runInImage(t, "--dir", dir, "sh", "-ec", "echo more >>a; ./setxattr empty user.of job; ./setxattr d trusted.of job")).ends(0, "trusted.of of "+dir+"/d")
	for name, want := range map[string]string{"a": "a", "d": "d", "empty": "job", "copy/a": "a", "copy/d": "d", "copy/empty": "empty"} {
		expect(t, name, xattrsOf(t, dir+"/"+name)["user.of"], want)
	}
}

func TestAPrivateMappingOfAFoldersFileFollowsIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, "echo a >data; echo a >cut; cp "+compile(t, crossCompiler, "testdata/private.c")+" private")
	begin(t, runInImage(t, "--dir", dir, "./private")).ends(0)
}
