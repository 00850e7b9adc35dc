package chip

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// obstruct puts a link to itself in the place of a file. Not even root can open that.
func obstruct(t *testing.T, path string) {
	check(t, errors.Join(os.RemoveAll(path), os.Symlink(path, path)))
}

// A host that is stocked lets the other be taken away, with what may be the only copy.
func TestAHostIsNotStockedWithWhatAnotherCannotRead(t *testing.T) {
	for _, what := range []string{"index", "notes"} {
		chips := rpcServers(t, 2, 2)
		tree := noise(t, chips[1], 1)
		check(t, chips[1].NoteTrees([]image.Hash{tree}))
		obstruct(t, map[string]string{"index": string(chips[1].Store) + "/objects/" + tree.String(), "notes": chips[1].Path("trees")}[what])
		if _, err := chips[0].Files().stock(t.Context()); err == nil {
			t.Errorf("it is stocked, though the other could not read its %s", what)
		}
	}
}

func TestAStoreWhoseIdentityIsUnreadableIsNoSecondCopy(t *testing.T) {
	var one store.Store
	chips := rpcServers(t, 2, 2, func(c *Chip) {
		one = cmp.Or(one, c.Store)
		c.Store = one
	})
	chips[1].Store = store.Store(t.TempDir()) // the same files, by another way
	check(t, errors.Join(os.Symlink(string(one)+"/objects", string(chips[1].Store)+"/objects"), os.Mkdir(string(chips[1].Store)+"/users", 0o700),
		os.Mkdir(string(chips[1].Store)+"/identity", 0o700)))
	tree := noise(t, chips[0], 1)
	check(t, chips[0].Files().Secure(t.Context(), tree))
	if !store.Store(chips[0].Spare()).Has(tree) {
		t.Error("there is no second copy")
	}
}

// A supervisor kills the instances of a chip that is not described, and removes it if it is temporary.
func TestAStateFolderThatCannotBeReadHasNotBeenRemoved(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{State: t.TempDir() + "/chip"}}
	if c.IsDescribed() {
		t.Error("it is described without a folder")
	}
	if obstruct(t, c.State); !c.IsDescribed() {
		t.Error("it is taken for removed")
	}
}

func TestAProcessWhoseLockCannotBeOpenedHasNotStopped(t *testing.T) {
	p := process.Role(t.TempDir() + "/0")
	check(t, process.Stop(t.Context(), []process.Role{p}, syscall.SIGTERM))
	if obstruct(t, string(p)+".lock"); process.Stop(t.Context(), []process.Role{p}, syscall.SIGTERM) == nil {
		t.Error("it is taken to have stopped")
	}
}

// A count that began afresh would be behind its own old name, as after a backup has been copied over the folder.
func TestATallyThatCannotBeReadIsNotBegunAfresh(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{State: t.TempDir()}}
	c.CountStart()
	c.CountStart()
	check(t, errors.Join(os.Chmod(c.Path(statedir.StartsTally), 0), os.Chmod(c.State, 0o300)))
	counted := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, since it gives up root's right to read anything
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		c.CountStart()
		counted <- err
	}()
	check(t, errors.Join(<-counted, os.Chmod(c.State, 0o700), os.Chmod(c.Path(statedir.StartsTally), 0o600)))
	check(t, c.CheckUnmixed())
}

// The start would also wipe out the trace, so that the later logs would win for good.
func TestNoStartIsMadeOnTalliesThatCannotBeRead(t *testing.T) {
	for _, name := range []string{statedir.StartsTally, "counts", "counts/0", "counts/0/" + statedir.FilesTally} {
		c := &Chip{Dir: statedir.Dir{State: t.TempDir()}}
		check(t, c.awaitUnmixed(t.Context(), nil))
		c.CountStart()
		c.FileCounter(0)()
		check(t, errors.Join(c.awaitUnmixed(t.Context(), nil), os.RemoveAll(c.Path(name))))
		if obstruct(t, c.Path(name)); !errors.Is(c.awaitUnmixed(t.Context(), nil), syscall.ELOOP) {
			t.Errorf("a host starts though it cannot read %s", name)
		}
	}
}

func TestAHostThatCannotReadItsTalliesDoesNotVouchForItsFolder(t *testing.T) {
	chips := rpcServers(t, 2, 2)
	if !chips[0].mayBeTheOneMixture(t.Context()) {
		t.Fatal("the other folder is not heard to be in order")
	}
	if obstruct(t, chips[1].Path(statedir.StartsTally)); chips[0].mayBeTheOneMixture(t.Context()) {
		t.Error("a host with a mixture would set its logs aside")
	}
}
