package client

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// renameNew is a rename that fails with EEXIST rather than replace anything.
func renameNew(fromDir int, from string, dir int, name string) error {
	err := unix.Renameat2(fromDir, from, dir, name, unix.RENAME_NOREPLACE)
	if err != unix.EINVAL {
		return err
	}
	if err := unix.Linkat(fromDir, from, dir, name, 0); err != nil { // NFS has no other way
		return err
	}
	return unix.Unlinkat(fromDir, from, 0)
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
