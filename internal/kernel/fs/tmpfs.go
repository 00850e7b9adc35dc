package fs

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A tmpfs is a named volume (volume.go) that no name leads to. Its size is its quota. It lives while there is a ticket for it,
// which each namespace that has it mounted keeps. Its Device is the first mount namespace of the only job that may enter it.

func init() { codec.Register(makeTmpfs{}, fileHold{}, (*tmpfsKeeper)(nil), (*resizeTmpfs)(nil)) }

func (v *Volume) isTmpfs() bool { return v.isNamed() && v.Device != 0 }

// makeTmpfs is served at the Registrar, and answers with the fileHold of the top.
type makeTmpfs struct {
	Job   namespace.ID
	Size  int64 // or 0
	Mode  uint32
	Owner cred.Owner
}

const tmpfsMode = 0o1777

func (r makeTmpfs) Serve(t *node.Task) (any, error) {
	n := t.Node
	named := newNamedVolume(n)
	named.volume.Device, named.quota = uint64(r.Job), r.Size
	named.makeTop(n, "", r.Mode, r.Owner)
	return fileHold{named.volume.root(), caps.NewRoot(n, &tmpfsKeeper{of: named}, abi.O_PATH, "")}, nil
}

type tmpfsKeeper struct {
	caps.Inert
	of       *namedVolume
	watchers node.Round
}

func (k *tmpfsKeeper) Close(t *node.Task, _ *caps.Call) error {
	if err := endWatches(t, &k.watchers, k.of.volume); err != nil {
		return err
	}
	k.of.discard(t.Node)
	return nil
}

// parse takes in the options of mount.
func (r *makeTmpfs) parse(n *node.Node, options string, users *cred.UserNamespace) error {
	return eachOption(options, func(name, value string) (err error) {
		var number uint64
		switch name {
		case "size":
			r.Size, err = parseSize(value, n.Self().Share*uint64(n.Kernels()))
		case "mode":
			number, err = strconv.ParseUint(value, 8, 32)
			r.Mode = uint32(number) & 0o7777
		case "uid":
			r.Owner.UID, err = parseID(value, users, cred.UserIDs)
		case "gid":
			r.Owner.GID, err = parseID(value, users, cred.GroupIDs)
		default:
			err = abi.EINVAL
		}
		return err
	})
}

func parseID(text string, users *cred.UserNamespace, kind cred.IDKind) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == cred.NoID {
		return 0, abi.EINVAL
	}
	return users.Take(kind, uint32(id))
}

// parseSize reads a number of bytes that may have a unit, or a percentage of memory, and rounds it up to blocks.
func parseSize(text string, memory uint64) (int64, error) {
	const units = "kmgtpe"
	digits, unit := strings.TrimRight(strings.ToLower(text), units+"%"), uint64(1)
	switch suffix := strings.ToLower(text)[len(digits):]; {
	case len(suffix) > 1:
		return 0, abi.EINVAL
	case suffix == "%":
		unit = max(memory/100, 1)
	case suffix != "":
		unit <<= 10 * (1 + strings.Index(units, suffix))
	}
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || number > (math.MaxInt64-abi.BlockSize)/unit {
		return 0, abi.EINVAL
	}
	return (int64(number*unit) + abi.BlockSize - 1) &^ (abi.BlockSize - 1), nil
}

func sizeOption(size int64) string { return fmt.Sprintf(",size=%dk", size>>10) }

// String gives the options as mountinfo shows them.
func (r makeTmpfs) String() (text string) {
	if r.Size != 0 {
		text = sizeOption(r.Size)
	}
	if r.Mode != tmpfsMode {
		text += fmt.Sprintf(",mode=%03o", r.Mode)
	}
	if r.Owner.UID != 0 {
		text += fmt.Sprint(",uid=", r.Owner.UID)
	}
	if r.Owner.GID != 0 {
		text += fmt.Sprint(",gid=", r.Owner.GID)
	}
	return text
}

// newTmpfs returns its top, and its options.
func (m *MountCall) newTmpfs(t *node.Task) (Ref, string, error) {
	by := m.Caller.Credentials
	request := makeTmpfs{Job: m.Caller.firstNamespace(), Mode: tmpfsMode, Owner: by.Owner()}
	if err := request.parse(t.Node, m.Options, by.Users()); err != nil {
		return Ref{}, "", err
	}
	top, err := node.Do[fileHold](t, &m.system, Registrar(t.Node), request)
	m.holds.add(top.File, top.Ticket)
	return top.File, request.String(), err
}

// planResize is for a remount, which can change no option but the size. It returns the request for that and the new options, or nil and "".
func (m *MountCall) planResize(t *node.Task, top *station) (*resizeTmpfs, string, error) {
	given := makeTmpfs{Size: -1}
	if err := given.parse(t.Node, m.Options, nil); err != nil || given.Size < 0 {
		return nil, "", err
	}
	others := slices.DeleteFunc(strings.Split(top.mount.System.Options, ","), func(o string) bool { return strings.HasPrefix(o, "size=") })
	request := &resizeTmpfs{Number: top.Volume.Number, Size: given.Size}
	return request, sizeOption(given.Size) + strings.Join(others, ","), nil
}

// resizeTmpfs fails with EINVAL if the files take more.
type resizeTmpfs struct {
	Number uint32
	Size   int64

	recall creditRecall
}

func (r *resizeTmpfs) Serve(t *node.Task) (any, error) {
	if err := r.recall.find(t.Node, r.Number); err != nil {
		return nil, err
	}
	if err := r.recall.step(t); err != nil {
		return nil, err
	} else if r.Size != 0 && r.Size < r.recall.of.lent() {
		return nil, abi.EINVAL
	}
	r.recall.of.quota = r.Size
	return nil, nil
}
