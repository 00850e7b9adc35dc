package test

import (
	"strings"
	"testing"
)

func TestOnlyAJobThatHasRunReplacesItsOutputs(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	const begin = `files='calls profile report stats trace'
		job() { rookery exec --strace=mount --strace-file calls --profile profile --report report --stats stats --trace trace "$@" 2>/dev/null; echo $?; }
		`
	const old = begin + "seq 100000 | tee $files >old; "
	const unchanged = "; for f in $files; do cmp old $f; done"
	for script, want := range map[string]string{
		begin + "job ./typo; ls":                                                      "127\n",
		old + "job ./typo" + unchanged:                                                "127\n",
		old + "job ./old" + unchanged:                                                 "127\n",
		old + "job /dev" + unchanged:                                                  "126\n",
		old + "job --strace=typo true" + unchanged:                                    "125\n",
		old + "job --dir nowhere true" + unchanged:                                    "125\n",
		old + "job --profile no/such true" + unchanged:                                "125\n",
		old + "job $P/static exit 3; grep -lx 100000 $files; find $files -size 0":     "3\ncalls\n",
		"echo old >log; $Q -strace -D log ./typo 2>/dev/null; cat log":                "old\n",
		"echo old >log; $Q -d guest_errors -D log $P/static; wc -c <log":              "0\n",
		"$Q -d guest_errors,unimp -D log $P/static; ls":                               "log\n",
		"echo first >log; rookery exec --stats /dev/stdout true >>log; head -n 2 log": "first\n{\n",
	} {
		if got := emulate(t, chip, "rookery-riscv64", script); got != want {
			t.Errorf("%s\nprinted %q, and not %q", script, got, want)
		}
	}
}

func TestAFailedJobIsNotComparedAsAGain(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	for end, status := range map[string]string{"exit 2": "2", "raise 9": "137"} {
		got := emulate(t, chip, "", `rookery exec --report good.json $P/static; rookery exec --report bad.html $P/static `+end+`
			rookery compare good.json bad.html | tr -s ' '`)
		for _, want := range []string{"cannot be compared", "\n the second " + status + "\n", "\n exit status 0 " + status + " \n", " (the job failed) \n"} {
			if !strings.Contains(got, want) {
				t.Errorf("after %q, %q is not in\n%s", end, want, got)
			}
		}
	}
}
