package rig

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Peer runs jobs under qemu-user, in the same image and at the same paths as a chip does. It needs
// no root, but user namespaces and Linux 6.7, from which on each has a binfmt_misc of its own.
type Peer struct{ qemu, root string }

// NewPeer unpacks an image of the store, unless that has been done, and tries it.
func NewPeer(ctx context.Context, s store.Store, h image.Hash) (*Peer, error) {
	qemu, err := exec.LookPath("qemu-riscv64-static")
	if err != nil {
		return nil, fmt.Errorf("%w: install qemu-user-static", err)
	}
	root, err := Unpacked(s, h)
	if err != nil {
		return nil, err
	}
	p := &Peer{qemu, root}
	if _, err := Output(p.Command(ctx, Job{Args: []string{"true"}})); err != nil {
		return nil, fmt.Errorf("%w (it needs user namespaces and Linux 6.7): %w", ErrNoPeer, err)
	}
	return p, nil
}

// Unpacked returns a folder that holds an image's files. It must not be changed.
func Unpacked(s store.Store, h image.Hash) (string, error) {
	root := s.Rig("root-" + h.String())
	return root, MakeOnce(root, func(dir string) error { return unpack(s.Disk(), h, dir) })
}

// ErrNoPeer says that this host does not allow what Peer needs.
var ErrNoPeer = errors.New("qemu-user cannot run an image on this host")

// enter runs in new namespaces, as their first process. Its arguments are qemu, the root, the job's
// folder or "", the working directory, and then the program's.
const enter = `
qemu=$1 root=$2 job=$3 cwd=$4
shift 4
mount -t binfmt_misc none "$root/job"
printf %s ':riscv64:M::\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\xf3\x00:\xff\xff\xff\xff\xff\xff\xff\x00\xff\xff\xff\xff\xff\xff\xff\xff\xfe\xff\xff\xff:'"$qemu:PF" >"$root/job/register"
mount --rbind /dev "$root/dev"
mount -t proc none "$root/proc"
for dir in tmp var/tmp root job; do mount -t tmpfs none "$root/$dir"; done
[ -z "$job" ] || mount --bind "$job" "$root/job"
unset PWD OLDPWD
unshare --root="$root" --wd="$cwd" "$@"
`

// Command prepares a job.
func (p *Peer) Command(ctx context.Context, job Job) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "unshare", slices.Concat(
		[]string{"--map-root-user", "--mount", "--pid", "--kill-child", "sh", "-ec", enter, "peer", p.qemu, p.root, job.Dir, path.Join("/job", job.Cwd)},
		job.Args)...)
	cmd.Env = append([]string{"PATH=/usr/bin:/bin", "HOME=/root"}, job.Env...)
	return cmd
}

func unpack(disk *store.Disk, h image.Hash, dir string) error {
	tree, err := disk.OpenTree(h)
	if err != nil {
		return err
	}
	err = parallel.Each(tree.Len(), 8, func(i int) error {
		n := image.Node(i)
		name := filepath.Join(dir, tree.Path(n))
		if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
			return err
		}
		switch tree.Mode(n).Type() {
		case image.Regular:
			var data []byte
			if tree.Size(n) > 0 {
				data = disk.Content(tree.Content(n))
			}
			return os.WriteFile(name, data, fs.FileMode(tree.Mode(n))&fs.ModePerm)
		case image.Symlink:
			return os.Symlink(tree.Target(n), name)
		}
		return os.MkdirAll(name, 0o755)
	})
	for _, point := range []string{"job", "dev", "proc", "tmp", "var/tmp", "root"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(dir, point), 0o755))
	}
	return err
}

// MakeOnce has fill make the folder dir, unless it exists. Nobody ever sees it half made.
func MakeOnce(dir string, fill func(dir string) error) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	// Those who want it at once take turns, and all but the first find it made.
	lock, err := os.OpenFile(dir+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := fill(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, dir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
