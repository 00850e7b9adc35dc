package record

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
	"rookery/internal/observe/insight"
)

func chipOf(t *testing.T, text string) config.Description {
	t.Helper()
	d, err := config.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func cores(count int, keys string) string {
	return fmt.Sprintf("[[cores]]\ntype = 'a%d'\ncount = %d\n%s\n", count, count, keys)
}

func call(name string, e event.Event) event.Event {
	e.Number = uint64(slices.Index(abi.SyscallNames[:], name))
	return e
}

// fourChildren is the record of a job whose children each compute for a million instructions, on the cores that are allowed.
func fourChildren(t *testing.T, chip string, allowed func(child int) event.Kernels, extensions ...string) []byte {
	var out bytes.Buffer
	var run insight.Report
	for _, name := range extensions {
		run.Extensions = append(run.Extensions, insight.Share{Name: name})
	}
	w, now := NewWriter(&out, chipOf(t, chip), "make", nil), int64(0)
	tell := func(pid int32, e event.Event) {
		now++
		e.PID, e.TID, e.Began, e.Ended = pid, pid, now, now
		w.Add(event.Batch{Events: []event.Event{e}})
		w.flush()
	}
	for child := range 4 {
		tell(1, call("clone", event.Event{Result: uint64(2 + child)}))
		tell(int32(2+child), call("getpid", event.Event{Kernel: uint16(child), Allowed: allowed(child)}))
		tell(int32(2+child), call("exit_group", event.Event{Kernel: uint16(child), Allowed: allowed(child), Instructions: 1e6}))
	}
	if err := w.Finish(&run); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func open(data []byte) (*Record, error) { return Open(bytes.NewReader(data), int64(len(data))) }

func TestThreadsKeepTheirBoundsOnAnotherChip(t *testing.T) {
	const vectors, free = "isa = 'rv64gcv'", "[costs]\ncall_cycles = 0\nfork_cycles = 0\n"
	anywhere, onFirstFour := func(int) event.Kernels { return "" }, func(int) event.Kernels { return "\x0f" }
	pinned := func(child int) event.Kernels { return event.Kernels([]byte{1 << child}) }
	mixed := cores(4, vectors) + cores(3, "")
	for name, c := range map[string]struct {
		record       []byte
		chip         string
		milliseconds float64
		refusal      string
	}{
		"more cores":          {fourChildren(t, cores(4, ""), anywhere), cores(100, "clock = '2GHz'"), 0.5, ""},
		"fewer cores":         {fourChildren(t, cores(8, ""), anywhere), cores(1, ""), 4, ""},
		"pinned, on more":     {fourChildren(t, cores(4, ""), pinned), cores(4, "") + cores(20, "clock = '2GHz'"), 1, ""},
		"pinned, on fewer":    {fourChildren(t, cores(4, ""), pinned), cores(2, ""), 2, ""},
		"vectors elsewhere":   {fourChildren(t, mixed, onFirstFour, "v"), cores(9, "clock = '4GHz'") + cores(1, vectors), 4, ""},
		"vectors on more":     {fourChildren(t, mixed, onFirstFour, "v"), cores(4, vectors) + cores(5, vectors+"\nclock = '2GHz'"), 0.5, ""},
		"vectors on some":     {fourChildren(t, cores(4, vectors), anywhere, "v"), cores(9, "") + cores(1, vectors), 4, ""},
		"vectors unused":      {fourChildren(t, cores(4, vectors), anywhere, "i", "m"), cores(4, ""), 1, ""},
		"no vectors":          {fourChildren(t, mixed, onFirstFour, "v"), cores(4, ""), 0, "v with a vlen of 128"},
		"vectors of 256 bits": {fourChildren(t, mixed, onFirstFour, "v"), cores(4, vectors+"\nvlen = 256"), 0, "v with a vlen of 128"},
	} {
		r, err := open(c.record)
		if err != nil {
			t.Fatal(err)
		}
		switch report, err := r.Model(chipOf(t, free+c.chip), nil); {
		case err != nil && (c.refusal == "" || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%s: %v", name, err)
		case err == nil && !(math.Abs(report.ModelledSeconds*1e3/c.milliseconds-1) < 0.01):
			t.Errorf("%s: it takes %g ms, and not %g", name, report.ModelledSeconds*1e3, c.milliseconds)
		}
	}
}

func TestNoDamageGoesUnseen(t *testing.T) {
	whole := fourChildren(t, cores(4, ""), func(int) event.Kernels { return "" })
	for at := range whole {
		changed := slices.Clone(whole)
		changed[at] ^= 1 << (at % 8)
		if _, err := open(changed); err == nil {
			t.Fatalf("a change of byte %d is not seen", at)
		}
		if _, err := open(whole[:at]); at > 0 && !errors.Is(err, errCutShort) {
			t.Fatalf("its first %d bytes give %v", at, err)
		}
	}
	for want, data := range map[string][]byte{
		"not a record":  []byte(`{"command": ["a report"]}`),
		"later release": []byte(magicStart + "2\n"),
		"must have":     []byte(magic + "\xff\xff\xff\xff12345678"),
		"claims 0":      append(slices.Clone(whole), make([]byte, 100)...),
		"damaged":       append([]byte(magic), append(headerOf([]byte("junk"), 0), "junk"...)...),
	} {
		if _, err := open(data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
}

func TestARecordHasPathsButNoData(t *testing.T) {
	for _, c := range []struct {
		name       string
		texts, now []string
	}{
		{"execve", []string{"/bin/sh", "sh\x00secret\x00"}, []string{"/bin/sh", ""}},
		{"write", []string{"secret"}, []string{""}},
		{"renameat2", []string{"a", "b"}, []string{"a", "b"}},
	} {
		if got := onlyPaths(new(call(c.name, event.Event{Texts: c.texts}))); !slices.Equal(got, c.now) {
			t.Errorf("%s keeps %q", c.name, got)
		}
	}
}

// testdata/README.md says how each was made.
func TestTheRecordOfEachReleaseStillPlays(t *testing.T) {
	data, err := os.ReadFile("testdata/0.4.0.rec")
	if err != nil {
		t.Fatal(err)
	}
	r, err := open(data)
	if err != nil {
		t.Fatal(err)
	}
	got, err := r.Model(r.Chip, nil)
	if err != nil {
		t.Fatal(err)
	}
	was := r.Run
	if math.Abs(got.ModelledSeconds/was.ModelledSeconds-1) > 0.1 || got.Fabric.Messages < was.Fabric.Messages*9/10 || was.Fabric.Messages < 100 {
		t.Errorf("it takes %g s and %d messages, and took %g and %d", got.ModelledSeconds, got.Fabric.Messages, was.ModelledSeconds, was.Fabric.Messages)
	}
	if got.Cycles[0].Samples != was.Cycles[0].Samples || got.Cycles[0].Functions[0].Name != "count" || !strings.HasPrefix(got.SharedPages[0].Symbol, "counters") {
		t.Errorf("it has %d of %d samples, in %+v, and fights over %+v", got.Cycles[0].Samples, was.Cycles[0].Samples, got.Cycles[0].Functions[0], got.SharedPages)
	}
}
