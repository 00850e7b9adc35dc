package client

import (
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// sharedFlags are the status flags of a description that the job shares with the host's programs.
type sharedFlags struct {
	// found are those that it had before the job first changed any.
	found   uint32
	changed bool
}

// follow gives a flag the job's value, or the one that it was found with if the job's is as at first. It returns them all.
func (s *sharedFlags) follow(fd uintptr, m message.StatusFlags) uint32 {
	now, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err != nil {
		return 0
	}
	if !s.changed {
		s.found, s.changed = uint32(now), true
	}
	differ := m.First ^ m.Now
	flags := uint32(now)&^message.SharedFlags | (s.found&^differ|m.Now&differ)&message.SharedFlags
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, int(flags)); err != nil { // as for a file that may only be appended to
		return uint32(now)
	}
	return flags
}

// setStatusFlags changes those of an output on the goroutine that writes it.
func (s *session) setStatusFlags(m message.StatusFlags) {
	if d := s.descriptor(m.Descriptor); d != nil && m.Descriptor > 2 {
		d.followFlags(m)
		return
	} else if m.Descriptor > 2 {
		return
	}
	stream := message.Stream(m.Descriptor)
	f, isFile := [...]any{s.job.Stdin, s.job.Stdout, s.job.Stderr}[stream].(*os.File)
	if !isFile {
		return
	} else if stream == message.Stdin {
		s.onInput.use(func() { s.flags[stream].follow(f.Fd(), m) })
		return
	}
	out := s.outputs[stream]
	out.afterQueued(func() {
		flags := s.flags[stream].follow(f.Fd(), m)
		if file, is := writerOf(out.to, stream).(*outputFile); is {
			file.modeChanged = file.appends != (flags&unix.O_APPEND != 0)
		}
	})
}

func (d *descriptor) followFlags(m message.StatusFlags) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.numbers) > 0 {
		d.appends = d.flags.follow(uintptr(d.numbers[0]), m)&unix.O_APPEND != 0
	}
}
