package client

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
)

func withoutStat(t *testing.T, do func()) { without(t, unix.SYS_NEWFSTATAT, do) }

// without runs do on a thread whose every call of that number fails.
func without(t *testing.T, call uint32, do func()) {
	filtered(t, failing(call), do)
}

func failing(call uint32) []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
}

func filtered(t *testing.T, filter []unix.SockFilter, do func()) {
	program, done := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}, make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the filter ends with the thread
		err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
			err = cmp.Or(err, error(errno))
		}
		do()
		done <- err
	}()
	if err := <-done; err != nil {
		t.Skipf("no call can be made to fail: %v", err)
	}
}

func TestADirectoryThatCannotBeLookedAtKeepsItsMode(t *testing.T) {
	dir, disk, base := takeIn(t, "mkdir -m 755 d")
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	defer in.dirs.close()
	withoutStat(t, func() { _, _ = in.dirs.open("d", false) })
	check(t, in.dirs.settle())
	info, err := os.Stat(dir + "/d")
	if check(t, err); info.Mode().Perm() != 0o755 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

func TestADirectoryThatCannotBeOpenedAgainIsNotPassedOver(t *testing.T) {
	dir, disk, base := takeIn(t, "mkdir -m 555 d")
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	defer in.dirs.close()
	_, err = in.dirs.open("d", false)
	check(t, err)
	in.dirs.shorten(0)
	if without(t, unix.SYS_OPENAT, func() { err = in.dirs.settle() }); !errors.Is(err, unix.EIO) {
		t.Errorf("it is left writable, with %v", err)
	}
}

func TestADirectoryThatCannotBeDatedIsNotPassedOver(t *testing.T) {
	for _, name := range []string{"/", "d/"} {
		dir, disk, base := takeIn(t, "mkdir d")
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, name)
		if without(t, unix.SYS_UTIMENSAT, func() { _, err = st.install(base) }); !errors.Is(err, unix.EIO) {
			t.Errorf("%s has not got the job's time, with %v", name, err)
		}
	}
}

// EOVERFLOW is the answer for a directory whose owner or group a mount does not map.
func TestADirectoryThatMayNotBeDatedIsNoFailure(t *testing.T) {
	for _, refusal := range []unix.Errno{unix.EPERM, unix.EROFS, unix.EOVERFLOW} {
		dir, disk, base := takeIn(t, "mkdir d")
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, "/ d/")
		refusing := failing(unix.SYS_UTIMENSAT)
		refusing[2].K = unix.SECCOMP_RET_ERRNO | uint32(refusal)
		if filtered(t, refusing, func() { _, err = st.install(base) }); err != nil {
			t.Error(err)
		}
	}
}

func TestAnOldFileThatCannotBeRemovedIsNotPassedOver(t *testing.T) {
	const flags = 48 // where seccomp has a call's fifth argument
	cannotSwap := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_RENAMEAT2, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: flags},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.RENAME_EXCHANGE, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
	}
	dir, disk, base := takeIn(t, "ln -s old l") // a link has no writers, and so is removed at once on any file system
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	stageAll(t, st, "l->new")
	if filtered(t, append(cannotSwap, failing(unix.SYS_UNLINKAT)...), func() { _, err = st.install(base) }); !errors.Is(err, unix.EIO) {
		t.Errorf("it has left %s, with %v", listing(t, dir), err)
	}
	if target, err := os.Readlink(dir + "/l"); target != "new" {
		t.Errorf("the link leads to %q: %v", target, err)
	}
}

// sshfs dates what a link leads to, and so fails where that is nothing. Here every try fails so, and shows that it was made.
func TestALinkIsNotDatedWhereItsTargetWouldBe(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	following := failing(unix.SYS_UTIMENSAT)
	following[2].K = unix.SECCOMP_RET_ERRNO | uint32(unix.ENOENT)
	filtered(t, following, func() {
		err = st.add(message.Change{Path: "l", Mode: image.Symlink | 0o777, Target: "../f", Mtime: jobTime})
	})
	check(t, err)
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	defer in.dirs.close()
	var near string
	filtered(t, following, func() { near, err = in.bringNear(st.path(0), int(in.dirs.top.Fd()), st.changes[0]) })
	if target, _ := os.Readlink(near); err != nil || target != "../f" {
		t.Errorf("on another mount the link leads to %q: %v", target, err)
	}
}

// sshfs would give the owner to what the link leads to. Root may give any, and others a group that they are in.
func TestALinkIsNotGivenAwayWhereItsTargetWouldBe(t *testing.T) {
	dir, disk, base := takeIn(t, "ln -s x l")
	groups, _ := os.Getgroups()
	if !slices.ContainsFunc(append(groups, 77), func(g int) bool { return g != os.Getegid() && os.Lchown(dir+"/l", -1, g) == nil }) {
		t.Skip("this user cannot give a link another group")
	}
	for _, follows := range []bool{false, true} {
		st, err := newStaging(dir, disk)
		check(t, err)
		defer st.discard()
		st.triedLink, st.followsLinks = true, follows
		stageAll(t, st, "l->../f")
		old, _ := readAccess(dir+"/l", image.Symlink)
		made, _ := readAccess(st.path(0), image.Symlink)
		check(t, st.takeAccess(base))
		if now, _ := readAccess(st.path(0), image.Symlink); follows && now != made || !follows && now != old {
			t.Errorf("links are followed: %v. One that was made with %v, for one with %v, has %v", follows, made, old, now)
		}
	}
}

func TestAFailedTryDoesNotShowThatLinksMayBeDated(t *testing.T) {
	free := t.TempDir() + "/l"
	var err error
	without(t, unix.SYS_UTIMENSAT, func() { _, err = followsLinks(free) })
	if _, left := os.Lstat(free); !errors.Is(err, unix.EIO) || left == nil {
		t.Errorf("the try ends with %v, and a look at its link with %v", err, left)
	}
}
