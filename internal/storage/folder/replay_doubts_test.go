package folder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// jobsEdits are ways in which a job changes the file f, which has "old\nend\n", and what each leaves.
var jobsEdits = map[string]struct {
	ops    []foldermsg.Op
	offset int64
	leaves string
}{
	"overwritten": {[]foldermsg.Op{foldermsg.Write}, 0, "job\nend\n"},
	"rewritten":   {[]foldermsg.Op{foldermsg.Truncate, foldermsg.Write}, 0, "job\n"},
	"appended to": {[]foldermsg.Op{foldermsg.Append}, 8, "old\nend\njob\n"},
	"made":        {[]foldermsg.Op{foldermsg.Create, foldermsg.Write}, 0, "job\n"},
}

const beforeEdits = `printf 'old\nend\n' >f; touch -d @3 f; cp -p f ../backup`

func (g *gateway) editAsJob(how string, fetched bool) (story []*foldermsg.Change) {
	file := g.target("f")
	if fetched {
		file.Content = g.fetch("f").Stat.Content
	}
	for _, op := range jobsEdits[how].ops {
		change := writing(op, file, jobsEdits[how].offset, "job\n")
		if op == foldermsg.Create {
			g.host("rm f")
			change = g.creating("f", unix.S_IFREG|0o644)
		}
		story, file = append(story, g.made(change)), following(change)
	}
	return story
}

// keptVersion returns the bytes of the file that a message names last.
func (g *gateway) keptVersion(message string) string {
	g.Helper()
	if message == "" {
		g.Fatal("no file is named")
	}
	return g.host("cat " + message[strings.LastIndexByte(message, ' '):])
}

// Each edit leaves bytes that a loss of power could have left. One that is clearly later than the job's is a conflict.
func TestAReplayKeepsAnEditThatLooksLikeLostPower(t *testing.T) {
	edits := map[string]string{
		"emptied": ": >f", "shortened": "truncate -s 2 f", "zeroed": "s=$(stat -c %s f); : >f; truncate -s $s f",
		"restored": "cat ../backup >f", "restored with its time": "cp -p ../backup f",
	}
	for how := range jobsEdits {
		for name, edit := range edits {
			for variant := range 4 {
				fetched, later := variant&1 != 0, variant&2 != 0
				t.Run(fmt.Sprintf("%s/%s/fetched=%v,later=%v", how, name, fetched, later), func(t *testing.T) {
					g := serving(t, beforeEdits)
					story := g.editAsJob(how, fetched)
					if later {
						awaitFileClock(time.Now().UnixNano() + clockError)
					}
					edited := g.host(edit + "; cat f")
					if !later {
						heardJustNow(story...)
					}
					problems := g.replay(story)
					if problems == "" && later && how != "appended to" {
						t.Error("there is no conflict")
					}
					if problems == "" {
						problems = g.notes
					}
					expect(t, "the host's version", g.keptVersion(problems), edited)
					if !strings.Contains(g.host("cat f"), "job\n") {
						t.Error("the job's bytes are lost")
					}
				})
			}
		}
	}
}

// The host has overwritten bytes and called fdatasync, so the inode on the disk is as the job left it.
func TestAReplayKeepsAnEditThatLeftNoTime(t *testing.T) {
	for _, how := range []string{"overwritten", "rewritten", "made"} {
		for _, fetched := range []bool{false, true} {
			t.Run(fmt.Sprint(how, "/", fetched), func(t *testing.T) {
				g := serving(t, beforeEdits)
				story := g.editAsJob(how, fetched)
				edited := g.host("touch -r f ../time; echo HST 1<>f; touch -r ../time f; cat f")
				heardJustNow(story...)
				expect(t, "the host's version", g.keptVersion(g.replay(story)+g.notes), edited)
			})
		}
	}
}

