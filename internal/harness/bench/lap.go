package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"rookery/internal/harness/rig"
)

// A lap is a script of which only the middle is timed. It is one job, since the peer keeps no files from one to the
// next. It runs in an empty folder outside the job's, so nothing reaches the host: its answer is what after prints.
type lap struct {
	dir                  string
	before, timed, after string
}

// text has the script stop on each side of the timed part, until the host has read the clock and the counters.
func (l lap) text() string {
	return fmt.Sprintf(`lap=${TMPDIR:-/tmp}/lap; rm -rf $lap; mkdir $lap; cd $lap
{ %s; } >&2 </dev/null || exit
echo; read go
{ %s; } >&2 </dev/null || exit
echo; read go
%s
cd /; rm -rf $lap`, cmp.Or(l.before, ":"), l.timed, l.after)
}

// timeLap returns the cost of the timed part, and on a chip by how much its counters rose meanwhile.
func (s *session) timeLap(r rig.Runner, l lap) (c cost, rise rig.Status, err error) {
	cmd := r.Command(s.ctx, rig.Shell(l.dir, l.text()))
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return c, rise, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return c, rise, err
	}
	if err := cmd.Start(); err != nil {
		return c, rise, err
	}
	lines := bufio.NewReader(stdout)
	var stopped, resumed [2]time.Time
	var status [2]rig.Status
	for i := range status {
		if _, err = lines.ReadString('\n'); err != nil {
			break
		}
		stopped[i] = time.Now()
		if chip, ok := r.(*rig.Chip); ok {
			if status[i], err = chip.Status(s.ctx); err != nil {
				break
			}
		}
		resumed[i] = time.Now()
		fmt.Fprintln(stdin)
	}
	stdin.Close()
	answer, _ := io.ReadAll(lines)
	if err = cmp.Or(cmd.Wait(), err); err != nil {
		return c, rise, fmt.Errorf("%w\n%s", err, stderr.Bytes()[max(0, stderr.Len()-4000):])
	}
	rise = status[1]
	for name, before := range status[0].Counters {
		rise.Counters[name] -= before
	}
	return cost{wall: stopped[1].Sub(resumed[0]), cpu: status[1].HostCPU - status[0].HostCPU, output: string(answer)}, rise, nil
}
