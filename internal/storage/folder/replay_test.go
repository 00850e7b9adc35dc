package folder

import (
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// The machine loses power after each change in turn, and the chip has sent them all.
func TestEachChangeIsMadeOnceThroughAReboot(t *testing.T) {
	for made := range len(newGateway(t, beforeStory).story()) + 1 {
		t.Run(strconv.Itoa(made), func(t *testing.T) {
			g := serving(t, beforeStory)
			story := g.story()
			g.succeed(story[:made]...)
			for _, c := range story[made:] {
				g.number++
				c.Number = g.number
			}
			expect(t, "the problems", g.replay(story), "")
			g.wantStory()
		})
	}
}

// A log is appended to and rotated twice. All its names are on the disk, and a script spoils its bytes as a loss of power may.
func TestBytesThatARebootHasLostAreWrittenAgain(t *testing.T) {
	for name, damage := range map[string]string{
		"none":             ":",
		"zeros at the end": "for f in log.1 log.2; do truncate -s 2 $f; truncate -s 4 $f; done",
		"short files":      "truncate -s 2 log.1; : >log.2; : >log",
		"a hole":           "dd if=/dev/zero of=log.2 bs=2 count=1 conv=notrunc",
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo 1 >log")
			var story []*foldermsg.Change
			do := func(c *foldermsg.Change) {
				g.succeed(c)
				story = append(story, c)
			}
			log := g.target("log")
			rotate := func(to string) {
				do(&foldermsg.Change{Op: foldermsg.Rename, File: following(story[len(story)-1]), To: g.target(to)})
				create := g.creating("log", unix.S_IFREG|0o644)
				log = following(create)
				do(create)
			}
			do(writing(foldermsg.Append, log, 2, "2\n"))
			rotate("log.1")
			do(writing(foldermsg.Append, log, 0, "3\n"))
			do(writing(foldermsg.Append, log, 2, "4\n"))
			rotate("log.2")
			do(writing(foldermsg.Append, log, 0, "x\n"))
			do(writing(foldermsg.Truncate, log, 0, ""))
			do(writing(foldermsg.Append, log, 0, "5\n"))
			g.host(damage)
			expect(t, "the problems", g.replay(story), "")
			expect(t, "the files", g.host("ls | xargs; cat log.1; echo; cat log.2; echo; cat log"), "log log.1 log.2\n1\n2\n\n3\n4\n\n5\n")
		})
	}
}
