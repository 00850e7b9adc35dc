// Package insight makes sense of the events of an observed job: as lines like strace's, and as a model
// of how the job would have run on the chip, from which come a timeline and a report. Its counts give a profile.
//
// # The model
//
// The host's clock says little about the chip: it runs all cores at one speed, and fewer at once than
// the chip has. So the events are turned into a script of what each thread computed and waited for
// (script.go, order.go), and that is played on the chip's cores (play.go):
//
//   - An instruction takes one cycle, or what its neighbours in a sample take on a core that has a model (tempo.go).
//     A core runs one thread at a time.
//   - A call that waited for another kernel takes one round trip, a migration one way, and a page one transfer.
//     On a chip with a fabric, each of their messages is sent over that (exchange.go).
//   - The kernels' own work takes the chip file's cycles (kernelwork.go).
//   - Threads on different cores wait for the pages that they share, even if the run had them on one (sharing.go).
//   - A thread that waits for another goes on no earlier than that one got to what it waited for.
//     A lock that is held only briefly is always free (futex.go), and a barrier opens when all have come (barrier.go).
//   - A sleep takes as long as it asked for. A loop of timeouts lasts until what it waited for (sleep.go).
//
// Where the kernels put a thread depends on the host's timing. So the script is played twice: with
// threads where they were, and with those that are free to move where the model puts them.
//
// Some of what a job does may follow from the host's timing in ways that its calls do not show. Such
// steps are marked, and if they decide more than a tenth of the time, it is reported as unsound (doubt.go).
//
// A long job is played in parts as its events come (part.go), so that memory does not grow with its length.
package insight

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

const (
	// partEvents is how many events are played together. As many again are held back, since those of
	// different kernels come out of order.
	partEvents = 1 << 17
	// mostParts bounds how many are held while a thread's birth has not been told.
	mostParts = 4
)

// Model is a job as the chip would have run it.
type Model struct {
	// WellPlaced is the job's time in nanoseconds with threads where the model puts them, and AsRun with threads
	// where the kernels did. They and Unsound are set by Finish.
	WellPlaced, AsRun float64
	// Unsound says why the first may depend on the host, if it may.
	Unsound []Doubt

	chip   config.Description
	script *script
	stage  *stage
	usage  *usage

	partEvents int
	held       []half
	playAt     int                  // so many halves
	woken      recent[int32, int64] // when each thread last was
	failure    error
	path       *chain // the critical one
}

// ErrModel is for a bug in the model, after which it has no result. That must cost the job nothing else.
var ErrModel = errors.New("the model of time has failed, which is a bug in Rookery")

// contain is deferred, and turns a panic into ErrModel.
func contain(err *error) {
	if why := recover(); why != nil {
		*err = fmt.Errorf("%w: %v", ErrModel, why)
	}
}

// Each event has two halves. A call wakes others when it begins, and is woken before it ends.
type half struct {
	time  int64
	event *event.Event
	ends  bool
	// woken says that its thread's wait ended at this very time. It then follows the halves of others, which may be the cause.
	woken bool
}

// NewModel begins a job whose first program has that name. It writes a timeline as it goes, unless that is nil.
func NewModel(d config.Description, program string, timeline io.Writer) *Model {
	u := newUsage(d, timeline)
	s := newScript(program, d, u)
	m := &Model{chip: d, script: s, stage: newStage(d, u, s.timer), usage: u}
	m.setPart(partEvents)
	return m
}

func (m *Model) setPart(events int) { m.partEvents, m.playAt = events, 4*events }

// Needs says what a chip's model wants to be told of a job.
func Needs(d config.Description) (detail event.Detail) {
	if len(d.Paces()) > 0 {
		detail |= event.WithSamples
	}
	if d.HasFabric() {
		detail |= event.WithMessages
	}
	return detail
}

// AddSamples takes those of a batch, before its events. The profile must have been given the batch, for its symbols.
func (m *Model) AddSamples(samples []event.Sample, p *Profile) {
	if m.failure == nil {
		defer contain(&m.failure)
		m.script.timer.profile = p
		m.failure = m.script.timer.add(samples)
	}
}

// Add takes events in about the order in which they ended.
func (m *Model) Add(events []event.Event) {
	if m.failure != nil {
		return
	}
	defer contain(&m.failure)
	for _, e := range events { // each is copied, so that the few that are remembered do not keep the rest alive
		e.Texts = abridged(e.Texts)
		woken := m.woken.get(e.TID)
		m.held = append(m.held, half{e.Began, &e, false, e.Began == woken})
		if e.Waited && e.Began < e.Ended {
			woken = e.Ended
			m.woken.put(e.TID, woken)
		}
		m.held = append(m.held, half{e.Ended, &e, true, e.Ended == woken})
	}
	if len(m.held) < m.playAt {
		return
	}
	if m.failure = m.script.timer.flush(); m.failure != nil {
		return
	}
	part := 2 * m.partEvents
	m.write(len(m.held)-part, len(m.held) < mostParts*part)
	m.failure = m.stage.playAll(m.script.takePart(false))
	m.playAt = len(m.held) + part
}

// longestText bounds what is held of each text of an event.
const longestText = 256

// abridged leaves of a long text its two ends, and a hash of it all, so that it still tells one path from another.
func abridged(texts []string) (short []string) {
	const end = longestText/2 - 16
	for _, text := range texts {
		if len(text) > longestText {
			text = fmt.Sprintf("%s...%016x...%s", text[:end], xxh3.HashString(text), text[len(text)-end:])
		}
		short = append(short, text)
	}
	return short
}

// write adds so many of the earliest halves to the script. If it is patient, it stops at a thread that is not yet born.
func (m *Model) write(count int, patient bool) {
	slices.SortStableFunc(m.held, func(a, b half) int {
		if a.time != b.time || a.woken == b.woken {
			return cmp.Compare(a.time, b.time)
		} else if a.woken {
			return 1
		}
		return -1
	})
	for i, h := range m.held[:count] {
		if patient && m.script.isUnborn(h.event) {
			count = i
			break
		}
		m.script.add(h.event, h.ends)
	}
	m.held = slices.Delete(m.held, 0, count)
}

// Finish plays what is left. Its error is ErrModel, or the timeline's.
func (m *Model) Finish() (err error) {
	if m.failure != nil {
		return m.failure
	}
	defer contain(&err)
	if err := m.script.timer.flush(); err != nil {
		return err
	}
	m.write(len(m.held), false)
	end, err := m.stage.playLast(m.script.takePart(true))
	if err != nil {
		return err
	}
	m.WellPlaced, m.AsRun, m.path = end(billed).time, end(playing{asRun, 0}).time, end(billed).path
	m.Unsound = unsound(m.script.doubted(), func(flipped doubts) float64 { return end(playing{byModel, flipped}).time })
	return m.usage.timeline.close()
}
