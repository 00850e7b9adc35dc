package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// A compiler dirties 400 MB between checkpoints. A backup that copies them at 10 MB/s must get the time for that, but not for ever.
func TestASlowBackupGetsTimeForALargeCheckpoint(t *testing.T) {
	const lagging, newest = 5, 10
	for _, c := range []struct {
		worked, silent int64
		checkpoint     uint64
		due            bool
	}{{3 * second, 0, newest, true}, {10 * second, 0, lagging, false}, {10 * second, 2 * silence, lagging, true}, {60 * second, 0, lagging, true}} {
		n := &Node{now: 100 * second, cfg: Config{MaxReplay: 2800 * time.Millisecond, MaxLog: 4 << 20}}
		v := saver{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{Position: wire.Position{Term: 1, Index: newest}})}}
		backups := tracker{g: &group{store: v.store}, n: n, backups: []*backup{{seat: 1, checkpoint: c.checkpoint, pulledAt: n.now - c.silent}}}
		if due := v.due(&progress{spent: c.worked, worked: c.worked, unsaved: 400 << 20}, backups.copying); due != c.due {
			t.Errorf("after %v, with a backup at checkpoint %d that has been silent for %v, a checkpoint is due: %t",
				time.Duration(c.worked), c.checkpoint, time.Duration(c.silent), due)
		}
	}
}

func TestNobodyWaitsForTheCopyOfAHeapThatHasGone(t *testing.T) {
	n := &Node{now: 100 * second, cfg: Config{MaxReplay: 2 * time.Second, MaxLog: 4 << 20}}
	v := saver{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{Position: wire.Position{Term: 1, Index: 10}})}, size: 1 << 30}
	if !v.due(&progress{spent: second, worked: second, unsaved: 1 << 20}, func() bool { return true }) {
		t.Error("a compiler has ended, and no checkpoint is due")
	}
}

// A heap of 512 MiB is filled from a pipe, on a host that has 4 MiB for each log.
func TestALogDoesNotGrowWithItsHeap(t *testing.T) {
	const heap, long = 512 << 20, 64 << 20
	n := &Node{now: 100 * second, cfg: Config{MaxReplay: 2 * time.Second, MaxLog: 4 << 20, LogRoom: 4 << 20}}
	s := &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{Position: wire.Position{Term: 1, Index: 10}})}
	v := saver{n: n, store: s, logged: long, orderedAt: n.now - second, took: second}
	p := &progress{unsaved: heap}
	p.hints.Size = heap
	if !v.due(p, func() bool { return true }) {
		t.Error("the leader waits for a cheaper moment, or for a backup")
	}
	s.Log.Size = long
	g := &group{n: n, store: s, fetch: fetch{offer: &offer{checkpoint: snapshot.Checkpoint{Size: heap}}, pulledAt: n.now}}
	if !g.overfull() {
		t.Error("a backup that is copying the heap takes more entries")
	}
}

// smallHost has so much memory. Beside one kernel it has others that are at home, and strangers.
type smallHost struct{ memory, held, others, strangers int64 }

func (h *smallHost) HoldAtHome(int, int64) {}

func (h *smallHost) AtHome() (held, most int64) { return h.held + h.others, h.memory }

func (h *smallHost) Hold(_ int, bytes int64) { h.held = bytes }
func (h *smallHost) Fits() bool              { return h.held+h.others+h.strangers <= h.memory }
func (h *smallHost) Bursts() bool            { return false }
func (h *smallHost) Overbooked() bool        { return false }
func (h *smallHost) Spills() bool            { return false }
func (h *smallHost) Interval(int64) int64    { return second }

