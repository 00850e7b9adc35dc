package procfs

import (
	"fmt"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The files that describe the chip.

var chipFiles = []fixedFile{
	{"cpuinfo", cpuinfo},
	{"filesystems", constant("\terofs\nnodev\ttmpfs\nnodev\tdevtmpfs\nnodev\tproc\nnodev\tsysfs\nnodev\tdevpts")},
	{"version", constant("Linux version " + abi.KernelRelease + " (Rookery) " + abi.KernelVersion)},
	{"devices", constant("Character devices:\n  1 mem\n  5 /dev/tty\n  5 /dev/ptmx\n136 pts\n\nBlock devices:")},
	{"tty/drivers", constant("/dev/tty             /dev/tty        5       0 system:/dev/tty\n" +
		"/dev/ptmx            /dev/ptmx       5       2 system\n" +
		"pty_slave            /dev/pts      136 0-1048575 pty:slave")},

	// A chip has no arguments at boot, and no block devices, swap or modules.
	{"cmdline", constant("")},
	{"diskstats", empty},
	{"partitions", empty},
	{"swaps", constant("Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority")},
	{"modules", empty},

	// Only memory bounds these, so each has the value that means no limit.
	{"sys/fs/file-max", number(math.MaxInt64)},
	{"sys/fs/pipe-user-pages-hard", constant("0")},
	{"sys/fs/pipe-user-pages-soft", constant("0")},
	{"sys/kernel/threads-max", number(proc.MaxPID)},

	{"sys/fs/leases-enable", constant("1")},
	{"sys/fs/overflowgid", constant(overflowID)},
	{"sys/fs/overflowuid", constant(overflowID)},
	{"sys/fs/protected_fifos", constant("0")},
	{"sys/fs/protected_regular", constant("0")},
	{"sys/fs/suid_dumpable", constant("0")},
	{"sys/fs/inotify/max_queued_events", number(fs.MostQueuedEvents)},
	{"sys/fs/inotify/max_user_watches", number(fs.MostWatches)},
	{"sys/fs/lease-break-time", constant(fmt.Sprint(fs.LeaseBreakTime / node.Second))},
	{"sys/fs/nr_open", number(caps.MaxDescriptors)},
	{"sys/fs/protected_hardlinks", constant("1")},
	{"sys/fs/protected_symlinks", constant("0")},
	{"sys/kernel/arch", constant("riscv64")},
	{"sys/kernel/core_uses_pid", constant("0")},
	{"sys/kernel/overflowgid", constant(overflowID)},
	{"sys/kernel/overflowuid", constant(overflowID)},
	{"sys/kernel/randomize_va_space", constant("0")},
	{"sys/kernel/cap_last_cap", number(abi.CAP_LAST_CAP)},
	{"sys/kernel/ngroups_max", number(abi.NGROUPS_MAX)},
	{"sys/kernel/osrelease", constant(abi.KernelRelease)},
	{"sys/kernel/ostype", constant("Linux")},
	{"sys/kernel/pid_max", number(proc.MaxPID + 1)},
	{"sys/kernel/random/entropy_avail", number(abi.EntropyBits)},
	{"sys/kernel/random/poolsize", number(abi.EntropyBits)},
	{"sys/kernel/random/uuid", uuid},
	{"sys/kernel/tainted", constant("0")},
	{"sys/kernel/version", constant(abi.KernelVersion)},
	{"sys/vm/max_map_count", number(vm.MostMappings)},
	{"sys/vm/mmap_min_addr", number(vm.Bottom)},
	{"sys/vm/overcommit_memory", constant("1")},
}

var bootID = fixedFile{"sys/kernel/random/boot_id", text(func(n *node.Node, _ int) string { return uuidText(n.Config.BootID) })}

const overflowID = "65534"

// deviceFolders are those of /sys in which tools look for kinds of device that a chip has none of.
var deviceFolders = []fixedFile{{path: "block"}, {path: "class/block"}, {path: "class/power_supply"}, {path: "dev/block"}}

func empty(*node.Task, *fs.Query, int) (string, error) { return "", nil }

func uuid(t *node.Task, _ *fs.Query, _ int) (string, error) {
	if err := t.AwaitRandom(); err != nil {
		return "", err
	}
	var b [16]byte
	t.FillRandom(b[:])
	return uuidText(b) + "\n", nil
}

// uuidText writes random bytes as a UUID of version 4.
func uuidText(b [16]byte) string {
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}
