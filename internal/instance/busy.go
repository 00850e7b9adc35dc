package instance

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// usage follows how busy the cores are that this process may run on.
type usage struct{ idle, total uint64 }

// busy gives the part of the time since the last call that those cores were not idle, or zero if Linux does not tell.
func (u *usage) busy() float64 {
	var allowed unix.CPUSet
	text, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	return u.update(text, &allowed)
}

func (u *usage) update(stat []byte, allowed *unix.CPUSet) float64 {
	const idleField, waitField, lastField = 4, 5, 8 // the fields after that are counted in earlier ones too
	before := *u
	*u = usage{}
	for line := range bytes.Lines(stat) {
		rest, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU {
			break
		}
		if bytes.HasPrefix(rest, []byte(" ")) {
			continue // the sum
		}
		field := 0
		for word := range bytes.FieldsSeq(rest) {
			n, _ := strconv.ParseUint(string(word), 10, 64)
			if field == 0 && !allowed.IsSet(int(n)) || field > lastField {
				break
			}
			if field == idleField || field == waitField {
				u.idle += n
			}
			if field > 0 {
				u.total += n
			}
			field++
		}
	}
	if before.total == 0 || u.total <= before.total || u.idle < before.idle {
		return 0
	}
	return max(0, 1-float64(u.idle-before.idle)/float64(u.total-before.total))
}
