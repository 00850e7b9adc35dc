package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// A named volume is a tree like /tmp that only the jobs which mount it can see. Its files are homed where they were made.
// One kernel, the registrar, knows the names, is home to the top directories, and gives out the quotas (quota.go).

func init() {
	codec.Register(OpenVolume{}, closeVolume{}, keepVolume{}, (*SetQuota)(nil), RemoveVolume{}, (*ListVolumes)(nil), (*measureVolume)(nil),
		CheckVolume{}, Volume{}, VolumeUsage{}, VolumeList{})
}

// Registrar is the kernel that serves the requests of this file.
func Registrar(n *node.Node) node.ID { return node.ID(n.Kernels() / 2) }

// A namedVolume is what the registrar knows of one.
type namedVolume struct {
	// volume has no Top until the first job mounts it.
	volume Volume
	jobs   int
	kept   int   // see KeepVolume
	quota  int64 // or 0
	// credits has at least what each kernel with an account may use. line orders their changes.
	credits map[node.ID]int64
	line    coherence.Line
}

// volumeState is one kernel's share of all that.
type volumeState struct {
	numbers  map[string]uint32
	volumes  map[uint32]*namedVolume
	accounts map[uint32]*quotaAccount
}

var volumePart = node.NewPart(func(*node.Node) *volumeState {
	return &volumeState{map[string]uint32{}, map[uint32]*namedVolume{}, map[uint32]*quotaAccount{}}
})

// isNamed tells a named volume from /tmp and its like.
func (v *Volume) isNamed() bool { return v.Kind == Shared && v.Number != 0 }

// volumeCalled makes the volume if there is none.
func volumeCalled(n *node.Node, name string) *namedVolume {
	s := volumePart.Of(n)
	if s.numbers[name] == 0 {
		s.numbers[name] = newNamedVolume(n).volume.Number
	}
	return s.volumes[s.numbers[name]]
}

func newNamedVolume(n *node.Node) *namedVolume {
	number := part.Of(n).newVolumeNumber()
	named := &namedVolume{volume: Volume{Kind: Shared, Anchor: n.ID, Number: number}, credits: map[node.ID]int64{}}
	volumePart.Of(n).volumes[number] = named
	return named
}

func (v *namedVolume) makeTop(n *node.Node, name string, permissions uint32, owner cred.Owner) {
	v.volume.Top = n.NewName().Serial
	s, top, in := part.Of(n), v.volume.root(), newInode(n, abi.S_IFDIR|permissions)
	in.setOwner(owner)
	s.inodes.Set(top.Inode, in)
	s.beginDirectory(n, top, in, parentEntry(top, name))
}

// discard forgets the volume at once, and frees its files soon.
func (v *namedVolume) discard(n *node.Node) {
	delete(volumePart.Of(n).volumes, v.volume.Number)
	for _, id := range v.debtors() {
		n.Tell(id, closeAccount{v.volume.Number})
	}
	if v.volume.Top != 0 {
		n.Post(n.ID, discardDirectory{v.volume.root()})
	}
}

// OpenVolume answers with a Volume, which cannot be removed until CloseVolume. The first to open one owns its top directory.
type OpenVolume struct {
	Name     string
	ReadOnly bool
	// Existing makes nothing: it fails with ENOENT unless the volume has its top directory.
	Existing bool
	Owner    cred.Owner
}

// Serve implements node.Request.
func (r OpenVolume) Serve(t *node.Task) (any, error) {
	s := volumePart.Of(t.Node)
	if named := s.volumes[s.numbers[r.Name]]; r.Existing && (named == nil || named.volume.Top == 0) {
		return nil, abi.ENOENT
	}
	named := volumeCalled(t.Node, r.Name)
	if named.volume.Top == 0 {
		named.makeTop(t.Node, r.Name, 0o755, r.Owner)
	}
	named.jobs++
	opened := named.volume
	opened.ReadOnly = r.ReadOnly
	return opened, nil
}

