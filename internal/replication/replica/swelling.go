package replica

import "rookery/internal/machine"

// Files are claimed for by what they took in the last checkpoint. Those that compressed well can swell without growing, when noise is written
// over them. So pages that have been rewritten count as new until a checkpoint shows what they take.
//
// Invariant: files swell only while the kernel can still be saved. They may go a margin past the point at which they can no longer
// grow, so that a disk which is merely full refuses no rewrite.
//
// One window is long enough for a guest to fill a small disk, either way. So there each lets little be written.

// savedFiles is at most what the files take that have been in a checkpoint.
func (v *saver) savedFiles(p *progress) int64 {
	return min(v.live-v.heaps+p.hints.InRoot, p.hints.Files-p.hints.Lasting)
}

// slack is how much more they would take if none compressed.
func (v *saver) slack(p *progress) int64 { return p.hints.Files - p.hints.Lasting - v.savedFiles(p) }

// swelling is how much of that may have been used since the last checkpoint.
func (v *saver) swelling(p *progress) int64 { return min(p.hints.Rewritten, v.slack(p)) }

// unproven is the bytes of files of which no checkpoint has shown what they take.
func (v *saver) unproven(p *progress) int64 { return p.hints.Lasting + v.swelling(p) }

// pastMargin is by how much the host's claims leave no room for files to swell.
func (r *room) pastMargin() int64 { return r.excess() - r.n.cfg.LogSpace/2 - r.free/unclaimedPart }

// mayBeHeaps is how much of savedFiles is excused. Only the pages of heaps are known to be no files, so pipes and tables that have been saved look like
// files that have swollen. It may be the other way round, so there is no excuse unless all could be saved beside
// the others' files, and the logs would still have room to be written again. No kill would give that back.
func (v *saver) mayBeHeaps(p *progress) int64 {
	r := &v.room
	all := r.others.Join(r.need)
	left := r.free - all.Writing - all.Owed - all.Logs - r.seats*p.unsaved - max(v.live+p.unsaved, all.Spare)
	if logs := r.n.cfg.LogSpace; left < logs/2+max(logs, r.others.Files/2) {
		return 0
	}
	return min(v.savedFiles(p), p.hints.Size-p.hints.Files)
}

// outswells reports that no checkpoint would fit if as much again were rewritten. Beside a heap that comes long before the claims for files
// are short, and only a checkpoint can show that nothing has swollen.
func (v *saver) outswells(p *progress) bool {
	later := *p
	later.unsaved += v.swelling(p)
	_, fits := v.choose(&later, v.beside())
	return !fits
}

// judgeWrites follows each claim. Another program may have taken the margin, so beyond it each kernel may still swell by its part of half of Config.LogSpace.
func (v *saver) judgeWrites(p *progress) {
	const burst = 256 << 20 // what files can grow by before a window tells them not to
	r, seats := &v.room, v.room.seats
	past, files := r.pastMargin(), v.savedFiles(p)+v.unproven(p)+v.chunkBytes(p)
	if past <= 0 || v.atMargin == 0 {
		v.atMargin = files
	}
	switch {
	case past+2*seats*(v.slack(p)+burst) <= 0:
		r.writes, v.swollenSince = 0, 0
	case seats*(files-v.mayBeHeaps(p)-v.atMargin)*int64(v.n.cfg.Layout.Kernels) <= v.n.cfg.LogSpace/2:
		r.writes, v.swollenSince = machine.DiskSlowsWrites, 0
	default:
		if v.swollenSince == 0 {
			v.swollenSince = v.n.now
		}
		r.writes = machine.DiskHoldsRewrites
		if v.n.now >= v.swollenSince+r.patience(past) {
			r.writes = machine.DiskRefusesRewrites
		}
	}
}
