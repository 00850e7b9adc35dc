package test

import (
	"os"
	"testing"
	"time"
)

// One job prints to a file of its folder, and says so through /tmp, while its client is stopped. Another then uses that file by name.
func TestAnotherJobsUseOfAnOutputFollowsWhatWasPrinted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, use, said, left string }{
		"a read":                      {"cat log", "cat log", "line\n", "line\n"},
		"a stat":                      {"stat log >/dev/null", "stat -c %s log", "5\n", "line\n"},
		"a read of the open file":     {"exec 3<log; cat <&3", "cat <&3", "line\n", "line\n"},
		"an append":                   {":", "echo next >>log", "", "line\nnext\n"},
		"an append to the open file":  {"exec 3>>log", "echo next >&3", "", "line\nnext\n"},
		"a truncation":                {":", ": >log", "", ""},
		"a read by a name it has got": {"ln log other", "cat other", "line\n", "line\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chip, dir := up(t, 3), t.TempDir()
			await := func(sign string) string { return "until [ -e /tmp/" + sign + " ]; do sleep 0.05; done; " }
			printer := writing(t, dir+"/log", os.O_APPEND, on(t, chip, "exec", "--via", "1", "--dir", dir, "sh", "-c",
				"mkdir ready; "+await("go")+"echo line; mkdir /tmp/printed; "+await("used")))
			waitUntil(t, "the job", func() bool { return onHost(t, dir, "ls") == "log\nready\n" })
			user := begin(t, on(t, chip, "exec", "--via", "2", "--dir", dir, "sh", "-c",
				c.before+"; echo set; read x; mkdir /tmp/go; "+await("printed")+"echo using; "+c.use+"; mkdir /tmp/used"))
			user.await("set\n")
			printer.stop()
			time.Sleep(time.Second) // or the print itself would wait, just after a use
			user.enter("\n")
			user.await("using\n")
			time.Sleep(time.Second) // for a use that does not wait
			printer.resume()
			expect(t, "what the other job saw", user.ends(0), "set\nusing\n"+c.said)
			printer.ends(0)
			expect(t, "the file", onHost(t, dir, "cat log"), c.left)
		})
	}
}

func TestAJobReachesTheEndOfAnothersOutput(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	printer := writing(t, dir+"/log", os.O_TRUNC, on(t, chip, "exec", "--dir", dir, "sh", "-c", "until [ -e /tmp/stop ]; do echo line; done"))
	waitUntil(t, "some output", func() bool { return must(os.Stat(dir+"/log"))(t).Size() > 100<<10 })
	expect(t, "the lines", run(t, on(t, chip, "exec", "--dir", dir, "uniq", "log")), "line\n")
	run(t, on(t, chip, "exec", "mkdir", "/tmp/stop"))
	printer.ends(0)
}