// CloseVolume undoes an OpenVolume, from any kernel.
func CloseVolume(n *node.Node, v Volume) { n.Tell(v.Anchor, closeVolume{v.Number}) }

type closeVolume struct{ Number uint32 }

func (r closeVolume) Deliver(n *node.Node, _ node.ID) { volumePart.Of(n).volumes[r.Number].jobs-- }

// KeepVolume counts more users of a volume that are no jobs of its own, or fewer. It is told on the channel of CloseVolume.
func KeepVolume(n *node.Node, v Volume, more int) { n.Tell(v.Anchor, keepVolume{v.Number, more}) }

type keepVolume struct {
	Number uint32
	More   int
}

func (r keepVolume) Deliver(n *node.Node, _ node.ID) {
	if named := volumePart.Of(n).volumes[r.Number]; named != nil { // a job can be visited after its volume has gone
		named.kept += r.More
	}
}

// SetQuota makes a volume if there is none, and bounds it unless Quota is 0.
type SetQuota struct {
	Name  string
	Quota int64

	recall creditRecall
}

// Serve implements node.Request.
func (r *SetQuota) Serve(t *node.Task) (any, error) {
	if r.recall.of == nil {
		r.recall.of = volumeCalled(t.Node, r.Name)
	}
	if err := r.recall.step(t); err != nil {
		return nil, err
	}
	r.recall.of.quota = r.Quota
	return nil, nil
}

// RemoveVolume frees a volume's name at once, and its files soon. It fails with ENOENT, or with EBUSY while it is open or kept.
type RemoveVolume struct{ Name string }

// Serve implements node.Request.
func (r RemoveVolume) Serve(t *node.Task) (any, error) {
	n, s := t.Node, volumePart.Of(t.Node)
	number := s.numbers[r.Name]
	named := s.volumes[number]
	switch {
	case named == nil:
		return nil, abi.ENOENT
	case named.jobs > 0 || named.kept > 0:
		return nil, abi.EBUSY
	}
	delete(s.numbers, r.Name)
	named.discard(n)
	return nil, nil
}

// CheckVolume fails with ENOENT if a named volume has been removed, whichever has its name now.
type CheckVolume struct{ Number uint32 }

// Serve implements node.Request.
func (r CheckVolume) Serve(t *node.Task) (any, error) {
	if volumePart.Of(t.Node).volumes[r.Number] == nil {
		return nil, abi.ENOENT
	}
	return nil, nil
}

// VolumeUsage describes a named volume. Used is what its Quota counts.
type VolumeUsage struct {
	Name        string
	Used, Quota int64
	Jobs        int
	Unused      bool
}

// measureVolume answers with a VolumeUsage that has no Name, or with ENOENT.
type measureVolume struct {
	Number uint32

	recall creditRecall
}

func (r *measureVolume) Serve(t *node.Task) (any, error) {
	if err := r.recall.find(t.Node, r.Number); err != nil {
		return nil, err
	}
	if err := r.recall.step(t); err != nil {
		return nil, err
	}
	named := r.recall.of
	return VolumeUsage{Used: named.lent(), Quota: named.quota, Jobs: named.jobs, Unused: named.volume.Top == 0}, nil
}

// ListVolumes answers with a VolumeList.
type ListVolumes struct {
	names []string
	round node.Round
}

// A VolumeList is in the order of the names.
type VolumeList struct{ Volumes []VolumeUsage }

// Serve implements node.Request.
func (r *ListVolumes) Serve(t *node.Task) (any, error) {
	if s := volumePart.Of(t.Node); r.round.Len() == 0 {
		r.names = slices.Sorted(maps.Keys(s.numbers))
		for _, name := range r.names {
			r.round.Ask(t, t.Node.ID, &measureVolume{Number: s.numbers[name]})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	var list VolumeList
	for i, name := range r.names {
		if answer, err := r.round.Answer(i); err == nil {
			usage := answer.(VolumeUsage)
			usage.Name = name
			list.Volumes = append(list.Volumes, usage)
		}
	}
	return list, nil
}
