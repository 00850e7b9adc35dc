package sim

import (
	"slices"
	"time"

	"rookery/internal/replication/replica"
)

// A host's folder may be put back to an old copy while the hosts are changing. That takes back its logs, and also what it
// knows of the changes: it may believe that it is a member when it is none, or find seats new to it that it has held before.
//
// An old disk passes for a good one, so no census shows it. It is the one bad disk that the promises allow, and until its
// seats have caught up the monkey spoils no other, and writes off no other host.

// A hostImage is a copy of a host's folder.
type hostImage struct {
	layout replica.Layout
	disks  map[int]*disk
}

func (c *Chip) imageOfHost(h int) hostImage {
	image := hostImage{c.hosts[h].layout, map[int]*disk{}}
	c.eachOn(h, func(in *instance) { image.disks[in.id] = in.disk.clone() })
	return image
}

// restoreHost ends a host's processes, and gives it a folder that was copied earlier.
func (c *Chip) restoreHost(h int, image hostImage) {
	c.LoseHost(h, true)
	c.hosts[h].layout = image.layout
	for id, old := range image.disks {
		c.instanceOn(h, id).disk = old.clone()
	}
}

// ageHosts copies hosts' folders and puts them back, at random.
func (m *monkey) ageHosts() {
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 400*time.Millisecond>>m.rand.IntN(6)), m.ageHosts)
	h := m.rand.IntN(len(m.hosts))
	images := m.hostImages[h]
	if len(images) == 0 || m.rand.IntN(2) == 0 {
		m.hostImages[h] = append(images, m.imageOfHost(h))
		return
	}
	if !m.bearsABadHost() || m.rand.IntN(4) != 0 && !m.layout.Planning() {
		return
	}
	image := images[m.rand.IntN(len(images))]
	m.logf("fault: put host %d back to version %d", h, image.layout.Version())
	m.restoreHost(h, image)
	m.aged = m.hosts[h]
	m.Aged++
	m.later("an old host's loss", func() { m.MendHost(h) })
}

func (m *monkey) bearsABadHost() bool { return !m.hidesAnOldDisk() && m.allSound() }

// hidesAnOldDisk is true from when a host is put back until each of its instances is up in the latest version, if it has any.
func (m *monkey) hidesAnOldDisk() bool {
	behind := func(in *instance) bool {
		if m.hosts[in.host] != m.aged || !m.layout.Exists(in.id) {
			return false
		}
		s := m.Status(in.id)
		return s.State != replica.Up || s.Seating.Version != m.layout.Version()
	}
	if m.aged != nil && !slices.ContainsFunc(m.instances, behind) {
		m.aged = nil
	}
	return m.aged != nil
}