// A file that lacks some of the job's bytes is named, since the host may have taken those away. Nothing else is said, and nothing is kept.
func TestAReplayOfTheJobsOwnWorkNamesOnlyWhatItMends(t *testing.T) {
	for how, c := range jobsEdits {
		damages := []string{":"}
		if how != "overwritten" {
			damages = append(damages, fmt.Sprint("truncate -s ", c.offset, " f"))
		}
		for i, damage := range damages {
			t.Run(fmt.Sprint(how, i), func(t *testing.T) {
				g := serving(t, beforeEdits)
				story := g.editAsJob(how, false)
				g.host("touch -r f ../time; " + damage + "; touch -r ../time f")
				heardJustNow(story...)
				expect(t, "the problems", g.replay(story), "")
				expect(t, "there is a note", g.notes != "", damage != ":")
				expect(t, "the file is named", strings.HasPrefix(g.notes, g.dir+"/f lacked"), damage != ":")
				expect(t, "the folder", g.host("ls; cat f"), "f\n"+c.leaves)
				expect(t, "the refuge", g.share.server.refuge, "")
			})
		}
	}
}

// A loss of power leaves such zeros, and so does a program that no server has seen.
func TestAReplayKeepsTheZerosThatItOverwrites(t *testing.T) {
	for _, how := range []string{"rewritten", "appended to", "made"} {
		t.Run(how, func(t *testing.T) {
			g := serving(t, beforeEdits)
			story := g.editAsJob(how, false)
			zeroed := g.host(fmt.Sprint("touch -r f ../time; truncate -s ", jobsEdits[how].offset, " f; truncate -s +4 f; touch -r ../time f; cat f"))
			heardJustNow(story...)
			expect(t, "the problems", g.replay(story), "")
			expect(t, "the version that was found", g.keptVersion(g.notes), zeroed)
			expect(t, "the folder", g.host("ls; cat f"), "f\n"+jobsEdits[how].leaves)
		})
	}
}

// The host's clock has been set, so by the chip's the file seems to have changed long after the job's write.
func TestAClockThatWasSetIsNoEdit(t *testing.T) {
	g := serving(t, beforeEdits)
	story := g.editAsJob("rewritten", false)
	g.host(": >f")
	for _, c := range story {
		c.MadeAt, c.LeftCtime = c.MadeAt-int64(time.Minute), g.target("f").Seen.Version.Ctime
	}
	expect(t, "the problems", g.replay(story), "")
	g.wantFiles("f:job")
}

// The disk has the job's last write without the time that was set just after it, and the chip never fetched the old bytes.
func TestATimeBeforeTheJobsLastIsNoConflict(t *testing.T) {
	g := serving(t, beforeEdits)
	story := g.editAsJob("overwritten", false)
	g.host("touch f")
	story[0].LeftCtime = g.target("f").Seen.Version.Ctime + 1
	heardJustNow(story...)
	expect(t, "what is said", g.replay(story)+g.notes, "")
	g.wantFiles("f:job f:end")
}

func TestAReplaySaysNothingOfALogThatBothAppendTo(t *testing.T) {
	g := serving(t, beforeEdits)
	unmade := writing(foldermsg.Append, g.target("f"), 8, "job\n")
	g.number, unmade.Number = 1, 1
	g.host("echo host >>f")
	expect(t, "what is said", g.replay([]*foldermsg.Change{unmade})+g.notes, "")
	g.wantFiles("f:old f:end f:host f:job")
}

