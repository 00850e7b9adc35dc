package test

import (
	"testing"
	"time"
)

func TestARewriteOfAFileThatHasLeftAnotherJobsFolderIsSeen(t *testing.T) {
	t.Parallel()
	m := localMachine(t)
	for _, listed := range []bool{true, false} {
		dir := folderWith(t, "mkdir a b; seq 100000 199999 >a/f; seq 200000 299999 >next; touch -d @5 a/f next")
		holder := m.shell(t, "--dir", dir+"/a")
		holder.enter("exec 4<f\n")
		holder.do("cat f >/dev/null")
		change := func(script string) { // and wait until the chip has the new ctime
			holder.do(`until [ $(stat -c %.9Z - <&4) = ` + onHost(t, dir, script+"; stat --printf %.9Z b/f") + ` ]; do :; done`)
		}
		change("mv a/f b")
		if listed {
			run(t, m.command(t, "head -1 f", "--dir", dir+"/b"))
		}
		time.Sleep(time.Second / 2) // a server compares the bytes of a young version, which would only make the test easier
		change("cp -p next b/f")
		expect(t, "its first line", run(t, m.command(t, "head -1 f", "--dir", dir+"/b")), "200000\n")
		holder.exits(0)
	}
}

func TestAJobReachesTheEndOfAGrowingLog(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"by reads":      "for i in $(seq 30); do dd if=log of=/dev/null bs=128k skip=15 status=none; done; dd if=log bs=16k status=none",
		"by tiny reads": "dd if=log bs=32 count=62160 status=none",
		"by both sizes": "{ dd bs=32k count=60 status=none; dd bs=32 count=720 status=none; } <log",
		"by copies":     "for i in 1 2 3; do cp log copy; cat log >/tmp/copy; done; cat copy",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := folderWith(t, "seq 300000 >log")
			sh := temporaryMachine(t).shell(t, "--dir", dir)
			keepGrowing(t, dir+"/log")
			expect(t, "its last old line", sh.do(script+" | sed -n 300000p"), "300000\n")
			sh.exits(0)
		})
	}
}

func TestALostServerIsNoProblemForAJobWhoseOpenFileHasAName(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "mkdir d e; echo x >d/f")
	inner := m.shell(t, "--dir", dir+"/d")
	inner.enter("exec 4<f\n")
	inner.do(":")
	outer := m.shell(t, "--dir", dir)
	outer.enter("mv d/f e/g; exec 4<e/g\n")
	outer.do(":")
	m.killServerAndKeeper(inner, dir)
	inner.do(":")
	inner.exits(125, "lost its name and then the folder's server")
	onHost(t, dir, "echo y >>e/g")
	expect(t, "the file", outer.do("cat <&4"), "x\ny\n")
	outer.exits(0)
}
