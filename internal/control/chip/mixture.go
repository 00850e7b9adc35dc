package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A host with a mixture cannot tell whether it is one old disk, or whether the whole chip is being put back, with the other folders in
// any order and either way. spec/mixtures is the model.
//
// Invariant: no instance of a host starts on a mixture. Its files are set aside first, so that the other hosts' disks decide.

// awaitUnmixed holds up a host whose folder is a mixture until it may be the one bad disk, and then empties its instances' disks.
func (c *Chip) awaitUnmixed(ctx context.Context, say func(string)) error {
	mixed, doubt := c.FindMixture()
	if mixed == nil || c.HasMostSeats() {
		return cmp.Or(mixed, doubt)
	}
	if err := wait.Until(ctx, func() bool {
		if c.processes().IsDown() || c.mayBeTheOneMixture(ctx) {
			return true
		}
		say(fmt.Sprintf("waiting for the other members' folders to be in order, since %v", mixed))
		return false
	}); err != nil {
		return err
	}
	if c.processes().IsDown() {
		return errTakenDown
	}
	say(fmt.Sprintf("a backup has been copied over later files in %s, so this host takes the chip's state from the others: "+
		"its own logs are in instances/*/%s* until the chip is ready", c.State, asideName))
	for _, id := range c.Local() {
		if err := setAside(c.Instances().Dir(id)); err != nil {
			return fmt.Errorf("%w (%w)", mixed, err)
		}
	}
	if err := instance.ForgetUnborn(c.State); err != nil {
		return err
	}
	c.CountStart()
	return cmp.Or(c.FindMixture()) // or the next start would set good logs aside
}

// mayBeTheOneMixture reports that another member's folder is in order, and that none is heard to be a mixture.
func (c *Chip) mayBeTheOneMixture(ctx context.Context) bool {
	heard := c.peers().greetings(ctx, c.Others(c.Here))
	// A backup that had no decrees yet has left the later ones, and the others must not learn those from here.
	knowsAll := func(g greeting) bool { return len(g.Decrees) >= c.Membership().Len() }
	return slices.ContainsFunc(heard, knowsAll) && !slices.ContainsFunc(heard, func(g greeting) bool { return g.Mixed })
}

// A copy over the folder of a host that runs is damage, which its instances mend from their memory. Only the tallies would stay behind,
// and have the next start set good logs aside, when another disk may be the bad one.
//
// Invariant: a host's instances are not shown as up while its folder counts as a mixture.

// whyMixed is for a status. It is empty unless this is a host with a mixture.
func (c *Chip) whyMixed() string {
	if len(c.Hosts) < 2 || c.CheckUnmixed() == nil {
		return ""
	}
	return "a backup has been copied over its host's folder: to put the chip back, stop all hosts and copy each into an empty folder"
}

// keepUnmixed mends the tallies of a host that runs. If others have mixtures too, somebody is putting the chip back, and the traces stay.
func (c *Chip) keepUnmixed(ctx context.Context, say func(string)) {
	for wait.Sleep(ctx, time.Second) {
		if c.CheckUnmixed() == nil || !c.mayBeTheOneMixture(ctx) {
			continue
		}
		_ = c.Exclusively(func() error { // it is tried again
			if ctx.Err() == nil && !c.processes().IsDown() { // or else the instances may not have had the time
				c.CountStart()
			}
			return nil
		})
		if c.CheckUnmixed() == nil {
			say(fmt.Sprintf("a backup has been copied over %s while this host ran, which goes on with the chip's later state", c.State))
		}
	}
}

// asideName begins those of folders in an instance's own, which may be a disk by itself.
const asideName = "mixed"

// setAside keeps the files, since more disks may turn out to be bad. If it is cut short, the folder still counts as a mixture.
func setAside(dir string) error {
	entries, err := os.ReadDir(dir)
	aside := asideFor(dir, entries)
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	for _, e := range entries {
		if !e.IsDir() {
			err = errors.Join(err, os.Rename(filepath.Join(dir, e.Name()), filepath.Join(aside, e.Name())))
		}
	}
	return errors.Join(err, hostfile.SyncDir(aside), hostfile.SyncDir(dir))
}

// asideFor is the last folder that was used, which may have been cut short, or a new one if any file would be replaced there:
// an emptied disk uses the same names again, and the earlier files may be the only good ones.
func asideFor(dir string, entries []fs.DirEntry) string {
	aside := filepath.Join(dir, asideName)
	isTaken := func(e fs.DirEntry) bool { return hostfile.Exists(filepath.Join(aside, e.Name())) }
	for n := 2; ; n++ {
		next := filepath.Join(dir, statedir.TallyName(asideName, n))
		if !hostfile.Exists(next) && !slices.ContainsFunc(entries, isTaken) {
			return aside
		}
		aside = next
	}
}

// asidesIn returns the folders of files that were set aside.
func asidesIn(dir string) (folders []string) {
	names, _ := fs.Glob(os.DirFS(dir), asideName+"*") // the pattern is good
	for _, name := range names {
		folders = append(folders, filepath.Join(dir, name))
	}
	return folders
}

// dropAside is for when every instance is up.
func (c *Chip) dropAside() {
	for _, id := range c.Local() {
		for _, aside := range asidesIn(c.Instances().Dir(id)) {
			_ = os.RemoveAll(aside) // it only takes room
		}
	}
}
