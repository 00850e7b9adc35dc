package test

import (
	"os"
	"strings"
	"testing"
)

// Each call finds an old time, and changes no byte. The second file is one that the chip cannot fetch.
func TestEachCallThatMovesATimeMovesItOnTheHost(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "for f in punched unreadable reserved; do echo abc >$f; done; chmod 200 unreadable; touch -d @1000 *")
	program := compile(t, crossCompiler, "testdata/caller.c")
	job := begin(t, boundByModes(t, runInImage(t, "--dir", dir, program)))
	job.enter("open 0 punched w;fallocate 0 3 8192 4096;open 0 unreadable w;fallocate 0 3 8192 4096;open 0 reserved w;fallocate 0 0 0 2\n")
	job.stdin.Close()
	expect(t, "the answers", job.ends(0), strings.Repeat("ok;", 6)+"\n")
	expect(t, "the files that kept their times", onHost(t, dir, "find . -type f ! -newermt @1001"), "")
}

func TestFallocateReservesRoomOnTheHost(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"run", "exec"} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			said := onSmallDisk(t, verb, "size=8m", `echo old >p/fits
				$job sh -ec '! fallocate -l 32M large; : >fits; fallocate -l 2M fits; echo start 1<>fits; : >beyond; fallocate -n -l 1M beyond; sync large'
				cd p; stat -c '%n %s %b' *; cd ..`).ends(0, "No space left")
			expect(t, "the sizes and blocks", said, "beyond 0 2048\nfits 2097152 4096\nlarge 0 0\n")
		})
	}
}

// tmpfs holds any time, and nanoseconds reach only from 1678 to 2262.
func TestFarTimesPassUnchanged(t *testing.T) {
	t.Parallel()
	said := onSmallDisk(t, "run", "size=1m", `echo >p/hosts; touch -d @10000000000.25 p/hosts; echo >p/written; touch -r p/hosts p/written
		$job sh -ec 'stat -c %.2Y hosts; find hosts -printf "%Ts\n"; cp -p hosts copy; chmod 600 hosts; echo >>written
			touch -d @-20000000000 early; touch -a -d @30000000000 early; mkdir d; touch -d @40000000000 d; stat -c "%X %Y" early'
		cd p; stat -c %.2Y hosts copy d; stat -c '%X %Y' early; find written -newer hosts`).ends(0)
	const early = "30000000000 -20000000000\n"
	expect(t, "the times", said, "10000000000.25\n10000000000\n"+early+"10000000000.25\n10000000000.25\n40000000000.00\n"+early)
}

// As on Linux, a mode binds only those who open the file afterwards.
func TestAnOpenFileIsUsedWhateverItsModeBecomes(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "printf aaa >a")
	host := must(os.OpenFile(dir+"/a", os.O_RDWR, 0))(t)
	defer host.Close()
	job := newCaller(t, boundByModes(t, runInImage(t, "--dir", dir, compile(t, crossCompiler, "testdata/caller.c"))))
	expect(t, "a write after chmod", job.ask("open 0 a b;map 0 0;fchmod 0 0;pwrite 0 1 1 0;fsync 0"), "ok;ok;ok;ok;ok;")
	must(host.WriteAt([]byte{2, 2, 2}, 1))(t)
	got, _, _ := strings.Cut(job.ask("load 0 1;read 0"), " #")
	expect(t, "what is read after the host's write", got, "02;[4: 01*1 02*3")
	expect(t, "the end", job.end(), "")
	expect(t, "the mode", onHost(t, dir, "stat -c %a a"), "0\n")
}
