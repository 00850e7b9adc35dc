package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// A walk does not hold the working directory that it starts from. If that has been removed, another thread's chdir ends
// its life, and perhaps its parent's, under the walk. The call has then done nothing, and starts again from the new one.
// So it is with the root, and chroot.
//
// Invariant: each new start takes a directory that has ceased to exist, so chdir alone cannot starve a call.

// A walkingCall resolves a path in a process that has other threads, and keeps its outcome while that is in doubt.
type walkingCall struct {
	from     [2]fs.Ref // see starts
	failure  error
	nameless *abi.Stat // of a file with no links, which is also how a directory that is gone is shown
	checked  int       // so many of from
	ask      node.Ask
}

// starts are the working directory and the root.
func starts(view *fs.Context) [2]fs.Ref {
	if view.Root == nil {
		return [2]fs.Ref{view.Cwd}
	}
	return [2]fs.Ref{view.Cwd, *view.Root}
}

func (c *Call) noteWalk(view *fs.Context) {
	if c.walked = true; c.walk == nil && !c.Thread.Process.Solitary() {
		c.walk = &walkingCall{from: starts(view)}
	}
}

// runWalking is runGuarded, and then doubts a failure to find a file.
func (c *Call) runWalking(h handler) (uint64, error) {
	if c.walk == nil || c.walk.failure == nil {
		result, err := c.runGuarded(h)
		if c.walk == nil || err != abi.ENOENT && err != abi.ESTALE {
			return result, err
		}
		c.walk.failure = err
	}
	if err := c.checkWalk(); err != nil {
		return 0, err
	}
	return 0, c.walk.failure
}

// checkWalk returns nil if the outcome stands. It may have to wait.
func (c *Call) checkWalk() error {
	w := c.walk
	for ; w.checked < len(w.from); w.checked++ {
		if !w.ask.Begun() {
			if now, err := c.Attributes(); err != nil {
				return err
			} else if starts(&now.FS)[w.checked] == w.from[w.checked] {
				continue
			}
		}
		if gone, err := fs.IsGone(c.Task, &w.ask, w.from[w.checked]); err != nil {
			return err
		} else if gone {
			return abi.ERESTARTNOINTR
		}
		w.ask = node.Ask{}
	}
	return nil
}
