package sim

import (
	"maps"
	"slices"
	"strings"

	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
)

// Unwatch stops the shadow's objections from ending the run, to see what the chip notices by itself.
func (c *Chip) Unwatch() { c.history.ignored = true }

// HangUp tells every other instance that its socket to this one has closed, though the process lives.
func (c *Chip) HangUp(id int) {
	for _, other := range c.instances {
		if p := other.process; p != nil && p.id != id {
			p.hearDown(c.now, id)
		}
	}
}

// Echo makes the n-th frame from now arrive twice.
func (c *Chip) Echo(n int, after time.Duration) {
	c.net.echo, c.net.echoAfter = c.net.frames+n, after
}

// Damage changes, in place, each file of an instance whose name has this prefix.
func (c *Chip) Damage(id int, prefix string, change func(data []byte) []byte) {
	for name, f := range c.instances[id].disk.files {
		if strings.HasPrefix(name, prefix) {
			f.data = change(f.data)
			f.synced = len(f.data)
		}
	}
}

// Files copies an instance's files.
func (c *Chip) Files(id int) map[string]string {
	files := map[string]string{}
	for name, f := range c.instances[id].disk.files {
		files[name] = string(f.data)
	}
	return files
}

// KillAtOperation makes an instance die in the middle of the n-th operation on its disk from now.
func (c *Chip) KillAtOperation(id, n int) { c.instances[id].disk.fuse = n }

// Unsync makes an instance's files as if they had just been written.
func (c *Chip) Unsync(id int) {
	for _, f := range c.instances[id].disk.files {
		f.synced = 0
	}
}

// Forbid makes the files that an instance has now impossible to open.
func (c *Chip) Forbid(id int) {
	for _, f := range c.instances[id].disk.files {
		f.forbidden = true
	}
}

// SetHung says whether the syncs of an instance's checkpoints hang.
func (c *Chip) SetHung(id int, hung bool) { c.instances[id].disk.hung = hung }

// Salvage brings back what it can from copies of all the disks.
func (c *Chip) Salvage() []replica.Remnant {
	var copies []replica.Copy
	for id := range c.instances {
		copies = append(copies, replica.Copy{Instance: id, Disk: c.Image(id).disk})
	}
	cfg := replica.Config{Layout: c.layout, Chip: c.opts.Name, Factory: c.opts.Factory, Host: &process{chip: c}}
	return slices.Collect(replica.Salvage(cfg, copies, 1))[0].Remnants
}

// Ticks is how far a kernel has got. Between two leaders, that is where its last window began.
func (c *Chip) Ticks(kernel int) uint64 {
	if m := c.Machine(kernel); m != nil {
		return m.Ticks()
	}
	return c.history.kernels[kernel].machine.Ticks()
}

// LosePowerLeavingZeros is LosePower on a file system that may lengthen a keeper's journal before it has written what is in it.
func (c *Chip) LosePowerLeavingZeros(id int) {
	d := c.instances[id].disk
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if f := d.files[name]; strings.HasPrefix(name, "journal.") {
			for sector := range slices.Chunk(f.data[f.synced:], sectorSize) {
				if c.rand.IntN(2) == 0 {
					clear(sector)
				}
			}
			if f.synced < len(f.data) {
				f.synced, f.replaced = len(f.data), nil // what came before the old end has reached the disk
			}
		}
	}
	c.LosePower(id)
}

// SetAside ends a host's processes, and has an empty machine take its name. What it returns puts the first machine back, memos and all.
func (c *Chip) SetAside(h int) (putBack func()) {
	host, kept := *c.hosts[h], map[int]instance{}
	c.eachOn(h, func(in *instance) { kept[in.id] = *in })
	c.LoseHost(h, true)
	c.MendHost(h)
	return func() {
		c.LoseHost(h, true)
		c.hosts[h].memo, c.hosts[h].layout = host.memo, host.layout
		c.eachOn(h, func(in *instance) {
			if old, was := kept[in.id]; was {
				in.disk, in.memo = old.disk, old.memo
			}
		})
		c.MendHost(h)
	}
}

// ImageHost copies a host's folder. What it returns starts the host again with that copy.
func (c *Chip) ImageHost(h int) (putBack func()) {
	image := c.imageOfHost(h)
	return func() {
		c.restoreHost(h, image)
		c.MendHost(h)
	}
}

// SetSealed says whether the rescuer's syncs and reads of an instance's disk hang.
func (c *Chip) SetSealed(id int, sealed bool) { c.instances[id].disk.sealed = sealed }

// Rescues counts the orders that rescuers have done, and Spares the folders that have rescue copies.
func (c *Chip) Rescues() int { return c.rescues }

func (c *Chip) Spares() (count int) {
	for _, d := range c.spares {
		count += min(1, len(d.files))
	}
	return count
}

// IsAcknowledged reports whether the kernel has acknowledged all that was sent.
func (cl *Client) IsAcknowledged() bool { return cl.end.Unacknowledged() == 0 }

// HasMade reports whether a client's kernel has made a message that it has yet to get.
func (c *Chip) HasMade(cl *Client) bool {
	return uint64(len(c.history.streams[[2]machine.Peer{machine.Peer(cl.kernel), cl.Peer()}])) > cl.received
}

// Hush stops the story, for a test that runs many chips.
func (c *Chip) Hush() { c.opts.Logf = nil }

// LogSyncs counts those that an instance's process has begun beside its loop.
func (c *Chip) LogSyncs(id int) int { return c.instances[id].process.logSyncs }

// DropMemo is what becomes of a dead instance's memo when its supervisor dies too.
func (c *Chip) DropMemo(id int) { c.instances[id].memo = nil }

// DropWriteBacks has those of an instance's files fail whose names have this prefix, and tells nobody.
func (c *Chip) DropWriteBacks(id int, prefix string) {
	for name, f := range c.instances[id].disk.files {
		if strings.HasPrefix(name, prefix) {
			f.failWriteBack()
		}
	}
}

// FailAndEvict has the cache forget all that an instance has not synced.
func (c *Chip) FailAndEvict(id int) {
	c.DropWriteBacks(id, "")
	for _, f := range c.instances[id].disk.files {
		f.evict()
	}
}

// Narrow puts a slow link before some instances, with a queue of some length.
func (c *Chip) Narrow(bytesEachSecond int64, queue time.Duration, ids ...int) {
	c.net.narrow, c.net.narrowRate, c.net.narrowQueue = ids, bytesEachSecond, queue
}

// NarrowBytes counts those that have crossed it.
func (c *Chip) NarrowBytes() int64 { return c.net.narrowBytes }

// Rest begins or ends the rest of all kernels, and returns whether they have all come to it.
func (c *Chip) Rest(rests bool) (hasRested func() bool) {
	for _, in := range c.instances {
		in.process.node.Rest(rests)
		in.process.stepSoon()
	}
	return func() bool {
		return !slices.ContainsFunc(c.instances, func(in *instance) bool { return !in.process.node.HasRested() })
	}
}

// Lie has each frame between instances arrive also as lie makes it, unless that is nil.
func (c *Chip) Lie(lie func(frame []byte) []byte) { c.net.lie = lie }

// GoOn forgets what ended the run.
func (c *Chip) GoOn() { c.err = nil }
