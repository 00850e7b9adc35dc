package hostfile

import (
	"sync"
	"weak"
)

// Users tells whether anybody still uses a mapping, for Watch.InUse. Each user keeps a handle, and simply drops it when it has done.
type Users[Handle any] struct {
	mu     sync.Mutex
	handle weak.Pointer[Handle]
}

// Join returns the handle that all users share. If there is none, it is made from a value.
func (u *Users[Handle]) Join(value Handle) *Handle {
	u.mu.Lock()
	defer u.mu.Unlock()
	handle := u.handle.Value()
	if handle == nil {
		handle = new(Handle)
		*handle = value
		u.handle = weak.Make(handle)
	}
	return handle
}

// Any reports whether there may be a user. That stays so until the collector has found the handle unreachable.
func (u *Users[Handle]) Any() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.handle.Value() != nil
}
