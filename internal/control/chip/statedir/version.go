package statedir

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// BinaryName is the file in a state folder that holds the program which made the chip. Only that program can read the chip's
// logs, so a later release runs it to get at the chip's contents.
const BinaryName = "rookery.bin"

// UpgradeFolder is where package upgrade works, in a state folder.
const UpgradeFolder = "upgrade"

// SwitchMark is there while the chip with a Birth is being moved into a state folder, and so must not run.
func SwitchMark(state, birth string) string {
	return filepath.Join(state, UpgradeFolder, "switching-"+birth)
}

// CheckBuild fails unless this program can share the chip with the one that made it.
func (d *Dir) CheckBuild() error {
	if hostfile.Exists(SwitchMark(d.State, d.Birth)) {
		return fmt.Errorf("an upgrade of the chip in %s has not finished: run `rookery upgrade --state %[1]s` again", d.State)
	}
	if d.BinaryID != "" && d.BinaryID == hostfile.Build() || release.Shares(d.Build) {
		return nil
	}
	upgrade, maker := "rookery upgrade --state "+d.State, d.Path(BinaryName)
	if !hostfile.Exists(maker) {
		upgrade, maker = upgrade+" --old BINARY", "the BINARY that made it"
	}
	return fmt.Errorf("the chip in %s was made by another build, %s, and this is %s: carry its files and jobs over with `%s`, or go on using %s",
		d.State, release.Describe(d.Build), release.Describe(release.Version()), upgrade, maker)
}

// KeepBinary puts this program in the chip's state folder, unless it is there.
func (d *Dir) KeepBinary() error {
	kept := d.Path(BinaryName)
	if hostfile.Exists(kept) {
		return nil
	}
	program, err := os.Open(process.Self)
	if err != nil {
		return err
	}
	defer program.Close()
	info, err := program.Stat()
	if err != nil {
		return err
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(d.State, &disk); err != nil {
		return err
	}
	// On a small disk the room is worth more to the logs: the program can be built again from its source, and they cannot.
	const largestShare = 8
	if uint64(info.Size())*largestShare > hostfile.Free(&disk) {
		return nil
	}
	// Chips of one version share a copy where they can, which saves writing and syncing it for each.
	for _, state := range d.Store.Users() {
		other, err := Open(state)
		if err == nil && other.Build == d.Build && os.Link(filepath.Join(state, BinaryName), kept) == nil {
			if hostfile.SameContents(kept, process.Self) {
				return hostfile.SyncDir(d.State)
			}
			break
		}
	}
	return hostfile.WriteWith(kept, 0o500, func(f *os.File) error {
		_, err := f.ReadFrom(program)
		return err
	})
}
