package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register(registerBarrier(0))
	declare(Syscall{Name: "membarrier", Run: sysMembarrier})
}

// The commands of membarrier. Each that registers is the bit after the command that it allows.
const (
	barrierQuery  = 0
	barrierGlobal = 1 << (iota - 1)
	barrierGlobalExpedited
	registerGlobalExpedited
	barrierPrivate
	registerPrivate
	barrierSyncCore
	registerSyncCore
	allBarriers = 2*registerSyncCore - 1
)

// sysMembarrier has only to see who has registered: memory is sequentially consistent, and under RVWMO every call is a fence on all threads.
func sysMembarrier(c *Call) (uint64, error) {
	if c.Int(1) != 0 {
		return 0, abi.EINVAL
	}
	switch command := c.Int(0); command {
	case barrierQuery:
		return allBarriers, nil
	case barrierGlobal, barrierGlobalExpedited, registerGlobalExpedited:
		return 0, nil
	case registerPrivate, registerSyncCore:
		return c.Edit(&c.Ask, registerBarrier(command>>1))
	case barrierPrivate, barrierSyncCore:
		a, err := c.Attributes()
		if err == nil && a.Barriers&uint8(command) == 0 {
			err = abi.EPERM
		}
		return 0, err
	}
	return 0, abi.EINVAL
}

type registerBarrier uint8

func (command registerBarrier) Apply(a *proc.Attributes) (uint64, error) {
	a.Barriers |= uint8(command)
	return 0, nil
}
