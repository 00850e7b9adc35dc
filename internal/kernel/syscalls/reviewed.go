package syscalls

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// In a job that has a seed, a call on files is followed by a look at them, for its director (proc/filetimes.go).

// glances are the stories of calls of which no watcher is told.
var glances = map[string]*story{
	"fstat": {opens: firstArgument, after: func(c *Call, w *watchedCall) { c.reviewed.review.Add(w.files[0], fs.Finds) }},
	"mmap":  {opens: mappedToWrite, after: func(c *Call, w *watchedCall) { c.reviewed.review.Add(w.files[0], fs.Maps) }},
}

func init() {
	for name := range strings.FieldsSeq("newfstatat statx faccessat faccessat2 readlinkat") {
		glances[name] = &story{opens: openedByPath, after: func(c *Call, w *watchedCall) {
			c.reviewed.review.Add(onePath(c).Subject(), fs.Finds)
			c.reviewed.review.Add(w.files[0], fs.Finds)
		}}
	}
}

func openedByPath(c *Call) ([]caps.Cap, error) {
	if !onePath(c).opened {
		return []caps.Cap{{}}, nil
	}
	return firstArgument(c)
}

func mappedToWrite(c *Call) ([]caps.Cap, error) {
	if flags := c.Args[3]; flags&abi.MAP_TYPE == abi.MAP_PRIVATE || flags&abi.MAP_ANONYMOUS != 0 {
		return []caps.Cap{{}}, nil
	}
	named, err := descriptorAt(c, 4)
	if err == nil && !named[0].Rights.Has(caps.MayWrite) { // or else mprotect could let it write
		named[0] = caps.Cap{}
	}
	return named, err
}

// A reviewedCall is one whose handler has ended.
type reviewedCall struct {
	told     watchedCall
	gathered bool
	review   fs.Review
}

// runReviewed wraps the handler of a call that has a story.
func (c *Call) runReviewed(h handler, s *story) (uint64, error) {
	if c.reviewed == nil {
		result, err := h(c)
		if err == abi.ENOSPC || err == abi.EDQUOT {
			c.Thread.NoteNoRoom()
		}
		if err != nil && err != errCutShort && err != abi.EEXIST {
			return result, err
		}
		c.reviewed = &reviewedCall{told: watchedCall{result: result, err: err}}
	}
	r := c.reviewed
	if !r.gathered {
		if err := r.gather(c, s); err != nil {
			return 0, err
		}
		r.gathered = true
	}
	if r.review.Step(c.Task, c.Thread.NoteUse) != nil {
		return 0, node.ErrWait
	}
	c.reviewed = nil
	return r.told.result, r.told.err
}

// gather returns nil or ErrWait.
func (r *reviewedCall) gather(c *Call, s *story) error {
	switch name := table[c.Number].Name; {
	case r.told.err != abi.EEXIST:
		if err := r.told.identify(c, s); err != nil {
			return err
		}
		s.after(c, &r.told)
		r.review.AddReport(&r.told.report, name == "utimensat")
	case name == "openat":
		return r.review.AddTaken(c.Task, opening(c).path.Subject())
	case name == "mkdirat":
		return r.review.AddTaken(c.Task, onePath(c).Subject())
	}
	return nil
}
