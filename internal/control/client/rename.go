package client

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// renameNew is a rename that fails with EEXIST rather than replace anything.
func renameNew(fromDir int, from string, dir int, name string) error {
	err := unix.Renameat2(fromDir, from, dir, name, unix.RENAME_NOREPLACE)
	if err != unix.EINVAL {
		return err
	}
	switch err := unix.Linkat(fromDir, from, dir, name, 0); err { // NFS has no other way
	case nil:
		return unix.Unlinkat(fromDir, from, 0)
	case unix.EPERM, unix.EOPNOTSUPP, unix.ENOSYS:
		return fmt.Errorf("its file system refuses a hard link (%w), and has no other way to name a file without the risk of replacing one", err)
	default:
		return err
	}
}

// renameIntoOwn is renameNew for a path in a folder that only this client writes. So it needs no link, which is refused for another user's file.
func renameIntoOwn(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	if err != unix.EINVAL { // Linux looks for the name before it asks the file system
		return err
	}
	return unix.Renameat(unix.AT_FDCWD, from, unix.AT_FDCWD, to)
}

// conflictSuffix marks the job's version of something that the host has changed too.
const conflictSuffix = ".rookery"

// firstFree calls take with one name after another, beside name, until it does not meet EEXIST.
func firstFree(name string, take func(string) error) (string, error) {
	if isReserved(name) {
		name = "job" + name
	}
	stem := name[:min(len(name), unix.NAME_MAX-20)] + conflictSuffix
	aside := stem
	for n := 2; ; n++ {
		if err := take(aside); err != unix.EEXIST {
			return aside, err
		}
		aside = stem + "-" + strconv.Itoa(n)
	}
}
