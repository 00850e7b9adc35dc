package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A job that visits another's folders brings no server. So its barriers wait for one that is being restarted, but not for one that only a new client can bring.
//
// Its calls wait as the job's do, unless it is a copy. That gets an Offline view: it can read what the chip has, which takes in every
// change that the job was told is made, and gets EHOSTDOWN for the rest. So nothing is lost with a folder that never returns.
// A file that it opens with O_APPEND has only what jobs have appended (folder_appended.go), since the chip need not have the rest.

func init() { codec.Register(deserted{}, (*readAppended)(nil)) }

type deserted struct{}

// isDeserted reports whether only a new client can bring the folder back.
func (f *folder) isDeserted() bool { return len(f.servers) == 0 && !f.lingers }

// copyPatience is how long a copy waits for a server that is expected.
const copyPatience = 10 * node.Second

// isLongAway is for a folder that is not reachable. It has the task woken when the answer changes.
func (f *folder) isLongAway(t *node.Task) bool {
	if t.Node.Now() >= f.leftAt+copyPatience {
		return true
	}
	_ = t.WakeAt(f.leftAt + copyPatience)
	return false
}

// CheckVisited is CheckFolders for a visitor. It returns the folders that it has given up on.
func CheckVisited(t *node.Task, round *node.Round, volumes []Volume, copying bool) (away []Volume, _ error) {
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &checkFolder{Folder: v.Number, Mount: v.Mount, Visiting: true, Copying: copying})
	}
	return awaitVisit(round, volumes)
}

// WithOffline returns a job's view, with some of its folders Offline and read-only.
func WithOffline(ctx Context, folders []Volume) Context {
	cutOff := func(v *Volume) {
		if slices.Contains(folders, *v) {
			v.Offline, v.ReadOnly = true, true
		}
	}
	table := *ctx.Mounts
	table.List = slices.Clone(table.List)
	for i := range table.List {
		cutOff(&table.List[i].Dir.Volume)
		cutOff(&table.List[i].Top.Volume)
	}
	cutOff(&ctx.Job)
	cutOff(&ctx.Cwd.Volume)
	ctx.Mounts = &table
	return ctx
}

// checkCached is for access. It fails if the chip lacks the bytes or the names of the Offline file that was found.
func (p *Path) checkCached(t *node.Task, a *Attributes) (err error) {
	if a.Unfetched {
		return abi.EHOSTDOWN
	} else if p.found.Type == abi.S_IFDIR {
		_, err = part.Of(t.Node).lookupWritable(t, &p.finder.ask, p.found.Ref, "any", wantName)
	}
	return err
}

// peek is a lookup in an Offline directory. A change that has the name's turn may wait for the host for good, and has not happened on the
// chip. So it takes no turn, and grants nothing.
func (r *lookupName) peek(t *node.Task) (any, error) {
	n := t.Node
	sh, err := part.Of(n).shard(n, r.Dir)
	if err != nil {
		return nil, err
	} else if sh.phase == removed || r.Name == ".." && (isOrphan(n, r.Dir) || leadsOut(n, r.Dir)) {
		return nil, abi.ENOENT
	}
	answer := &grantNames{Dir: r.Dir.Inode}
	if sl := sh.slots.byName.Look(r.Name); sl != nil {
		answer.Entry = sl.entry
	}
	return answer, nil
}

// readsAppends reports whether a file is opened so.
func (v *Volume) readsAppends(flags uint32) bool { return v.Offline && flags&abi.O_APPEND != 0 }

// readAppended is a read of such a file, at the gateway.
type readAppended struct {
	File   node.Name
	Offset int64
	Size   int
}

func (r *readAppended) Serve(t *node.Task) (any, error) {
	return gatewayPart.Of(t.Node).appendedTo(r.File, r.Offset, r.Size), nil
}

// awaitVisit returns the folders that were deserted.
func awaitVisit(round *node.Round, volumes []Volume) (away []Volume, _ error) {
	if err := round.Wait(); err != nil {
		return nil, err
	}
	for i := range round.Len() {
		if answer, _ := round.Answer(i); answer == any(deserted{}) {
			away = append(away, volumes[i])
		}
	}
	return away, nil
}

// SyncVisited is SyncFolders, to Visible, for a visitor. Changes to a deserted folder get as far as its journal, and shown
// says that its host lacks none.
func SyncVisited(t *node.Task, round *node.Round, volumes []Volume) (shown bool, _ error) {
	TellOpenFiles(t.Node)
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: Visible, Visiting: true})
	}
	away, err := awaitVisit(round, volumes)
	return err == nil && away == nil, err
}
