package test

import (
	"strings"
	"testing"
)

// The time is the subject.
func TestAChildKeepsItsOutputHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for name, script := range map[string]string{
		"work":  `perl -e 'for ($end = time + 70; time < $end;) {} print "late\n"'`,
		"sleep": "{ sleep 12; echo late; }",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, "the output", begin(t, on(t, chip, "exec", "sh", "-c", script+" & echo first")).ends(0), "first\nlate\n")
		})
	}
}

func TestTheEmulatorAwaitsASleeperWhereAPipesReaderWould(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const start = `$Q $P/static system '(sleep %s; echo late) & echo first'`
	expect(t, "through a pipe", emulate(t, chip, "rookery-riscv64", strings.Replace(start, "%s", "12", 1)+" | cat"), "first\n0\nlate\n")
	expect(t, "in a file", emulate(t, chip, "rookery-riscv64", strings.Replace(start, "%s", "100000", 1)+" >out 2>said; echo $?; cat out; grep -c killed said"), "0\nfirst\n0\n1\n")
}
