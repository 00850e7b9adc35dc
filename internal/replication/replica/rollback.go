package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// A chip whose mode is commit.SyncBeforeOutput is rolled back after a loss of power, from its files and while no Node runs.
// commit.PlanRollback says where each log ends. This file reads the disks for it, and writes what it has chosen.
// spec/stable is the model.
//
// Invariant: a log that a rollback has written is not sealed. So one that is cut short is begun again (R7), even if only sealed logs are
// left to write.

// A Folder is what has been read of one instance's disk.
type Folder struct {
	// Err says why it, or a part of it, could not be read.
	Err     error
	cfg     Config
	journal *wal.Journal
	seats   map[int]*leftSeat // by kernel
}

type leftSeat struct {
	*wal.Store
	log *commit.Log
}

// Boots says which boots have left logs unsealed.
type Boots struct {
	// Other is for another boot, and Any for this one too.
	Other, Any bool
	// IsDoubted says that some log is missing or in doubt.
	IsDoubted bool
}

// CallsForRollback is R1, for a chip in which no instance runs. isWarm says that the caller has seen them run, and has begun no
// rollback since. Otherwise the boot's id proves nothing: a file system can lose its cache with no reboot, and a snapshot has none.
func (b Boots) CallsForRollback(isWarm bool) bool {
	return b.Other || b.Any && !isWarm && !failpoint.On(failpoint.TrustBootID)
}

// With is what two sets of logs say together.
func (b Boots) With(c Boots) Boots {
	return Boots{b.Other || c.Other, b.Any || c.Any, b.IsDoubted || c.IsDoubted}
}

// LookAtFolder is quick, since it reads no checkpoint. It uses cfg's Chip, Mode, Boot and Disk, and writes nothing.
func LookAtFolder(cfg Config) (b Boots, err error) {
	stores, err := wal.ReadLogs(cfg.Disk, cfg.Chip, cfg.policy())
	b.IsDoubted = err != nil || len(stores) == 0
	for prefix, s := range stores {
		if prefix[0] != 'k' { // a bundle is never sealed
			continue
		}
		if s.Unread != nil {
			err = s.Unread.Err
		}
		b = b.With(Boots{s.Rebooted, !s.IsSealed(), s.Doubt != ""})
	}
	return b, err
}

// ReadFolder writes nothing. It uses cfg's Layout, ID, Chip, Unborn, Mode, Boot, Disk and MaxLog.
func ReadFolder(cfg Config) (f *Folder) {
	f = &Folder{cfg: cfg, seats: map[int]*leftSeat{}}
	defer diskio.Catch(&f.Err)
	policy := cfg.policy()
	policy.IsCold = true
	if cfg.Layout.IsKeeper(cfg.ID) {
		f.journal = wal.ReadJournal(cfg.Disk, cfg.Chip, policy)
		cfg.Disk = f.journal
	}
	for kernel := range cfg.Layout.Kernels {
		seat := slices.Index(cfg.Layout.Seats(kernel), cfg.ID)
		if seat < 0 {
			continue
		}
		s := wal.ReadStore(cfg.Disk, cfg.Layout.seatPrefix(kernel, seat), cfg.Chip, policy)
		if cfg.Unborn && s.Doubt == wal.DoubtEmpty {
			s.Trust()
		}
		if s.Unread != nil {
			f.Err = s.Unread.Err
		} else {
			f.seats[kernel] = &leftSeat{s, outlineOf(s.Log)}
		}
	}
	return f
}

// outlineOf is what a plan needs of a log.
func outlineOf(l *wal.Log) *commit.Log {
	entries := l.Since(l.Base.Index)
	outline, stable := &commit.Log{Base: l.Base.Position, Stable: l.Stable, Entries: make([]commit.Entry, len(entries))}, uint64(0)
	for i, e := range entries {
		if outline.Entries[i].Position = (wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}); isWindow(e) {
			w := windowOf(e)
			outline.Entries[i].Stamps, stable = w.stamps, max(stable, w.stable)
		}
	}
	if term, err := l.Term(stable); err == nil && (wire.Position{Term: term, Index: stable}).After(l.Stable) {
		outline.Stable = wire.Position{Term: term, Index: stable}
	}
	return outline
}

// A Rollback is a plan, and what has been written of it.
type Rollback struct {
	layout  Layout
	folders []*Folder
	kernels []kernelPlan
}

