package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A job with a seed has to tell its own changes of files from those of others (proc/filetimes.go).

// A Use is what a call has done to a file, as far as its times go.
type Use uint8

// The uses. Those before Alters change nothing.
const (
	Finds Use = iota
	Reads
	Alters // its attributes or its names
	Modifies
	Makes
	Maps // so that it can be changed with no call
	SetsAtime
	SetsMtime
	SetsTimes
)

// A Review finds the attributes of the files that a call has used. Its zero value is ready.
type Review struct {
	files []usedFile
	ask   node.Ask
}

type usedFile struct {
	Node
	use Use
}

// Add leaves out a file that cannot change, or that nobody else can reach.
func (r *Review) Add(s Subject, use Use) {
	if v := s.file.Volume; s.file.Type != 0 && s.file.Type != foreign && v.writable() && v.Kind != Anonymous {
		r.files = append(r.files, usedFile{s.file, use})
	}
}

// AddReport adds all that a Report was to tell, changes first. With dating, that comes from utimensat.
func (r *Review) AddReport(report *Report, dating bool) {
	for _, d := range report.deeds {
		switch {
		case dating:
			r.Add(d.Subject, map[uint32]Use{abi.IN_ACCESS: SetsAtime, abi.IN_MODIFY: SetsMtime, abi.IN_ATTRIB: SetsTimes}[d.mask])
		case d.mask&(abi.IN_CREATE|abi.IN_DELETE|abi.IN_MOVED_FROM|abi.IN_MOVED_TO) != 0:
			if r.Add(Subject{file: directory(d.at.Dir)}, Modifies); d.made != (node.Name{}) {
				r.Add(Subject{file: d.at.Dir.Volume.node(Entry{Inode: d.made, Type: abi.S_IFREG})}, Makes)
			}
		case d.mask == abi.IN_MODIFY:
			r.Add(d.Subject, Modifies)
		case d.mask == abi.IN_ATTRIB || d.mask == abi.IN_MOVE_SELF:
			r.Add(d.Subject, Alters)
		case d.mask == abi.IN_ACCESS:
			r.Add(d.Subject, Reads)
		case d.mask == abi.IN_OPEN && !d.open && strings.HasPrefix(d.at.Name, standIn):
			r.Add(d.Subject, Makes)
		case d.mask == abi.IN_OPEN:
			r.Add(d.Subject, Finds)
		}
	}
	slices.SortStableFunc(r.files, func(a, b usedFile) int { return count(a.use < Alters) - count(b.use < Alters) })
}

// AddTaken adds the file that has the name which a call was to make. It returns nil or ErrWait.
func (r *Review) AddTaken(t *node.Task, s Subject) error {
	if s.at.Name == "" || !s.at.Dir.Volume.writable() {
		return nil
	}
	e, err := part.Of(t.Node).lookupWritable(t, &r.ask, s.at.Dir, s.at.Name, wantName)
	if err == node.ErrWait {
		return err
	} else if r.ask = (node.Ask{}); err == nil {
		r.Add(Subject{file: s.at.Dir.Volume.node(e)}, Finds)
	}
	return nil
}

// Step calls found once for each of the files that is still there. It returns nil or ErrWait.
func (r *Review) Step(t *node.Task, found func(*abi.Stat, Use)) error {
	for ; len(r.files) > 0; r.files = r.files[1:] {
		f := r.files[0]
		if a, err := part.Of(t.Node).acquire(t, &r.ask, f.Node, wantTimes); err == node.ErrWait {
			return err
		} else if err == nil {
			found(new(a.stat(f.Ref)), f.use)
		}
	}
	return nil
}

// SharesRoom follows Statfs, and reports whether its figures are those of a disk or of the chip, and not of a quota.
func (p *Path) SharesRoom(t *node.Task) bool {
	if v := p.found.Volume; !v.isNamed() {
		return v.writable() && p.found.Type != foreign
	}
	usage, _ := node.Do[VolumeUsage](t, &p.ask, t.Node.ID, nil)
	return usage.Quota == 0
}
