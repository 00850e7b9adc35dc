package folder

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// An identity is who this process is, and where.
type identity struct {
	account foldermsg.Account
	uid     uint32
	groups  []int
	// privileged says that modes do not bind it.
	privileged bool
	// boot is new each time that the machine starts.
	boot string
}

var self = sync.OnceValue(func() identity {
	// Device numbers hold only within one boot, and so must an account. If that cannot be read, the host's name tells machines apart.
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	machine := string(boot)
	if machine == "" {
		machine, _ = os.Hostname()
	}
	groups, _ := os.Getgroups() // it cannot fail
	slices.Sort(groups)
	var capabilities [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]) // or else it has none
	privileged := capabilities[0].Effective&(1<<unix.CAP_DAC_OVERRIDE) != 0
	sum := image.Sum(fmt.Appendln(nil, machine, os.Geteuid(), os.Getegid(), groups, privileged))
	return identity{foldermsg.Account(binary.LittleEndian.Uint64(sum[:])), uint32(os.Geteuid()), append(groups, os.Getegid()), privileged, string(boot)}
})

func (i identity) isInGroup(gid uint32) bool { return slices.Contains(i.groups, int(gid)) }

// OwnAccount names this process's user on this machine.
func OwnAccount() foldermsg.Account { return self().account }
