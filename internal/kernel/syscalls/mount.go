package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
)

func init() {
	declare(
		Syscall{Name: "mount", Run: sysMount, Changes: true, Gap: "only tmpfs, proc, sysfs, devtmpfs, devpts and binds; no MS_SHARED"},
		Syscall{Name: "umount2", Run: sysUmount, Changes: true, Gap: "no MNT_EXPIRE"},
		Syscall{Name: "pivot_root", Run: sysPivotRoot, Changes: true},
	)
}

type mountState struct {
	fs.MountCall
	loaded bool
}

var mounting = stateOf[mountState]()

// loadMount reads the strings of a call, once. All but the target may be NULL.
func loadMount(c *Call, flags uint32, target, source, kind, options uint64) (_ *fs.MountCall, err error) {
	s := mounting(c)
	if s.loaded {
		return &s.MountCall, nil
	}
	if s.Caller, err = c.Caller(); err != nil {
		return nil, err
	}
	for i, into := range []*string{&s.Type, &s.Source, &s.Options} {
		if addr := [...]uint64{kind, source, options}[i]; addr != 0 {
			if *into, err = c.Mem.String(addr, abi.PATH_MAX); err == abi.ENAMETOOLONG {
				return nil, abi.EINVAL
			} else if err != nil {
				return nil, err
			}
		}
	}
	s.Target, err = c.Mem.String(target, abi.PATH_MAX)
	s.Flags, s.loaded = flags, err == nil
	return &s.MountCall, err
}

func sysMount(c *Call) (uint64, error) {
	const notNew = abi.MS_REMOUNT | abi.MS_BIND | abi.MS_MOVE | abi.MS_SHARED | abi.MS_PRIVATE | abi.MS_SLAVE | abi.MS_UNBINDABLE
	flags := uint32(c.Args[3])
	if flags&abi.MS_MGC_MSK == abi.MS_MGC_VAL {
		flags &^= abi.MS_MGC_MSK
	}
	call, err := loadMount(c, flags, c.Args[1], c.Args[0], c.Args[2], c.Args[4])
	if err != nil {
		return 0, err
	} else if flags&abi.MS_NOUSER != 0 || flags&notNew == 0 && c.Args[2] == 0 {
		return 0, abi.EINVAL
	}
	return 0, call.Mount(c.Task)
}

func sysUmount(c *Call) (uint64, error) {
	if c.Int(1)&^(abi.MNT_FORCE|abi.MNT_DETACH|abi.UMOUNT_NOFOLLOW) != 0 {
		return 0, abi.EINVAL
	}
	call, err := loadMount(c, uint32(c.Args[1]), c.Args[0], 0, 0, 0)
	if err != nil {
		return 0, err
	}
	return 0, call.Unmount(c.Task)
}

func sysPivotRoot(c *Call) (uint64, error) {
	call, err := loadMount(c, 0, c.Args[0], c.Args[1], 0, 0)
	if err != nil {
		return 0, err
	} else if c.Args[1] == 0 {
		return 0, abi.EFAULT
	}
	return 0, call.PivotRoot(c.Task)
}