// The same heap, on a disk that has long had no room for its checkpoint, but has for a log that would not fit in memory.
func TestALogThatCannotBeCutIsBoundedByMemory(t *testing.T) {
	const heap = 512 << 20
	n := &Node{now: 100 * second, cfg: Config{MaxLog: 4 << 20, LogRoom: 4 << 20, Memory: &smallHost{memory: 896 << 20}}}
	g := &group{n: n, seats: []int{0, 8, 9}}
	l := &leader{g: g, n: n, saver: saver{n: n, budget: budget{room: newRoom(g), lacks: heap, hopelessSince: second, refusedAt: n.now}}}
	l.progress.hints.Size = heap
	for _, logged := range []int64{64 << 20, 128 << 20} {
		l.saver.entered, l.saver.logged = logged, logged+1<<30 // the rest has been sent, and takes no memory
		if l.weigh(); l.saver.overrun() != (logged > 64<<20) {
			t.Errorf("a log of %d MiB is misjudged", logged>>20)
		}
	}
}

func TestALogIsOverweightOnlyByWhatItAdds(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		seat                   int
		log, others, strangers int64
		want                   burden
	}{
		{log: 16, others: 100, want: bearable},
		{log: 16, others: 150, want: overweight},
		{log: 16, strangers: 250, want: crowded},
		{log: 16, others: 250, want: crowded}, // as after a host has been added
		{log: 60, strangers: 250, want: overweight},
		{seat: 1, log: 60, others: 100, want: crowded},
		{seat: 1, log: 120, want: overweight},
	} {
		host := &smallHost{memory: 448 * mib, others: c.others * mib, strangers: c.strangers * mib}
		n := &Node{now: 100 * second, cfg: Config{MaxLog: 4 * mib, LogRoom: 8 * mib, Memory: host}}
		g := &group{n: n, seats: []int{0, 8, 9}, seat: c.seat}
		l := &leader{g: g, n: n, saver: saver{n: n, budget: budget{room: newRoom(g), lacks: 1, hopelessSince: second, refusedAt: n.now, entered: c.log * mib}}}
		l.progress.hints.Size = 250 * mib
		l.weigh()
		l.saver.brake(mib, &l.progress)
		if v := &l.saver; v.burden != c.want || v.overrun() != (c.want == overweight) || v.takesMail() == (c.want == crowded) {
			t.Errorf("%+v: the burden is %d, the machine must shrink: %t, and it takes mail: %t", c, v.burden, v.overrun(), v.takesMail())
		}
		host.memory, l.saver.refusedAt = 1000*mib, n.now+1
		if l.weigh(); l.saver.burden != bearable {
			t.Errorf("%+v: the verdict outlasts its cause", c)
		}
	}
}

// freeRoom is a disk with so much free, on which nobody else claims any.
type freeRoom int64

func (r freeRoom) Free() int64          { return int64(r) }
func (freeRoom) Claim(int, Claim) Claim { return Claim{} }
func (freeRoom) Inherited() int64       { return 0 }
func (freeRoom) Usurped(int64) int64    { return 0 }
func (freeRoom) Lacked(error) bool      { return false }

// usurpedRoom would have a GiB more, but for another program.
type usurpedRoom struct{ freeRoom }

func (usurpedRoom) Usurped(int64) int64 { return 1 << 30 }

// inheritedRoom would have that but for seats that have moved here.
type inheritedRoom struct{ usurpedRoom }

func (inheritedRoom) Inherited() int64 { return 1 << 30 }

// refusedSaver has found no room for a checkpoint for so long that it is hopeless.
func refusedSaver(t *testing.T, disk Room, entered, unsaved int64) (*saver, *progress) {
	const mib = 1 << 20
	n := &Node{cfg: Config{Layout: Layout{Kernels: 3}, MaxLog: 4 * mib, LogSpace: 96 * mib, Room: disk, Rand: rand.New(rand.NewPCG(0, 0))}}
	v := &saver{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{})}}
	v.budget = budget{room: newRoom(&group{n: n, seats: []int{0, 1, 2}}), entered: entered}
	p := &progress{unsaved: unsaved}
	for _, n.now = range []int64{second, 2*second + roomGrace} {
		if v.room.read(v.claim(p)); v.fits(p) {
			t.Fatal("the checkpoint fits")
		}
	}
	return v, p
}

