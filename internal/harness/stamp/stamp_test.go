package stamp

import (
	"testing"
	"time"
)

func TestWaitsArePairedAndReplaysIgnored(t *testing.T) {
	dir := t.TempDir()
	stamp := Recorder(dir, func() int64 { return time.Now().UnixNano() })
	due := time.Now().Add(-time.Hour)
	stamp([4]uint64{0, 0, 1, 0}, 10, false)
	stamp([4]uint64{'a', 0, 1, 0}, 13, false)
	stamp([4]uint64{'b', 0, 2, uint64(due.UnixNano())}, 13, false)
	stamp([4]uint64{0, 0, 3, 0}, 13, false) // never ends
	firstRun := time.Now()
	stamp([4]uint64{'a', 0, 1, 0}, 99, true)

	waits, err := Read(dir)
	if err != nil || len(waits) != 2 {
		t.Fatalf("got %v, %v; want two waits", waits, err)
	}
	for _, w := range waits {
		if w.End.After(firstRun) || w.Name == "a" && w.Messages != 3 || w.Name == "b" && w.Length < time.Hour {
			t.Errorf("wrong wait: %+v", w)
		}
	}
}

func TestAReplayOnAnotherHostIsIgnored(t *testing.T) {
	var waits []Wait
	for _, ended := range []int64{500, 30} {
		host := t.TempDir()
		Recorder(host, func() int64 { return ended })([4]uint64{'a', 0, 1, 10}, 0, ended == 500)
		some, err := Read(host)
		if err != nil {
			t.Fatal(err)
		}
		waits = append(waits, some...)
	}
	if waits = Earliest(waits, true); len(waits) != 1 || waits[0].Length != 20 {
		t.Errorf("got %v, want one wait of 20 ns", waits)
	}
}

func TestAReplayCountsOnlyIfNoHostIsMissing(t *testing.T) {
	dir := t.TempDir()
	stamp := Recorder(dir, func() int64 { return 500 })
	stamp([4]uint64{'a', 0, 1, 10}, 0, true)
	stamp([4]uint64{0, 0, 2, 0}, 0, true)
	stamp([4]uint64{'a', 0, 2, 0}, 0, false)
	stamp([4]uint64{'a', 0, 3, 490}, 0, false)
	for complete, want := range map[bool]int{true: 3, false: 1} {
		waits, err := Read(dir)
		if waits = Earliest(waits, complete); err != nil || len(waits) != want || waits[want-1].Length != 10 {
			t.Errorf("complete is %v: got %v, %v; want %d waits, the last of 10 ns", complete, waits, err, want)
		}
	}
}
