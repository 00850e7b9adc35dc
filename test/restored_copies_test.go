package test

import (
	"testing"

	"rookery/internal/storage/store"
)

// A copy of a chip has no claim in the store. One that is put back where it was may find a claim that has given up its files.
func TestUpMakesTheSecondCopiesOfARestoredChip(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"copy":        `mv "$state" "$state.old" && cp -a "$state.old" "$state"`,
		"later claim": `rm -f claims/chip-*/hold-* && truncate -s 0 claims/chip-*/kept`,
	} {
		for _, saved := range []bool{false, true} {
			t.Run(name+map[bool]string{false: ", by the logs", true: ", by the checkpoints"}[saved], func(t *testing.T) {
				t.Parallel()
				home, own := t.TempDir(), smallImage(t)
				onHost(t, own, "printf unread >unread")
				b := rookery(t).With(store.HomeVariable, home)
				chip := upWith(t, b, "--kernels", "3", "--image", smallImage(t))
				run(t, on(t, chip, "exec", "--detach", "--name", "j", "--image", own, "sh", "-c", "kill -STOP $$"))
				if saved {
					run(t, b.Command(within(t, 1), "image", "prune"))
				}
				run(t, on(t, chip, "down"))
				onHost(t, home, "state="+chip.State+"; "+restore+` && rm -rf "$state/files"`)
				run(t, on(t, chip, "up"))
				expectCopies(t, chip.State+"/files", "unread")
				run(t, on(t, chip, "down"))
				onHost(t, home, "rm "+objectIn(home, "unread"))
				run(t, on(t, chip, "up"))
				expect(t, "the job's file", run(t, on(t, chip, "exec", "--in", "j", "cat", "/unread")), "unread")
			})
		}
	}
}
