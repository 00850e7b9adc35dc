package bench

import (
	"fmt"

	"rookery/internal/harness/rig"
)

// spawnScript runs four tiny programs a round, and prints a number that depends on three of them.
const spawnScript = `n=%d i=0
while [ $i -lt %d ]; do
	n=$(expr $n + $i)
	basename /some/folder/$n.c .c >/tmp/spawn.$$
	n=$(cat /tmp/spawn.$$)
	/bin/true
	i=$((i + 1))
done
echo $n`

// spawn runs 2,000 tiny programs one after another.
func spawn(s *session) error {
	first, rounds := 1+int(s.Seed%1e6), s.scaled(500)
	return s.onPeerAndChip(func(phase string, r rig.Runner) error {
		c, err := s.measure(r, rig.Shell("", fmt.Sprintf(spawnScript, first, rounds)))
		if err != nil {
			return err
		}
		if want := fmt.Sprintln(first + rounds*(rounds-1)/2); c.output != want {
			return fmt.Errorf("wrong answer from %s: got %q, want %q", phase, c.output, want)
		}
		s.add(phase, "processes", float64(4*rounds)/c.wall.Seconds(), "a second")
		s.addCost(phase, c)
		return nil
	})
}