type kernelPlan struct {
	commit.Cut
	chosen *wal.Log
	// reports has a seat's doubt and lineage, as in a recovery. One that is left as it is has no store.
	reports []*report
	stores  []*wal.Store
	epoch   uint64
	lineage wal.Lineage
}

// PlanRollback is given a Folder for each instance, and what wal.ReadLogs has found in the rescuers' folders. name is random.
// It fails if the disks cannot be trusted to hold all that clients have seen.
func PlanRollback(l Layout, folders []*Folder, rescued []map[string]*wal.Store, name uint64) (*Rollback, error) {
	r := &Rollback{layout: l, folders: folders, kernels: make([]kernelPlan, l.Kernels)}
	disks, logs := make([]commit.Disks, l.Kernels), map[*commit.Log]*wal.Log{}
	for kernel := range r.kernels {
		p, d := &r.kernels[kernel], &disks[kernel]
		for _, id := range l.Seats(kernel) {
			seat, said := cmp.Or(folders[id].seats[kernel], &leftSeat{}), &report{doubt: wal.DoubtUnreadable}
			if s := seat.Store; s != nil {
				said, logs[seat.log] = &report{last: s.Log.Last(), doubt: s.Doubt, reach: s.Reach, lineage: s.Lineage}, s.Log
				p.epoch = max(p.epoch, s.Fence, wire.EpochOf(said.last.Term))
			}
			p.reports, p.stores, d.Seats = append(p.reports, said), append(p.stores, seat.Store), append(d.Seats, seat.log)
		}
		for _, fork := range forksAmong(p.reports) {
			if seat := slices.Index(p.reports, fork); !failpoint.On(failpoint.IgnoreLineage) {
				*fork, p.stores[seat], d.Seats[seat] = report{doubt: wal.DoubtForked}, nil, nil
			}
		}
		for _, said := range p.reports {
			p.lineage = wal.Merged(p.lineage, said.lineage)
		}
		for _, stores := range rescued {
			if s := stores[wal.RescuePrefix(kernel)]; s != nil && !(s.Lineage.Lacks(p.lineage) && p.lineage.Lacks(s.Lineage)) {
				outline := outlineOf(s.Log)
				d.Copies, logs[outline] = append(d.Copies, outline), s.Log
				p.epoch, p.lineage = max(p.epoch, s.Fence, wire.EpochOf(s.Log.Last().Term)), wal.Merged(p.lineage, s.Lineage)
			}
		}
	}
	if err := r.checkDisks(); err != nil {
		return nil, err
	}
	cuts, refusal := commit.PlanRollback(disks)
	if refusal != nil {
		return nil, r.refuse(refusal)
	}
	for kernel, cut := range cuts {
		p := &r.kernels[kernel]
		p.Cut, p.chosen, p.epoch = cut, logs[cut.Chosen], max(p.epoch, wire.FirstEpoch)+1
		p.lineage = wal.Merged(p.lineage, wal.Lineage{{Epoch: p.epoch, Round: name | 1, Start: cut.End.Index + 1}})
	}
	return r, nil
}

func (r *Rollback) refuse(refusal *commit.Refusal) error {
	return fmt.Errorf("kernel %d cannot be recovered, because more than one of its disks (those of instances %v) must be old or damaged: %w; %s",
		refusal.Short, r.layout.Seats(refusal.Short), refusal, refusalAdvice)
}

// CheckStable is given, by kernel, the last that Config.Stable was told. The logs say that too, but not if they are old copies, or cut short.
// Orphans are the only other trace of those, and the plan would remove it.
func (r *Rollback) CheckStable(stable []wire.Position) error {
	for kernel, p := range r.kernels {
		if stable[kernel].After(p.End) {
			return r.refuse(&commit.Refusal{Kernel: kernel, End: p.End, Stable: stable[kernel], Short: p.Short})
		}
	}
	return nil
}

// checkDisks refuses as a recovery would.
func (r *Rollback) checkDisks() error {
	for kernel, p := range r.kernels {
		var best wire.Position
		for _, said := range p.reports {
			if said.last.After(best) {
				best = said.last
			}
		}
		if why := refusal(kernel, r.layout.Seats(kernel), p.reports, best); why != "" {
			return errors.New(why)
		}
	}
	return nil
}

// End is the last entry of a kernel that is kept.
func (r *Rollback) End(kernel int) wire.Position { return r.kernels[kernel].End }

