package abi

// The flags of mount. The first four have the same values in statfs.
const (
	MS_RDONLY     = 0x1
	MS_NOSUID     = 0x2
	MS_NODEV      = 0x4
	MS_NOEXEC     = 0x8
	MS_REMOUNT    = 0x20
	MS_BIND       = 0x1000
	MS_MOVE       = 0x2000
	MS_REC        = 0x4000
	MS_SILENT     = 0x8000
	MS_UNBINDABLE = 0x20000
	MS_PRIVATE    = 0x40000
	MS_SLAVE      = 0x80000
	MS_SHARED     = 0x100000
	MS_NOUSER     = 0x80000000

	// MS_NOSYMFOLLOW is ST_NOSYMFOLLOW in statfs.
	MS_NOSYMFOLLOW = 0x100
	ST_NOSYMFOLLOW = 0x2000

	// Old programs put MS_MGC_VAL in the bits of MS_MGC_MSK.
	MS_MGC_VAL = 0xc0ed0000
	MS_MGC_MSK = 0xffff0000
)

// The flags of umount2.
const (
	MNT_FORCE = 1 << iota
	MNT_DETACH
	MNT_EXPIRE
	UMOUNT_NOFOLLOW
)

// The flags of clone, unshare and setns that name the kinds of namespace which a chip has.
const (
	CLONE_NEWNS     = 0x20000
	CLONE_NEWUTS    = 0x4000000
	CLONE_NEWIPC    = 0x8000000
	CLONE_NEWNET    = 0x40000000
	CLONE_NEWUSER   = 0x10000000
	CLONE_NEWPID    = 0x20000000
	CLONE_NEWCGROUP = 0x2000000
)

// The commands of ioctl for a namespace.
const (
	NS_GET_USERNS = 0xb701 + iota
	NS_GET_PARENT
	NS_GET_NSTYPE
	NS_GET_OWNER_UID
)
