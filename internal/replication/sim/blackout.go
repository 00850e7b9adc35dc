package sim

import (
	"maps"
	"slices"
	"time"

	"rookery/internal/replication/replica"
	"rookery/internal/replication/wal"
)

// Blackout cuts the power of a chip that is Gated. Every disk loses any part of what was not synced, and every memo is lost.
// Clients live on. Sometimes the boot's id stays, as when a file system is mounted again.
// No instance starts until PowerOn has succeeded.
func (c *Chip) Blackout() {
	c.logf("the power fails")
	c.dark = true
	if c.rand.IntN(4) != 0 {
		c.boots++
	}
	tearing := c.rand.IntN(4) != 0
	for _, d := range c.allDisks() {
		if tearing && c.rand.IntN(4) != 0 {
			d.tear(c.rand)
		}
		d.losePower(c.rand)
		d.hung, d.sealed, d.fuse = false, false, 0
	}
	for _, in := range c.instances {
		c.end(in)
		in.memo, in.boots = nil, c.boots<<32
	}
	c.memos++
	c.hosts[0].memo = replica.NewMemoName(c.memos)
}

// strikeBlackout cuts the power, and perhaps again while the chip is being rolled back or started.
func (m *monkey) strikeBlackout() {
	if m.now >= m.until {
		return
	}
	gap := m.between(0, 4*time.Second>>m.rand.IntN(7))
	if m.opts.Hangs {
		gap += 4 * time.Second
	}
	defer m.After(gap, m.strikeBlackout)
	whole := m.isUp()
	m.Blackout()
	for _, in := range m.instances {
		in.disk.full, in.disk.failing = false, 0
	}
	spoil := m.rand.IntN(4)
	for try := 0; ; try++ {
		if try == spoil && whole {
			m.spoilDisk(m.rand.IntN(len(m.instances)))
		}
		doomed := m.instances[m.rand.IntN(len(m.instances))]
		if m.rand.IntN(2) == 0 {
			m.KillWhileWriting(doomed.id)
		}
		err := m.PowerOn()
		if err != errDead {
			if err != nil {
				m.fail(err)
			}
			return
		}
		if doomed.disk.fuse = 0; m.rand.IntN(2) == 0 { // or else only the supervisor has died
			m.Blackout()
		}
	}
}

func (c *Chip) allDisks() (disks []*disk) {
	for _, in := range c.instances {
		disks = append(disks, in.disk)
	}
	for _, name := range slices.Sorted(maps.Keys(c.spares)) {
		disks = append(disks, c.spares[name])
	}
	return disks
}

// PowerOn does what a supervisor does: it rolls the chip back if that is called for, and starts every instance.
// If the rollback fails, nothing is started.
func (c *Chip) PowerOn() error {
	if err := c.rollBack(); err != nil {
		c.logf("no rollback: %v", err)
		return err
	}
	c.dark = false
	for _, in := range c.instances {
		c.restart(in)
	}
	return nil
}

func (c *Chip) rollBack() error {
	var folders []*replica.Folder
	needed := false
	for _, in := range c.instances {
		cfg := replica.Config{Layout: c.layout, ID: in.id, Chip: c.opts.Name, Mode: c.mode(), Boot: in.boot(), Disk: in.disk, MaxLog: c.opts.MaxLog}
		boots, err := replica.LookAtFolder(cfg)
		folders, needed = append(folders, replica.ReadFolder(cfg)), needed || boots.CallsForRollback(false) || err != nil
	}
	if !needed {
		return nil
	}
	var rescued []map[string]*wal.Store
	for _, d := range c.allDisks()[len(c.instances):] {
		stores, _ := wal.ReadLogs(d, c.opts.Name, wal.Policy{Mode: c.mode(), Boot: c.instances[0].boot(), IsCold: true}) // or else it is the bad disk
		rescued = append(rescued, stores)
	}
	plan, err := replica.PlanRollback(c.layout, folders, rescued, c.rand.Uint64())
	if err != nil {
		return err
	}
	failures := make([]error, len(folders))
	for _, id := range c.rand.Perm(len(folders)) {
		if failures[id] = plan.Write(id, c.now); c.instances[id].disk.blown() {
			return errDead
		}
	}
	if err := plan.Confirm(failures); err != nil {
		return err
	}
	clear(c.spares)
	c.Rollbacks++
	c.Orphans += int(plan.Orphans())
	c.logf("rolled back by %d entries", plan.Orphans())
	c.history.rewind(plan)
	return nil
}
