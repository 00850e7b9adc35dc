package chipfiles

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
)

// A copy of a tree in which programs are at work goes on without the names that they take away meanwhile, as `cp -R` does.

// vanishing keeps those names. A nil one allows none.
type vanishing struct {
	top   string // whose loss is a failure
	names map[string]bool
}

func newVanishing(top string) *vanishing { return &vanishing{top: top, names: map[string]bool{}} }

// allows reports whether an error says only that a name no longer has what was listed there. Then it keeps the name.
func (v *vanishing) allows(name string, err error) bool {
	if v == nil || name == v.top || !IsDisturbed(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, syscall.ELOOP) {
		return false
	}
	v.names[name] = true
	return true
}

func (v *vanishing) has(name string) bool { return v != nil && v.names[name] }

// err is nil if no name has gone.
func (v *vanishing) err() error {
	if len(v.names) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(v.names))
	return fmt.Errorf("all was copied but %d names that were removed, moved or cut short meanwhile, such as %q", len(names), names[:min(len(names), mostNamed)])
}

// unlessGone is for the handler of a call on a file that was listed, and whose directory has just been entered.
func (p *Proxy) unlessGone(file string, handle handler) handler {
	if p.vanishing == nil {
		return handle
	}
	return p.vanishing.sparing(file, func(result int64, output []byte, errno error) error {
		return handle(result, output, cmp.Or(p.astray, errno)) // astray, the call has met another file, if any
	})
}

// sparing is for the handler of a call on its descriptor.
func (v *vanishing) sparing(file string, handle handler) handler {
	return func(result int64, output []byte, errno error) error {
		return v.pardon(file, handle(result, output, errno))
	}
}

// pardon returns an error, unless it allows that.
func (v *vanishing) pardon(name string, err error) error {
	if v.allows(name, err) {
		return nil
	}
	return err
}

// entered is the handler of a step of enter. A directory that has gone is no failure until a file in it is wanted.
func (p *Proxy) entered(dir string, first bool) handler {
	return func(_ int64, _ []byte, errno error) error {
		if first {
			p.astray = nil
		}
		if p.vanishing != nil && IsDisturbed(errno) {
			p.astray = errno
			return nil
		}
		return expect("entering", dir, nil)(0, nil, errno)
	}
}

// openAll opens some files to read them, while no other is open, and returns their descriptors. One that has gone has 0.
func (p *Proxy) openAll(files []*file, flags int) []int {
	fds, strays := make([]int, len(files)), []int(nil)
	for i, f := range files {
		if p.vanishing == nil {
			fds[i] = firstFD + i
			p.open(f.path, flags, fds[i])
			continue
		}
		take := p.unlessGone(f.path, expect("opening", f.path, func(fd int64, _ []byte) error {
			fds[i] = int(fd)
			return nil
		}))
		p.callOpen(f.path, flags, func(fd int64, _ []byte, errno error) error {
			if p.astray != nil && errno == nil {
				strays = append(strays, int(fd))
			}
			return take(fd, nil, errno)
		})
	}
	if p.vanishing != nil {
		_ = p.flush() // which keeps its error
	}
	for _, fd := range strays {
		p.close("a file", fd)
	}
	return fds
}
