package test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

var (
	firstOddSeed = flag.Int("first-odd-seed", 1, "the first seed of the stories of odd calls")
	oddSeeds     = flag.Int("odd-seeds", 60, "how many of them each subject plays on one kernel; a third as many are played on several")
)

// Random calls with odd arguments must have the same answers as on the host's Linux: see testdata/odd/odd.c. To try more:
//
//	go test ./test -run OddCalls/sockets -first-odd-seed 1000 -odd-seeds 3000
func TestOddCallsAreAnsweredAsOnLinux(t *testing.T) {
	t.Parallel()
	native, guest := compile(t, "gcc", "testdata/odd/odd.c"), compile(t, crossCompiler, "testdata/odd/odd.c")
	for _, subject := range []string{"names", "files", "mappings", "exec", "terminals", "sockets", "wait"} {
		for kernels, seeds := range map[int]int{1: *oddSeeds, 4: max(1, *oddSeeds/3)} {
			t.Run(fmt.Sprintf("%s/%d", subject, kernels), func(t *testing.T) {
				t.Parallel()
				args := []string{subject, fmt.Sprint(*firstOddSeed), fmt.Sprint(seeds)}
				want := oddStories(playOddOnHost(t, native, args))
				got := oddStories(run(t, rookery(t).Command(within(t, 2), slices.Concat([]string{"run", "--kernels", fmt.Sprint(kernels), "--", guest}, args)...)))
				if len(got) != seeds || len(want) != seeds {
					t.Fatalf("of %d stories, the chip has played %d and Linux %d", seeds, len(got), len(want))
				}
				for i := range want {
					compareOddStories(t, got[i], want[i])
				}
			})
		}
	}
}

func playOddOnHost(t *testing.T, program string, args []string) string {
	const noNamespaces = 77
	cmd := exec.CommandContext(within(t, 2), program, args...)
	cmd.Env = []string{"TMPDIR=" + must(os.MkdirTemp(scratch, ""))(t)}
	transcript, err := rig.Output(cmd)
	if exit := new(exec.ExitError); errors.As(err, &exit) && exit.ExitCode() == noNamespaces {
		t.Skip("this host gives no user namespace with a tmpfs and a network")
	} else if err != nil {
		t.Fatal(err)
	}
	return transcript
}

// oddStories cuts a transcript into the lines of each story.
func oddStories(transcript string) (stories [][]string) {
	for line := range strings.Lines(transcript) {
		if strings.HasPrefix(line, "seed ") || stories == nil {
			stories = append(stories, nil)
		}
		stories[len(stories)-1] = append(stories[len(stories)-1], line)
	}
	return stories
}

// compareOddStories shows only the first difference, from which the others may follow.
func compareOddStories(t *testing.T, got, want []string) {
	const lastLine = "status 0\n"
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Errorf("%schip:  %sLinux: %s", strings.Join(want[:i], ""), got[i], want[i])
			return
		}
	}
	if len(got) != len(want) || want[len(want)-1] != lastLine {
		t.Errorf("the story has not ended well:\n%s", strings.Join(want, ""))
	}
}
