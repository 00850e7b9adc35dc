// Package rookery is the Go twin of rookery.h: what a guest can ask of Rookery beyond the Linux ABI.
// That header has the rules. On Linux itself every call fails with ENOSYS.
package rookery

import "syscall"

// Rights says what a capability allows.
type Rights uint32

// The rights, which can be combined.
const (
	Read Rights = 1 << iota
	Write
	Map
	Derive
)

const (
	sysDerive = 4096 + iota
	sysRevoke
	sysRights
)

// CapDerive returns a new descriptor for the same object, with its own offset and these rights.
func CapDerive(fd int, rights Rights) (int, error) { return call(sysDerive, fd, rights) }

// CapRevoke destroys every descendant of fd, but not fd, in every process on every kernel.
// Later calls on them fail with syscall.EKEYREVOKED.
func CapRevoke(fd int) error {
	_, err := call(sysRevoke, fd, 0)
	return err
}

// CapRights returns fd's rights.
func CapRights(fd int) (Rights, error) {
	rights, err := call(sysRights, fd, 0)
	return Rights(rights), err
}

func call(number uintptr, fd int, rights Rights) (int, error) {
	result, _, errno := syscall.Syscall(number, uintptr(fd), uintptr(rights), 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
