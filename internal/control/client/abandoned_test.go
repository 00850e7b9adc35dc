package client

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/store"
)

// The client dies with the job's d/a in place, the old one under the staged name, and d/b under a hidden one.
func TestWhatAClientLeftHalfInPlaceIsClearedAway(t *testing.T) {
	for _, c := range []struct {
		meanwhile, want string
		notes           int
	}{
		{"true", "d/ d/a=1", 0},
		{"echo 2 >d/a; echo 3 >d/b", "d/ d/a=1 d/a.old.rookery=2 d/b.old.rookery=3", 2},
	} {
		root := t.TempDir()
		dir := root + "/job"
		shell(t, root, "mkdir -p job/d; echo 0 >job/d/a; echo 0 >job/d/b")
		disk, base := takeInFolder(t, dir)
		st, err := newStaging(dir, disk)
		check(t, err)
		check(t, st.claim("7"))
		stageAll(t, st, "d/a=1 new=1 -d/b")
		check(t, st.sync())
		check(t, st.listStaged(base))
		shell(t, dir, c.meanwhile)
		check(t, unix.Renameat2(unix.AT_FDCWD, st.path(0), unix.AT_FDCWD, dir+"/d/a", unix.RENAME_EXCHANGE))
		hidden := "d/" + filepath.Base(st.dir) + "-old-1"
		check(t, st.list(false, hiddenName{hidden, "d/b", noInode}))
		check(t, unix.Rename(dir+"/d/b", dir+"/"+hidden))

		before := listing(t, dir)
		if removeAbandoned(dir, "7", base, limits{}); listing(t, dir) != before {
			t.Errorf("a client that is alive has lost its files: %s", listing(t, dir))
		}
		check(t, st.claimed.Close())
		notes := removeAbandoned(dir, "7", base, limits{})
		if got := listing(t, dir); got != c.want || len(notes) != c.notes {
			t.Errorf("there is %q with notes %q, want %q with %d", got, notes, c.want, c.notes)
		}
	}
}

// A client may be killed before it has made its claim, or after it has removed it.
func TestEmptyStagingFoldersAreClearedAway(t *testing.T) {
	dir, disk, base := takeIn(t, "mkdir -m 700 .rookery-incoming-999999999") // which is the user's
	var left [3]string
	for i := range left {
		made, err := store.MakeClientsFolder(dir, stagingPrefix)
		check(t, err)
		left[i] = filepath.Base(made)
	}
	shell(t, dir, "touch "+left[1]+"/job-8; echo 0 >"+left[2]+"/0")
	alive, err := newClaimedStaging(dir, disk, "9")
	check(t, err)
	removeAbandoned(dir, "7", base, limits{})
	stageAll(t, alive, "a=1")
	alive.discard()
	if got, want := listing(t, dir), left[2]+"/ "+left[2]+"/0=0 .rookery-incoming-999999999/"; got != want {
		t.Errorf("there is %q, want %q", got, want)
	}
}

// An archive can bring a claim, and so could a job.
func TestAForgedClaimReachesNothing(t *testing.T) {
	dir, _, base := takeIn(t, `ln -s ../outside way; echo 0 >mine; mkdir .rookery-incoming-1; echo 0 >.rookery-incoming-1/0
		echo 0 >../outside/.rookery-incoming-1-0; mkdir ../claims; echo >../claims/job-7; ln -s ../claims .rookery-incoming-2`)
	for _, h := range []hiddenName{
		{"way/f", "x", anyInode}, {"way/f", "loot", noInode}, {"mine", "mine", anyInode},
		{"way/.rookery-incoming-1-0", "way/f", anyInode}, {".rookery-incoming-1/0", "way/planted", noInode},
	} {
		shell(t, dir, "mkdir -p .rookery-incoming-1; echo 0 >.rookery-incoming-1/0")
		check(t, os.WriteFile(dir+"/.rookery-incoming-1/job-7", fmt.Appendf(nil, hiddenLine, h.path, h.name, h.own), 0o600))
		removeAbandoned(dir, "7", base, limits{})
	}
	shell(t, dir, "test -f mine; test -f ../claims/job-7")
	if got, want := listing(t, filepath.Dir(dir)+"/outside"), ".rookery-incoming-1-0=0 f=secret"; got != want {
		t.Errorf("outside the folder there is %q, want %q", got, want)
	}
}

func TestALinkWithAReservedNameHidesNothing(t *testing.T) {
	dir, _, _ := takeIn(t, "mkdir src; echo 0 >src/a; ln -s src .rookery-old-1")
	if _, tree := takeInFolder(t, dir); tree.Len() != 4 {
		t.Errorf("a job is given %d of the 4 nodes", tree.Len())
	}
}
