package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// The commands of fcntl that say who is signalled when a file becomes ready, and how.

func init() {
	declareFcntl(fcntlSetOwner, abi.F_SETOWN, abi.F_SETOWN_EX)
	declareFcntl(fcntlSetSignal, abi.F_SETSIG)
	declareFcntl(fcntlGetAsync, abi.F_GETOWN, abi.F_GETOWN_EX, abi.F_GETSIG)
	declareIoctl(ioctlOwner, abi.FIOSETOWN, abi.SIOCSPGRP, abi.FIOGETOWN, abi.SIOCGPGRP)
}

type owning struct {
	owner          abi.Owner
	search, socket node.Ask
}

var owningOf = stateOf[owning]()

func fcntlSetOwner(c *Call) (uint64, error) {
	s := owningOf(c)
	if !s.search.Begun() && !c.Ask.Begun() {
		if err := s.load(c); err != nil {
			return 0, err
		}
	}
	var err error
	if id := s.owner.ID; id != 0 && s.owner.Kind == abi.F_OWNER_PGRP {
		_, err = proc.GroupSession(c.Task, &s.search, id)
	} else if id != 0 {
		err = s.search.Do(c.Task, c.Node.ID, proc.Tune{TID: id})
	}
	if err == nil {
		_, err = apply[proc.Async](c, proc.SetAsync{Owner: new(s.owner), By: c.Thread.Credentials})
	}
	return 0, err
}

func (s *owning) load(c *Call) error {
	if _, err := c.usable(c.Int(0)); err != nil {
		return err
	}
	var err error
	id := int32(c.Args[2])
	if c.Int(1) == abi.F_SETOWN_EX {
		err = c.Load(c.Args[2], &s.owner)
	} else if c.Int(1) != abi.F_SETOWN {
		err = c.Load(c.Args[2], &id)
	}
	switch {
	case err != nil:
		return err
	case c.Int(1) == abi.F_SETOWN_EX:
	case id < 0:
		s.owner = abi.Owner{Kind: abi.F_OWNER_PGRP, ID: -id}
	default:
		s.owner = abi.Owner{Kind: abi.F_OWNER_PID, ID: id}
	}
	if s.owner.Kind < abi.F_OWNER_TID || s.owner.Kind > abi.F_OWNER_PGRP {
		return abi.EINVAL
	}
	return c.Thread.TakePIDs(&s.owner.ID)
}

// ioctlOwner is F_SETOWN or F_GETOWN for a socket, with the id in memory.
func ioctlOwner(c *Call) (uint64, error) {
	if _, err := caps.Do[any](c.Task, &owningOf(c).socket, c.Files(), c.Int(0), new(socket.Configure)); err == abi.ENOTSOCK {
		return 0, abi.ENOTTY
	} else if err != nil {
		return 0, err
	} else if c.Int(1) == abi.FIOSETOWN || c.Int(1) == abi.SIOCSPGRP {
		return fcntlSetOwner(c)
	}
	id, err := fcntlGetAsync(c)
	if err == nil {
		c.Store(c.Args[2], int32(id))
	}
	return 0, err
}

func fcntlSetSignal(c *Call) (uint64, error) {
	if uint32(c.Args[2]) > uint32(abi.MaxSignal) {
		return 0, abi.EINVAL
	}
	_, err := apply[proc.Async](c, proc.SetAsync{Signal: new(abi.Signal(c.Args[2]))})
	return 0, err
}

func fcntlGetAsync(c *Call) (uint64, error) {
	async, err := apply[proc.Async](c, proc.SetAsync{})
	if err == nil {
		err = c.Thread.ShowPIDs(&async.Owner.ID)
	}
	switch {
	case err != nil:
		return 0, err
	case c.Int(1) == abi.F_GETSIG:
		return uint64(async.Signal), nil
	case c.Int(1) == abi.F_GETOWN_EX:
		c.Store(c.Args[2], async.Owner)
		return 0, nil
	case async.Owner.Kind == abi.F_OWNER_PGRP:
		return uint64(-async.Owner.ID), nil
	default:
		return uint64(async.Owner.ID), nil
	}
}