func TestAReplayFailsForEqualBytesThatMayBeTheHosts(t *testing.T) {
	for name, c := range map[string]struct {
		host, files string
		problems    int
	}{
		"untouched":           {":", "f:job f:job", 0},
		"equal":               {"echo job >>f", "f:job f:job", 1},
		"equal twice":         {"echo job >>f; echo job >>f", "f:job f:job", 1},
		"equal after another": {"echo host >>f; echo job >>f; echo job >>f", "f:host f:job f:job", 1},
		"with the job's time": {"echo job >>f; touch -d @5 f", "f:job f:job", 0},
		"another line":        {"echo host >>f", "f:host f:job f:job", 0},
		"another, as long":    {"echo HST >>f", "f:HST f:job f:job", 0},
	} {
		for where, script := range map[string]string{"in place": ":", "in a copy": "cp -p f g; mv g f"} {
			t.Run(name+"/"+where, func(t *testing.T) {
				g := serving(t, beforeEdits)
				first := writing(foldermsg.Append, g.target("f"), 8, "job\n")
				second := writing(foldermsg.Append, following(first), 12, "job\n")
				first.Number, first.Mtime, second.Number, second.Mtime, g.number = 1, 5e9, 2, 6e9, 2
				g.host(c.host + "; " + script)
				problems := g.replay([]*foldermsg.Change{first, second})
				expect(t, "the problems in "+problems, strings.Count(problems, "/f already had"), c.problems)
				expect(t, "whether there are any", problems != "", c.problems > 0)
				g.wantFiles("f:old f:end " + c.files)
			})
		}
	}
}

// The file's time is that of the host's later append, so only a record can show that the job's was made.
func TestALedgerFromBeforeARebootShowsWhoseAnAppendIs(t *testing.T) {
	g := serving(t, beforeEdits)
	c := writing(foldermsg.Append, g.target("f"), 8, "job\n")
	g.succeed(c)
	g.host("echo host >>f")
	expect(t, "the problems", g.replayWithLedger(0, []*foldermsg.Change{c}), "")
	g.wantFiles("f:old f:end f:job f:host")
}

func TestAReplayFailsForALostAppendThatTheHostHasRepeated(t *testing.T) {
	g := serving(t, beforeEdits)
	story := g.editAsJob("appended to", true)
	story[0].MadeAt = time.Now().UnixNano()
	awaitFileClock(story[0].MadeAt + 2*clockError)
	g.host("truncate -s 8 f; echo job >>f")
	if problems := g.replay(story); !strings.Contains(problems, "/f already had") {
		t.Errorf("the problems are %q", problems)
	}
}

// The host sets the mtime back at once, so only the exact ctime shows its edit.
func TestAReplayKeepsACutOfWhatTheJobHadAdded(t *testing.T) {
	for _, edit := range []string{"truncate -s 8 f", "truncate -s 8 f; truncate -s 12 f"} {
		t.Run(edit, func(t *testing.T) {
			g := serving(t, beforeEdits)
			story := g.editAsJob("appended to", true)
			story[0].LeftCtime = g.target("f").Seen.Version.Ctime
			awaitFileClock(time.Now().UnixNano())
			edited := g.host("touch -r f ../time; " + edit + "; touch -r ../time f; cat f")
			heardJustNow(story...)
			expect(t, "the host's version", g.keptVersion(g.replay(story)), edited)
			expect(t, "the job's", g.host("cat f"), jobsEdits["appended to"].leaves)
		})
	}
}

// A program that has a file open for writing can change it with no time moved, by a store to a page that is dirty.
func TestAReplayKeepsTheUndatedZerosOfAKnownWriter(t *testing.T) {
	for edit, conflicts := range map[string]bool{"truncate -s 8 f; truncate -s 12 f": true, "truncate -s 8 f": false, ":": false} {
		t.Run(edit, func(t *testing.T) {
			g := serving(t, beforeEdits)
			g.mapFile("f")
			c := writing(foldermsg.Append, g.target("f"), 8, "job\n")
			c.Rivalled = g.change(c).Rivalled
			edited := g.host("touch -r f ../time; " + edit + "; touch -r ../time f; cat f")
			heardJustNow(c)
			if problems := g.replay([]*foldermsg.Change{c}); conflicts {
				expect(t, "the host's version", g.keptVersion(problems), edited)
			} else {
				expect(t, "the problems", problems, "")
			}
			g.host("grep -qa job f")
		})
	}
}
