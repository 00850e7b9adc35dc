package instance

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/rawio"
)

// usage follows how busy the cores are that this process may run on.
type usage struct {
	idle, total uint64
	// stat is /proc/stat, which is opened when it is first needed, and then has a buffer.
	stat int
	buf  []byte
}

// busy gives the part of the time since the last call that those cores were not idle, or zero if Linux does not tell.
func (u *usage) busy() float64 {
	allowed, err := allowedCores()
	text := u.read()
	if text == nil || err != nil {
		return 0
	}
	return u.update(text, &allowed)
}

// read returns the start of /proc/stat, up to a line that is about no core, or nil.
func (u *usage) read() []byte {
	if u.buf == nil {
		u.stat, _ = unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0) // if that fails, so does the read
		u.buf = make([]byte, 4<<10)
	}
	for ; ; u.buf = make([]byte, 2*len(u.buf)) {
		n, errno := rawio.Call(unix.SYS_PREAD64, u.stat, u.buf, 0)
		if errno != 0 {
			return nil
		}
		if n < len(u.buf) || bytes.Contains(u.buf, []byte("\nintr")) {
			return u.buf[:n]
		}
	}
}

func (u *usage) update(stat []byte, allowed *unix.CPUSet) float64 {
	const idleField, waitField, lastField = 4, 5, 8 // the fields after that are counted in earlier ones too
	before := *u
	u.idle, u.total = 0, 0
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