// Keeps reports whether an entry that was committed still is.
func (r *Rollback) Keeps(kernel int, p wire.Position) bool {
	cut := &r.kernels[kernel].Cut
	return p.Index <= cut.Chosen.Base.Index || cut.Holds(p)
}

// WindowAfter returns the first window after an index that is kept, or nil.
func (r *Rollback) WindowAfter(kernel int, index uint64) *Window {
	p := &r.kernels[kernel]
	for _, e := range p.chosen.Since(p.chosen.Base.Index) {
		if e.GetIndex() > index && e.GetIndex() <= p.End.Index && isWindow(e) {
			return windowOf(e)
		}
	}
	return nil
}

// Orphans counts the entries that were on some disk, and are given up.
func (r *Rollback) Orphans() (count uint64) {
	for _, p := range r.kernels {
		count += p.chosen.LastIndex() - p.End.Index
	}
	return count
}

// LeastRoom is what Write is sure to need for a keeper. A journal cannot give back what a Write that fails has added to it.
func (r *Rollback) LeastRoom(id int) (bytes int64) {
	for kernel, p := range r.kernels {
		if seat := slices.Index(r.layout.Seats(kernel), id); r.layout.IsKeeper(id) && seat >= 0 && p.Takes[seat] {
			for _, e := range p.entriesAfter(max(p.stores[seat].Log.Base.Index, p.chosen.Base.Index)) {
				bytes += int64(len(e.Data))
			}
		}
	}
	return bytes
}

func (p *kernelPlan) entriesAfter(index uint64) []*pb.Entry {
	return p.chosen.Since(index)[:p.End.Index-index]
}

// Write is R6 for one instance. It returns when all is synced. Different instances may be written at once.
func (r *Rollback) Write(id int, now int64) (err error) {
	defer diskio.Catch(&err)
	f := r.folders[id]
	if len(f.seats) == 0 {
		return nil
	}
	if f.journal != nil {
		f.journal.Start(segmentLogs*f.cfg.MaxLog, now)
		defer f.journal.Close()
	}
	for kernel := range r.kernels {
		p := &r.kernels[kernel]
		if seat := slices.Index(r.layout.Seats(kernel), id); seat >= 0 && p.stores[seat] != nil {
			p.rewrite(seat)
		}
	}
	if f.journal != nil {
		diskio.Must(f.journal.Sync())
		f.journal.Tidy(false)
	}
	return nil
}

func (p *kernelPlan) rewrite(seat int) {
	s := p.stores[seat]
	log := s.Log.Rebased(s.Log.Base) // another goroutine may be reading the one that was chosen
	if p.Takes[seat] {
		from := max(log.Base.Index, p.chosen.Base.Index)
		rest := slices.Clone(p.entriesAfter(from))
		if failpoint.On(failpoint.OnlyTruncate) {
			rest = slices.DeleteFunc(rest, func(e *pb.Entry) bool { return !log.Holds(wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}) })
		} else if !failpoint.On(failpoint.RollBackInSameEpoch) {
			rest = append(rest, wire.NewEntry(wire.FoundingTerm(p.epoch), p.End.Index+1, pb.EntryNormal, nil))
		}
		log = log.Continued(from, rest)
	}
	s.Fence, s.Lineage = p.epoch, p.lineage
	s.Adopt(log)
	diskio.Must(s.Log.File.Close())
}

// Confirm is given the outcome of each instance's Write. One that has failed has a bad disk. If that makes too many, no Node may start.
func (r *Rollback) Confirm(failures []error) error {
	for kernel, p := range r.kernels {
		for seat, id := range r.layout.Seats(kernel) {
			if failures[id] != nil {
				p.reports[seat] = &report{doubt: fmt.Sprintf("not to be written: %v", failures[id])}
			}
		}
		if seats := r.layout.Seats(kernel); !slices.ContainsFunc(seats, func(id int) bool { return failures[id] == nil && p.Takes[slices.Index(seats, id)] }) {
			return r.unwritten(failures)
		}
	}
	if r.checkDisks() != nil {
		return r.unwritten(failures)
	}
	return nil
}

func (r *Rollback) unwritten(failures []error) error {
	return fmt.Errorf("the logs cannot be written to roll the chip back: %w; nothing that was confirmed is lost; make room, or mend the disk, and try again", cmp.Or(failures...))
}
