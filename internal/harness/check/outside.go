package check

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// A chip that is already running, on real hosts, is broken by other hands: a switch, a firewall, a plug.
// They say in a diary what they did. Each line is a Unix time by the checker's clock, a kind of fault and the
// hosts that it hit, and the fault lasts until the next line. So a fault is noted once it is in force, and
// "end" before it is undone:
//
//	1800000010.5 cut b
//	1800000020.5 end

// endure lets the agents play while others do the faults. Those may set clocks, so it keeps editing and building too.
func (b *breaker) endure() {
	const rebuildEvery = time.Second
	b.rebuild(0)
	b.say("the agents have started")
	var layouts []layoutAt
	for until := b.now() + b.Duration; b.now() < until; b.rebuild(0) {
		layouts = append(layouts, layoutAt{b.now(), b.chip.Layout()})
		b.sleep(min(rebuildEvery, until-b.now()))
	}
	b.recover()
	if b.Diary == "" {
		return
	}
	text, err := hostfile.ReadFileWithin(b.Diary, MaxDiary)
	b.try(err)
	faults, err := readDiary(string(text), b.chip, layouts, b.began, b.witnesses)
	b.try(err)
	b.record(func(h *History) { h.Faults = faults })
}

// MaxDiary bounds Options.Diary, in bytes.
const MaxDiary = 16 << 20

// A layoutAt says where the instances were seen at some time. A fault hits those that were then on its hosts.
type layoutAt struct {
	time time.Duration
	replica.Layout
}

// readDiary returns the faults of a diary. The hosts of a "cut" or "mute" are a minority that must stop.
// While a fault hits just one host, every witness that does not talk to that host must carry on.
// If its kind begins with "slow", the stall that is reported is of all clients that do not.
func readDiary(text string, c *chip.Chip, layouts []layoutAt, began time.Time, witnesses []*agent) (faults []Fault, err error) {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		unix, err := strconv.ParseFloat(words[0], 64)
		if err != nil || len(words) < 2 {
			return nil, fmt.Errorf("the diary's line %q should be a Unix time, a kind of fault, and hosts", line)
		}
		at := time.UnixMicro(int64(unix * 1e6)).Sub(began)
		if n := len(faults); n > 0 && faults[n-1].End == Never {
			faults[n-1].End = at
		}
		f, hosts := Fault{Kind: words[1], What: strings.Join(words[1:], " "), Start: at, End: Never}, words[2:]
		layout := c.Layout()
		for _, l := range layouts {
			if l.time <= at {
				layout = l.Layout
			}
		}
		hit, err := instancesOf(c, layout, hosts)
		if err != nil {
			return nil, err
		}
		if f.Kind == "cut" || f.Kind == "mute" {
			f.Isolated = hit
		}
		if strings.HasPrefix(f.Kind, "slow") && len(hosts) == 1 {
			f.Slowed = hit
		}
		for _, a := range witnesses {
			if len(hosts) == 1 && !slices.Contains(hit, a.Via) {
				f.Spared = append(f.Spared, a.id)
			}
		}
		if f.Kind != "end" {
			faults = append(faults, f)
		}
	}
	if n := len(faults); n > 0 && faults[n-1].End == Never {
		return nil, fmt.Errorf(`the diary has no "end" for %q: give the faults a longer --duration`, faults[n-1].What)
	}
	return faults, nil
}

func instancesOf(c *chip.Chip, layout replica.Layout, hosts []string) (ids []int, err error) {
	for _, name := range hosts {
		host, err := c.HostNamed(name)
		if err != nil {
			return nil, fmt.Errorf("the diary names %q, which is no host of the chip", name)
		}
		for id := range layout.Instances() {
			if layout.Exists(id) && layout.HostOf(id) == host {
				ids = append(ids, id)
			}
		}
	}
	return ids, nil
}
