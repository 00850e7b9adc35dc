package fs

import (
	"cmp"
	"path"

	"rookery/internal/kernel/node"
)

// MountPlaces finds where the mounts that a job was given in its own file systems are now, since it may have renamed
// directories above them. It asks no folder's server. Its zero value is ready.
type MountPlaces struct {
	next  int
	namer Namer
	found map[string]string
}

// Step returns paths with no link in them, by those that the job asked for and by "/var/tmp". It has no error but ErrWait,
// and leaves out a path that is too long to be used.
func (p *MountPlaces) Step(t *node.Task, table *Mounts) (map[string]string, error) {
	if p.found == nil {
		p.found = map[string]string{}
	}
	for ; p.next < len(table.all()); p.next, p.namer = p.next+1, (Namer{}) {
		m := table.List[p.next]
		if m.Dir.Volume.Kind != Job || m.Path == "" && m.Top != top(t.Node, varTmp).Ref {
			continue
		}
		p.namer.Mounts = table
		if dir, err := p.namer.Step(t, m.Dir); err == node.ErrWait {
			return nil, err
		} else if err == nil {
			p.found[cmp.Or(m.Path, "/var/tmp")] = path.Join(dir, m.Name)
		}
	}
	return p.found, nil
}
