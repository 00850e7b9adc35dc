package sim

import (
	"fmt"
	"time"

	"rookery/internal/replication/replica"
)

// Chaos inflicts random faults, overlapping, for as long as the chip is stepped through the next d.
// Then it undoes them all, and all that was asked of the chip must still get done.
//
// It stays within the promises: a disk goes bad only on a chip with replicas, and only while every
// instance is up.
func (c *Chip) Chaos(d time.Duration) {
	m := &monkey{Chip: c, until: c.now + int64(d), images: map[int]Image{}, hostImages: map[int][]hostImage{}}
	m.gap = 800 * time.Millisecond >> c.rand.IntN(5)
	c.After(c.between(0, m.gap), m.strike)
	if c.opts.Skews {
		m.strikeClocks()
	}
	if c.opts.Links {
		m.strikeLinks()
	}
	if c.opts.Blackouts {
		c.After(c.between(0, time.Second), m.strikeBlackout)
	}
	if c.opts.Hangs {
		m.strikeSyncs()
	}
	if c.opts.Frail {
		m.strikeFrail()
	}
	if c.opts.Hosts > 0 {
		m.gap *= 8 // or the chip would never be whole enough for a change
		m.strikeHosts()
	}
	if c.opts.OldHosts {
		m.ageHosts()
	}
	c.After(d, func() {
		c.logf("the faults end")
		c.Heal()
		if c.opts.Hosts > 0 {
			m.mendHosts()
		}
		for id, in := range c.instances {
			in.disk.fuse, in.disk.failing, in.disk.hung = 0, 0, false
			m.mend(id)
		}
	})
}

type monkey struct {
	*Chip
	until  int64
	gap    time.Duration
	images map[int]Image
	// hostImages has copies of the hosts' folders. aged is the host that has been given one, until every seat has caught up.
	hostImages map[int][]hostImage
	aged       *host
}

func (m *monkey) mend(id int) {
	if m.instances[id].disk.full || m.Status(id).State == replica.Failed {
		m.SetFull(id, false)
		m.Kill(id)
	}
	m.Resume(id)
	m.Restart(id)
}

// later undoes a fault after anything from a moment to longer than every timeout.
func (m *monkey) later(what string, undo func()) {
	m.After(m.between(0, 4*time.Second>>m.rand.IntN(9)), func() {
		if m.now < m.until {
			m.logf("undo: %s", what)
			undo()
		}
	})
}

func (m *monkey) strike() {
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 2*m.gap), m.strike)
	switch id := m.rand.IntN(len(m.instances)); m.rand.IntN(12) {
	case 0, 1, 2:
		m.strikeNetwork()
	case 3, 4, 5:
		m.strikeDisk(id)
	case 6:
		fault := m.processFault()
		for id := range m.instances {
			m.inflict(fault, id)
		}
	default:
		m.inflict(m.processFault(), id)
	}
}

type fault struct {
	name string
	do   func(id int)
}

func (m *monkey) inflict(f fault, id int) {
	m.logf("fault: %s %d", f.name, id)
	f.do(id)
	m.later(fmt.Sprint(f.name, " ", id), func() { m.mend(id) })
}

func (m *monkey) processFault() fault {
	faults := []fault{
		{"kill", m.Kill}, {"kill", m.Kill}, {"pause", m.Pause}, {"pause", m.Pause}, {"stop", m.Stop},
		{"tear", m.KillWhileWriting},
	}
	if len(m.instances) >= 3 { // without replicas, a full disk rightly fails the clients
		faults = append(faults, fault{"fill", func(id int) { m.SetFull(id, true) }})
	}
	if m.mode().SavesBySync() {
		faults = append(faults, fault{"power off", m.LosePower})
	}
	return faults[m.rand.IntN(len(faults))]
}

func (m *monkey) strikeNetwork() {
	ids := m.rand.Perm(len(m.instances))[:1+m.rand.IntN(len(m.instances)/2+1)]
	switch m.rand.IntN(5) {
	case 0:
		m.logf("fault: mute %v", ids)
		m.Mute(ids...)
	case 1:
		m.logf("fault: deafen %v", ids)
		m.Deafen(ids...)
	case 2:
		m.Delay(m.between(0, 50*time.Millisecond))
		m.logf("fault: delay %v", m.net.delay)
	default:
		m.logf("fault: cut %v", ids)
		m.Cut(ids...)
	}
	m.later("network", m.Heal)
}

// strikeLinks breaks one link after another, one way or both. They are mended with the rest of the network.
func (m *monkey) strikeLinks() {
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 2*m.gap), m.strikeLinks)
	ends, both := m.rand.Perm(len(m.instances)), m.rand.IntN(2) == 0
	m.logf("fault: cut the link from %d to %d (both ways: %v)", ends[0], ends[1], both)
	if m.CutLink(ends[0], ends[1]); both {
		m.CutLink(ends[1], ends[0])
	}
}

// strikeFrail does to some instances at once what is no bad disk, however many it meets.
func (m *monkey) strikeFrail() {
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 3*time.Second), m.strikeFrail)
	for id := range m.instances {
		m.Scrub(id, func() {})
	}
	ids := m.rand.Perm(len(m.instances))
	if m.rand.IntN(2) == 0 {
		ids = ids[:1+m.rand.IntN(len(ids))]
	}
	if !m.mode().SavesBySync() || m.rand.IntN(2) == 0 {
		calls := Calls(1 + m.rand.IntN(int(Reads|Syncs|Opens)))
		m.logf("fault: calls %03b fail on %v", calls, ids)
		for _, id := range ids {
			d := m.instances[id].disk
			d.failing = calls
			m.later(fmt.Sprint("failing calls ", id), func() { d.failing = 0 })
		}
		return
	}
	for _, id := range ids {
		m.KillWhileWriting(id)
	}
	m.later("the power", func() {
		for _, id := range ids {
			m.inflict(fault{"power off, tearing", m.LosePowerTearing}, id)
		}
	})
}

func (m *monkey) strikeDisk(id int) {
	if m.isUp() && (m.opts.Hosts == 0 || m.bearsABadHost()) {
		m.spoilDisk(id)
	} else if _, imaged := m.images[id]; !imaged {
		m.images[id] = m.Image(id)
	}
}

// isUp reports whether a disk may go bad.
func (m *monkey) isUp() bool {
	for id := range m.instances {
		if m.layout.Exists(id) && m.Status(id).State != replica.Up {
			return false
		}
	}
	return len(m.instances) >= 3
}

func (m *monkey) spoilDisk(id int) {
	image, imaged := m.images[id]
	if !imaged {
		m.images[id] = m.Image(id)
	}
	faults := []fault{
		{"wipe", m.Wipe}, {"power off", m.LosePower},
		{"corrupt", func(id int) { m.Kill(id); m.Corrupt(id) }},
	}
	if m.opts.Frail {
		faults = append(faults, fault{"bad sectors", func(id int) { m.Kill(id); m.SpoilSectors(id) }})
	}
	if imaged && m.opts.Hosts == 0 { // an old disk passes for a good one, and a host may be lost beside it
		age := fault{"age", func(id int) { m.Restore(id, image) }}
		faults = append(faults, age, age)
	}
	m.inflict(faults[m.rand.IntN(len(faults))], id)
}
