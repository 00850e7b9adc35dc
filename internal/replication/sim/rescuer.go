package sim

import (
	"io/fs"
	"maps"
	"slices"
	"time"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/replica"
)

// rescue is replica.Config's Rescue. The rescuer is a process of its own: it works while its instance is paused, and ends with it.
func (p *process) rescue(o commit.RescueOrder, done func(*commit.RescueReport)) {
	c := p.chip
	c.After(c.between(100*time.Microsecond, 10*time.Millisecond), func() {
		disk := c.instances[o.Instance].disk
		switch {
		case p.dead:
		case o.Task == commit.SyncFiles && (disk.hung || disk.sealed), o.Task == commit.CopyLogs && disk.sealed:
			p.rescue(o, done)
		default:
			rescuer := replica.Rescuer{Layout: c.layout, Chip: c.opts.Name, Boot: p.boot(), Folders: rescueFolders{c}}
			report := rescuer.Do(o)
			c.rescues++
			if o.Task != commit.SyncFiles || report.Failure != "" {
				c.logf("the rescuer of instance %d: %+v", p.id, *report)
			}
			p.do(c.now+int64(c.between(0, time.Millisecond)), func() {
				done(report)
				p.stepSoon()
			})
		}
	})
}

// strikeSyncs hangs those of some disks, until the next blackout or for some seconds.
func (m *monkey) strikeSyncs() {
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 2*time.Second), m.strikeSyncs)
	seats := m.layout.Seats(m.rand.IntN(m.layout.Kernels))
	id := seats[m.rand.IntN(len(seats))]
	m.logf("fault: the syncs of %d hang", id)
	d := m.instances[id].disk
	d.hung = true
	m.After(m.between(3*time.Second, 10*time.Second), func() { d.hung = false })
}

// rescueFolders is a replica.RescueFolders.
type rescueFolders struct{ *Chip }

func (f rescueFolders) Instance(id int) (replica.Disk, func(), error) {
	return othersDisk{f.instances[id].disk}, func() {}, nil
}

func (f rescueFolders) Memo(id int) replica.Memo {
	in := f.instances[id]
	if in.memo == nil {
		return replica.Memo{}
	}
	return replica.Memo{Name: f.hosts[in.host].memo, Bytes: in.memo}
}

func (f rescueFolders) Spare(name string) (replica.Disk, func(), error) {
	if f.spares[name] == nil {
		f.spares[name] = newDisk()
	}
	return f.spares[name], func() {}, nil
}

func (f rescueFolders) Spares() ([]string, error) { return slices.Sorted(maps.Keys(f.spares)), nil }

func (f rescueFolders) RemoveSpare(name string) error {
	delete(f.spares, name)
	return nil
}

// othersDisk is a disk as another process than its instance's has it. The fuse of that one is not its concern.
type othersDisk struct{ *disk }

func (d othersDisk) Open(name string) (replica.File, error) {
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	_, err := d.disk.Open(name)
	return othersFile{d.files[name]}, err
}

func (d othersDisk) Sync() error { return d.unfused(d.disk.Sync) }

type othersFile struct{ *file }

func (f othersFile) Sync() error { return f.disk.unfused(f.file.Sync) }

func (d *disk) unfused(call func() error) error {
	defer func(fuse int) { d.fuse = fuse }(d.fuse)
	d.fuse = 0
	return call()
}
