package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// NewestQemu returns the path of Debian 13's qemu-riscv64, which is version 10 and knows RVA23. It is linked statically,
// so it runs on an older host too. It is fetched once, as Sources are.
func NewestQemu(ctx context.Context, s store.Store) (string, error) {
	dir := s.Rig("qemu-user-trixie")
	err := MakeOnce(dir, func(dir string) error {
		work, err := os.MkdirTemp("", "rookery-apt-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(work)
		if err := aptGet(ctx, work, "deb", "download", "qemu-user"); err != nil {
			return err
		}
		found, _ := filepath.Glob(work + "/qemu-user_*.deb")
		if len(found) == 0 {
			return errors.New("apt brought no package")
		}
		if _, err := Output(exec.CommandContext(ctx, "dpkg-deb", "--extract", found[0], dir+"/all")); err != nil {
			return err
		}
		return errors.Join(os.Rename(dir+"/all/usr/bin/qemu-riscv64", dir+"/qemu-riscv64"), os.RemoveAll(dir+"/all"))
	})
	if err != nil {
		return "", fmt.Errorf("fetching Debian 13's qemu-user: %w", err)
	}
	return dir + "/qemu-riscv64", nil
}

// NewestPeer is NewPeer with that version, whose usual core has all of RVA23.
func NewestPeer(ctx context.Context, s store.Store, h image.Hash) (*Peer, error) {
	p, err := NewPeer(ctx, s, h)
	if err == nil {
		p.qemu, err = NewestQemu(ctx, s)
	}
	return p, err
}

// QemuCPU is qemu-user's name for a core with all that Rookery has, and vector registers of vlen bits.
func QemuCPU(vlen int) string {
	return fmt.Sprintf("rva23u64,zifencei=true,zbc=true,zbkb=true,zfh=true,zvfh=true,vlen=%d", vlen)
}