func TestOthersAreBlamedThoughTheLogGetsLongBetweenTwoRefusals(t *testing.T) {
	const mib = 1 << 20
	for disk, blamed := range map[Room]bool{freeRoom(50 * mib): false, usurpedRoom{50 * mib}: true} {
		v, p := refusedSaver(t, disk, 7*mib, 25*mib)
		v.entered = 9 * mib
		v.tell(nil, p)
		if kills := v.room.told == machine.DiskIsOverrun; kills == blamed || v.awaitsRoom() != blamed {
			t.Errorf("others are to blame: %t; the machine must shrink: %t; it waits: %t", blamed, kills, v.awaitsRoom())
		}
	}
}

// The heap would not fit on the whole disk either, but its log would.
func TestOthersAreBlamedForTheRoomOfALog(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		disk    Room
		entered int64
		burden  burden
		famine  famine
		kills   bool
	}{
		{disk: usurpedRoom{20 * mib}, entered: 9 * mib},
		{disk: freeRoom(20 * mib), entered: 9 * mib, kills: true},
		{disk: inheritedRoom{usurpedRoom{20 * mib}}, entered: 9 * mib, kills: true},
		{disk: usurpedRoom{20 * mib}, entered: 1000 * mib, kills: true},
		{disk: usurpedRoom{20 * mib}, entered: 9 * mib, burden: overweight, kills: true},
		{disk: usurpedRoom{20 * mib}, entered: 9 * mib, famine: famine{uncut: true}, kills: true},
	} {
		v, p := refusedSaver(t, c.disk, c.entered, 2000*mib)
		v.burden, v.room.famine = c.burden, c.famine
		v.tell(nil, p)
		if kills := v.room.told == machine.DiskIsOverrun; kills != c.kills || v.awaitsRoom() == c.kills {
			t.Errorf("%+v: the machine must shrink: %t; it waits: %t", c, kills, v.awaitsRoom())
		}
	}
}

// A heap beside as many files, or one that grows more slowly than its log, may take no more than any other.
func TestNoCheckpointGrowsIntoTheRoomOfABackup(t *testing.T) {
	const mib, chain, growth = 1 << 20, 40 << 20, 4 << 20
	for _, c := range []struct {
		files, entered, free, owed int64
		fits                       bool
	}{
		{files: chain, free: 100 * mib, fits: true}, {files: chain, free: 60 * mib}, {files: chain, free: 100 * mib, owed: chain},
		{entered: 2 * growth, free: 80 * mib, fits: true}, {entered: 2 * growth, free: 50 * mib}, {entered: 2 * growth, free: 80 * mib, owed: chain},
	} {
		n := &Node{now: second, cfg: Config{Layout: Layout{Kernels: 3}, LogSpace: 48 * mib, Room: freeRoom(c.free), Rand: rand.New(rand.NewPCG(0, 0))}}
		v := saver{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{Size: chain})}, chain: &snapshot.Writer{}, live: chain}
		v.budget = budget{room: newRoom(&group{n: n, seats: []int{0, 1, 2}}), entered: c.entered, owed: c.owed}
		p := &progress{unsaved: growth}
		p.hints.Size, p.hints.Files = chain+growth, c.files
		if v.room.read(v.claim(p)); v.fits(p) != c.fits {
			t.Errorf("%+v is misjudged", c)
		}
	}
}

// These are the figures of a kernel that crawled, on a disk of 100 MiB which attributes had filled.
func TestALogThatIsHeldBackNeedNotPayForItsCheckpoint(t *testing.T) {
	const mib, chain, unsaved, entered = 1 << 20, 11_593_101, 5_942_892, 7_877_982
	n := &Node{cfg: Config{Layout: Layout{Kernels: 3}, MaxLog: 25 * mib / 24, LogSpace: 25 * mib}}
	v := saver{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{Size: chain})}, live: chain}
	v.entered, v.room = entered, room{n: n, host: freeRoom(0), seats: 3, here: 3, free: 46_301_184, need: Claim{Spare: chain, Logs: 3 * entered}}
	p := &progress{unsaved: unsaved}
	p.hints.Size, p.hints.Files = 25_566_298, 12_645_120
	if _, fits := v.choose(p, Claim{}); !fits || !v.room.cramps(entered) {
		t.Errorf("the log is held back: %t; the checkpoint fits: %t", v.room.cramps(entered), fits)
	}
}
