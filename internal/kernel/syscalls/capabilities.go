package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// These are Rookery's own calls: see guest/rookery.h.
func init() {
	declare(
		Syscall{Name: "cap_derive", Run: sysCapDerive, Changes: true},
		Syscall{Name: "cap_revoke", Run: sysCapRevoke, Changes: true},
		Syscall{Name: "cap_rights", Run: sysCapRights},
	)
}

var deriveState = stateOf[derivation]()

var revokes = node.NewScratch[caps.Revoke]()

type derivation struct{ install node.Ask }

func sysCapDerive(c *Call) (uint64, error) {
	rights := uint32(c.Args[1])
	if rights&^uint32(caps.AllRights) != 0 {
		if _, err := c.usable(c.Int(0)); err != nil {
			return 0, err
		}
		return 0, abi.EINVAL
	}
	if err := c.summon(); err != nil {
		return 0, err
	}
	ticket, err := applyAny[caps.Ticket](c, caps.Derive{Rights: caps.Rights(rights)})
	if err != nil {
		return 0, err
	}
	ask := &deriveState(c).install
	limit, err := c.limitFor(ask, ticket)
	if err != nil {
		return 0, err
	}
	fds, err := c.Files().InstallAnywhere(c.Task, ask, limit, ticket)
	if err != nil {
		return 0, err
	}
	return uint64(fds[0]), nil
}

func sysCapRevoke(c *Call) (uint64, error) {
	_, err := applyAny[any](c, revokes.New(c.Task, caps.Revoke{}))
	return 0, err
}

func sysCapRights(c *Call) (uint64, error) {
	named, err := c.usable(c.Int(0))
	return uint64(named.Rights), err
}
