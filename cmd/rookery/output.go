package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
)

// An output is a file in which the command tells of its job. It is opened once, and before the job, which could put a link at its name.
//
// Invariant: until there is something to put in its place, the file is as it was.
type output struct {
	file *os.File
	// isStream says that it is the command's own stdout or stderr, and isNew that there was no such file.
	isStream, isNew bool
	path            string
	emptied         sync.Once
	failure         error // to empty it
}

func streamOutput(stream *os.File) *output { return &output{file: stream, isStream: true} }

// outputs are all those of one job.
type outputs []*output

// open adds the file that a flag names, or returns nil if it names none.
func (all *outputs) open(c *chip.Chip, job *client.Job, flag, name string) (*output, error) {
	switch name {
	case "":
		return nil, nil
	case "-":
		return streamOutput(os.Stderr), nil
	}
	named, errNamed := os.Stat(name)
	for _, stream := range []*os.File{os.Stdout, os.Stderr} { // opened anew, it would be written over from its start
		if open, err := stream.Stat(); err == nil && errNamed == nil && os.SameFile(named, open) {
			return streamOutput(stream), nil
		}
	}
	file, err := job.OpenOutput(c, name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	o := &output{file: file, isNew: errors.Is(errNamed, os.ErrNotExist), path: name}
	*all = append(*all, o)
	return o, nil
}

// abandon closes those that have not been finished, and removes the new ones that are still empty.
func (all *outputs) abandon() {
	for _, o := range *all {
		open, errOpen := o.file.Stat()
		if named, err := os.Lstat(o.path); o.isNew && err == nil && errOpen == nil && os.SameFile(named, open) && open.Size() == 0 {
			_ = os.Remove(o.path) // or else it stays, empty
		}
		o.file.Close()
	}
}

// empty drops what the file held before the job, the first time that it is called.
func (o *output) empty() error {
	o.emptied.Do(func() {
		var info os.FileInfo
		if info, o.failure = o.file.Stat(); o.failure == nil && info.Mode().IsRegular() && !o.isStream {
			o.failure = o.file.Truncate(0)
		}
	})
	return o.failure
}

func (o *output) Write(p []byte) (int, error) {
	if err := o.empty(); err != nil {
		return 0, err
	}
	return o.file.Write(p)
}

// finish writes the rest, and closes the file. Either o or rest may be nil.
func (o *output) finish(rest func(io.Writer) error) error {
	if o == nil {
		return nil
	}
	err := o.empty()
	if err == nil && rest != nil {
		err = rest(o)
	}
	if o.isStream {
		return err
	}
	return errors.Join(err, o.file.Close())
}
