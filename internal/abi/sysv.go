package abi

// Keys, flags and commands that all of System V IPC shares.
const (
	IPC_PRIVATE = 0
	IPC_CREAT   = 0o1000
	IPC_EXCL    = 0o2000
	IPC_NOWAIT  = 0o4000

	IPC_RMID = 0
	IPC_SET  = 1
	IPC_STAT = 2
	IPC_INFO = 3
)

// Flags, commands and Linux's default limits of message queues.
const (
	MSG_NOERROR = 0o10000
	MSG_EXCEPT  = 0o20000
	MSG_COPY    = 0o40000

	MSG_STAT     = 11
	MSG_INFO     = 12
	MSG_STAT_ANY = 13

	IPCMNI = 1 << 15 // the most that the limit on each kind can be raised to
	MSGMNI = 32000
	MSGMAX = 8192
	MSGMNB = 16384
)

// Flags, commands and Linux's default limits of semaphores.
const (
	SEM_UNDO = 0x1000

	GETPID       = 11
	GETVAL       = 12
	GETALL       = 13
	GETNCNT      = 14
	GETZCNT      = 15
	SETVAL       = 16
	SETALL       = 17
	SEM_STAT     = 18
	SEM_INFO     = 19
	SEM_STAT_ANY = 20

	SEMMNI = 32000
	SEMMSL = 32000
	SEMMNS = SEMMNI * SEMMSL
	SEMOPM = 500
	SEMVMX = 32767
)

// Flags, commands, bits of the mode and Linux's default limits of shared memory.
const (
	SHM_HUGETLB   = 0o4000
	SHM_NORESERVE = 0o10000

	SHM_RDONLY = 0o10000
	SHM_RND    = 0o20000
	SHM_REMAP  = 0o40000
	SHM_EXEC   = 0o100000

	SHM_LOCK     = 11
	SHM_UNLOCK   = 12
	SHM_STAT     = 13
	SHM_INFO     = 14
	SHM_STAT_ANY = 15

	SHM_DEST   = 0o1000
	SHM_LOCKED = 0o2000

	SHMMNI        = 4096
	SHMMAX uint64 = 1<<64 - 1 - 1<<24
	SHMALL        = SHMMAX
)

// IPCPerm is struct ipc64_perm.
type IPCPerm struct {
	Key                        int32
	UID, GID, CUID, CGID, Mode uint32
	Seq                        uint16
	_                          [22]byte
}

// MsqidDS is struct msqid64_ds.
type MsqidDS struct {
	Perm                 IPCPerm
	Stime, Rtime, Ctime  int64
	Cbytes, Qnum, Qbytes uint64
	Lspid, Lrpid         int32
	_                    [2]uint64
}

// SemidDS is struct semid64_ds.
type SemidDS struct {
	Perm         IPCPerm
	Otime, Ctime int64
	Nsems        uint64
	_            [2]uint64
}

// ShmidDS is struct shmid64_ds.
type ShmidDS struct {
	Perm                IPCPerm
	Segsz               uint64
	Atime, Dtime, Ctime int64
	Cpid, Lpid          int32
	Nattch              uint64
	_                   [2]uint64
}

// Sembuf is struct sembuf.
type Sembuf struct {
	Num       uint16
	Op, Flags int16
}

// Msginfo is struct msginfo.
type Msginfo struct {
	Pool, Map, Max, Mnb, Mni, Ssz, Tql int32
	Seg, _                             uint16
}

// Seminfo is struct seminfo.
type Seminfo struct{ Map, Mni, Mns, Mnu, Msl, Opm, Ume, Usz, Vmx, Aem int32 }

// Shminfo is struct shminfo64, which has the limits.
type Shminfo struct {
	Max, Min, Mni, Seg, All uint64
	_                       [4]uint64
}

// ShmUsage is struct shm_info. It counts pages.
type ShmUsage struct {
	UsedIDs, _    int32
	Tot, Rss, Swp uint64
	_             [2]uint64
}
