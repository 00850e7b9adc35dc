package sim

import (
	"slices"
	"time"

	"rookery/internal/replication/replica"
)

// Kill ends an instance's process, if it has one. What it wrote stays, synced or not.
func (c *Chip) Kill(id int) { c.kill(c.instances[id]) }

func (c *Chip) kill(in *instance) {
	if id := in.id; c.end(in) != nil && !c.hosts[in.host].cut {
		for _, other := range c.instances {
			if q := other.process; q != nil && !c.net.blocked[[2]int{id, q.id}] {
				q.hearDown(c.net.clear[connection{from: uint64(id), to: uint64(q.id)}], id)
			}
		}
	}
}

func (c *Chip) end(in *instance) *process {
	p := in.process
	if p != nil {
		p.dead, p.instance.process = true, nil
		for _, m := range p.machines {
			m.Close()
		}
	}
	return p
}

// KillWhileWriting makes an instance die in the middle of one of its next few operations on its disk.
func (c *Chip) KillWhileWriting(id int) { c.instances[id].disk.fuse = 1 + c.rand.IntN(12) }

// LosePower ends an instance without closing its sockets, and loses some of what it had not synced.
func (c *Chip) LosePower(id int) {
	c.end(c.instances[id])
	c.instances[id].boots++
	c.instances[id].disk.losePower(c.rand)
}

// LosePowerTearing is LosePower on a file system that may leave zeros in any sector that was never synced.
func (c *Chip) LosePowerTearing(id int) {
	c.instances[id].disk.tear(c.rand)
	c.LosePower(id)
}

// Stop ends an instance cleanly.
func (c *Chip) Stop(id int) {
	if p := c.instances[id].process; p != nil {
		_ = p.node.Close() // a failure leaves the disk unmarked, as a kill does
		c.Kill(id)
	}
}

// Restart starts an instance, if it is dead.
func (c *Chip) Restart(id int) { c.restart(c.instances[id]) }

func (c *Chip) restart(in *instance) {
	if h := c.hosts[in.host]; in.process == nil && !c.dark && !h.off && belongs(h.layout, in) {
		c.start(in, false, 0)
	}
}

// Pause holds an instance still.
func (c *Chip) Pause(id int) {
	if p := c.instances[id].process; p != nil {
		p.paused = true
	}
}

// Resume lets it go on.
func (c *Chip) Resume(id int) {
	if p := c.instances[id].process; p != nil {
		backlog := p.backlog
		p.paused, p.backlog = false, nil
		for _, f := range backlog {
			p.do(c.now, f)
		}
	}
}

// Wipe kills an instance and empties its disk.
func (c *Chip) Wipe(id int) { c.Restore(id, Image{newDisk()}) }

// Image is a copy of a disk.
type Image struct{ disk *disk }

// Image copies an instance's disk.
func (c *Chip) Image(id int) Image { return Image{c.instances[id].disk.clone()} }

// Restore kills an instance and gives it a disk that was copied earlier.
func (c *Chip) Restore(id int, image Image) {
	c.Kill(id)
	c.instances[id].disk = image.disk.clone()
}

// Corrupt damages some files of an instance, which may be running.
func (c *Chip) Corrupt(id int) { c.instances[id].disk.corrupt(c.rand) }

// SetFull says whether writes to an instance's disk fail.
func (c *Chip) SetFull(id int, full bool) { c.instances[id].disk.full = full }

// SetFailing says which calls on an instance's disk fail. It starts again by itself, as a real one does.
func (c *Chip) SetFailing(id int, calls Calls) { c.instances[id].disk.failing = calls }

// SpoilSectors makes the files that an instance has now unreadable for good.
func (c *Chip) SpoilSectors(id int) {
	for _, f := range c.instances[id].disk.files {
		f.unreadable = true
	}
}

// Erase removes the files of an instance, which may be running and have them open.
func (c *Chip) Erase(id int) {
	d := c.instances[id].disk
	clear(d.files)
	clear(d.durable)
}

// Scrub has an instance read its files back, and calls done if it lives to the end of that.
func (c *Chip) Scrub(id int, done func()) {
	if p := c.instances[id].process; p != nil {
		p.do(c.now, func() {
			p.node.Scrub(false, func(int64) { done() })
			p.stepSoon()
		})
	}
}

// DiskUse is the bytes on an instance's disk.
func (c *Chip) DiskUse(id int) (size int) {
	for _, f := range c.instances[id].disk.files {
		size += len(f.data)
	}
	return size
}

// Cut drops all traffic between these instances and the others, on top of earlier cuts.
func (c *Chip) Cut(ids ...int) { c.block(ids, true, true) }

// Mute drops only what they send to the others, and Deafen only what the others send to them.
func (c *Chip) Mute(ids ...int) { c.block(ids, true, false) }

// Deafen: see Mute.
func (c *Chip) Deafen(ids ...int) { c.block(ids, false, true) }

func (c *Chip) block(ids []int, out, in bool) {
	for _, id := range ids {
		for other := range c.instances {
			if !slices.Contains(ids, other) {
				c.net.blocked[[2]int{id, other}] = c.net.blocked[[2]int{id, other}] || out
				c.net.blocked[[2]int{other, id}] = c.net.blocked[[2]int{other, id}] || in
			}
		}
	}
}

// CutLink drops what one instance sends to another, and nothing else.
func (c *Chip) CutLink(from, to int) { c.net.blocked[[2]int{from, to}] = true }

// Delay adds to the time that every frame takes.
func (c *Chip) Delay(d time.Duration) { c.net.delay = d }

// DelayFrom adds only to the time that frames take from these instances to the others.
func (c *Chip) DelayFrom(d time.Duration, ids ...int) { c.net.farDelay, c.net.far = d, ids }

// SlowCheckpoints adds to the time that each chunk of a checkpoint takes to reach these instances.
func (c *Chip) SlowCheckpoints(d time.Duration, ids ...int) { c.net.bulkDelay, c.net.slowed = d, ids }

// Heal ends all cuts and delays.
func (c *Chip) Heal() {
	clear(c.net.blocked)
	c.net.delay, c.net.slowed, c.net.far = 0, nil, nil
}

// Status is what an instance says of itself. Its State is empty if it is dead.
func (c *Chip) Status(id int) replica.Status {
	if p := c.instances[id].process; p != nil {
		return p.node.Status()
	}
	return replica.Status{}
}

// Handled counts the events of an instance: its frames, timers and pieces of work. It changes in no others.
func (c *Chip) Handled(id int) int { return c.instances[id].handled }

// Whole reports whether every instance is up, and runs its own kernel and no other.
func (c *Chip) Whole() bool {
	for id := range c.instances {
		if !c.layout.Exists(id) {
			continue
		}
		s := c.Status(id)
		runsOwn := len(s.Kernels) == 1 && s.Kernels[0].ID == id && s.Kernels[0].State == replica.Running
		if s.State != replica.Up || s.Seating.Version != c.layout.Version() || !runsOwn && !(c.Layout().IsKeeper(id) && len(s.Kernels) == 0) {
			return false
		}
	}
	return true
}
