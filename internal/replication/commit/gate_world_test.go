package commit

import (
	"maps"
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

// gateWorld is a chip of Gates, whose logs are numbers. Frames take hop, and syncs and the rescuer's orders take syncTime.
type gateWorld struct {
	t         *testing.T
	now       int64
	kernels   int
	instances []*gateInstance
	events    []gateEvent
	// loses says whether a frame is lost.
	loses  func() bool
	frames int
	orders []RescueOrder
	// copies has, by kernel, where the greatest rescue copy ends.
	copies     map[int]uint64
	spareHangs bool
	// crowding is added to the time that each frame takes, and the Gates know of it.
	crowding int64
}

const hop, syncTime = millisecond / 10, millisecond

type gateEvent struct {
	at int64
	do func()
}

type gateInstance struct {
	*Gate
	w  *gateWorld
	id int
	// written and synced are by kernel. What it has relayed it forwards when it is asked.
	written, synced                   map[int]uint64
	isUnsettled, isStopped, hasNoMemo bool
	syncsHang, readsHang              bool
	syncs, asks                       int
}

func newGateWorld(t *testing.T, kernels, keepers int) *gateWorld {
	w := &gateWorld{t: t, now: second, kernels: kernels, copies: map[int]uint64{}, loses: func() bool { return false }}
	for id := range kernels + keepers {
		w.instances = append(w.instances, &gateInstance{w: w, id: id, written: map[int]uint64{}, synced: map[int]uint64{}})
	}
	for id, in := range w.instances {
		in.Gate = NewGate(GateConfig{Mode: SyncBeforeOutput, Self: id, Kernels: kernels, Instances: len(w.instances), Seats: w.seats, Process: uint64(id + 1), Host: in})
	}
	return w
}

func (w *gateWorld) seats(kernel int) (seats []int) {
	if keepers := len(w.instances) - w.kernels; keepers > 0 {
		return []int{kernel, w.kernels + kernel%keepers, w.kernels + (kernel+1)%keepers}
	}
	for i := range w.kernels {
		seats = append(seats, (kernel+i)%w.kernels)
	}
	return seats
}

// write makes some seats of a kernel end at an index.
func (w *gateWorld) write(kernel int, index uint64, seats ...int) {
	for _, seat := range seats {
		w.seat(kernel, seat).written[kernel] = index
	}
}

func (w *gateWorld) seat(kernel, seat int) *gateInstance { return w.instances[w.seats(kernel)[seat]] }

// isSafe reports whether an entry would outlive a loss of power and then a minority of bad disks.
func (w *gateWorld) isSafe(kernel int, index uint64) bool {
	disks, seats := 0, w.seats(kernel)
	for _, id := range seats {
		if w.instances[id].synced[kernel] >= index {
			disks++
		}
	}
	return disks > len(seats)/2 || w.copies[kernel] >= index
}

func (w *gateWorld) after(delay int64, do func()) {
	w.events = append(w.events, gateEvent{w.now + delay, do})
}

// runUntil reports whether done holds within a time.
func (w *gateWorld) runUntil(limit int64, done func() bool) bool {
	for end := w.now + limit; ; {
		next := int64(never)
		for _, in := range w.instances {
			if !in.isStopped {
				next = min(next, in.Step(w.now))
			}
		}
		if done() {
			return true
		}
		for _, e := range w.events {
			next = min(next, e.at)
		}
		if w.now = min(next, end); next > end {
			return false
		}
		if i := slices.IndexFunc(w.events, func(e gateEvent) bool { return e.at == w.now }); i >= 0 {
			do := w.events[i].do
			w.events = slices.Delete(w.events, i, i+1)
			do()
		}
	}
}

func (w *gateWorld) runFor(time int64) { w.runUntil(time, func() bool { return false }) }

// flush takes an urgent ticket, and returns how long that takes to open.
func (w *gateWorld) flush(id int) int64 {
	w.t.Helper()
	in, began := w.instances[id], w.now
	ticket := in.Hold(w.now)
	if !w.runUntil(60*second, func() bool { return in.IsOpen(ticket) }) {
		w.t.Fatal("the flush does not end")
	}
	return w.now - began
}

func (w *gateWorld) expectSafe(kernel int, index uint64) {
	w.t.Helper()
	if !w.isSafe(kernel, index) {
		w.t.Fatalf("a ticket has opened, and entry %d of kernel %d is not synced on a majority", index, kernel)
	}
}

func (w *gateWorld) ordered(task RescueTask) bool {
	return slices.ContainsFunc(w.orders, func(o RescueOrder) bool { return o.Task == task })
}

func (in *gateInstance) Send(to int, f *FlushFrame) {
	w, far, data := in.w, in.w.instances[to], wire.Encode(nil, f)
	if w.frames++; w.loses() {
		return
	}
	w.after(hop+w.crowding, func() {
		var got FlushFrame
		if !wire.Decode(data, &got) {
			w.t.Fatalf("%+v cannot be read back", f)
		}
		if got.kind == flushAsk || got.kind == flushAskTogether {
			far.asks++
		}
		if !far.isStopped {
			far.Receive(w.now, in.id, &got)
		}
	})
}

func (in *gateInstance) Ends(to []LogEnd) []LogEnd {
	for kernel := range in.w.kernels {
		if slices.Contains(in.w.seats(kernel), in.id) && !in.isUnsettled {
			to = append(to, LogEnd{kernel, wire.Position{Index: in.written[kernel]}})
		}
	}
	return to
}

func (in *gateInstance) Forward(to []int) []int {
	for _, kernel := range slices.Sorted(maps.Keys(in.written)) {
		for _, id := range in.w.seats(kernel)[1:] {
			far, index := in.w.instances[id], in.written[kernel]
			if far.written[kernel] >= index {
				continue
			}
			if !slices.Contains(to, id) {
				to = append(to, id)
			}
			in.w.after(hop, func() {
				if !far.isStopped && !far.isUnsettled {
					far.written[kernel] = max(far.written[kernel], index)
				}
			})
		}
	}
	return to
}

// beginSync calls done when what has been written by now is synced, unless that hangs.
func (in *gateInstance) beginSync(done func()) {
	ends := maps.Clone(in.written)
	var finish func()
	finish = func() {
		if in.syncsHang {
			in.w.after(100*millisecond, finish)
			return
		}
		for kernel, index := range ends {
			in.synced[kernel] = max(in.synced[kernel], index)
		}
		done()
	}
	in.w.after(syncTime, finish)
}

func (in *gateInstance) Sync() bool {
	if maps.Equal(in.written, in.synced) {
		return false
	}
	in.syncs++
	in.beginSync(in.Synced)
	return true
}

func (in *gateInstance) Rescue(o RescueOrder) {
	w, far, r := in.w, in.w.instances[o.Instance], &RescueReport{RescueOrder: o}
	w.orders = append(w.orders, o)
	report := func() { in.Rescued(w.now, r) }
	switch {
	case o.Task == SyncFiles:
		far.beginSync(report)
	case w.spareHangs, o.Task == CopyLogs && far.readsHang:
	default:
		for _, kernel := range o.Kernels {
			w.copies[kernel] = max(w.copies[kernel], far.written[kernel])
			r.Logs = append(r.Logs, CopiedLog{LogEnd: LogEnd{kernel, wire.Position{Index: far.written[kernel]}}, IsSure: !far.hasNoMemo})
		}
		if o.Task == DropCopies {
			clear(w.copies)
		}
		w.after(syncTime, report)
	}
}

func (in *gateInstance) Crowding() int64 { return in.w.crowding }

func (in *gateInstance) Stretch(timeout int64) int64 { return timeout }
