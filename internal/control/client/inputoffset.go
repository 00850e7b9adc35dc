package client

import (
	"io"
	"syscall"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/job/message"
)

// An inputOffset keeps the offset of a stdin that is a regular file at the job's: see message.MoveOffset. Other programs may share it.
//
// Invariant: it is moved only relatively, by one lseek whose result shows what others have done, unless the job has asked otherwise.
// It never goes back over a byte that another program is known to have read.
type inputOffset struct {
	file interface {
		io.ReadSeeker
		io.ReaderAt
	}
	// origin is the position in the file at which the job's input began, or would have. The offset does not follow the job below floor.
	origin, floor int64
	// at is where the job is known to be, and others is how much of that way other programs have made.
	at, others int64
	// joined says that the file's offset was last left there. A client that attaches may find it further on, where another
	// command has got to. It then stays until the job has come so far.
	joined bool
	// conflict says that another program has moved it between a move of the job's and the news of that.
	conflict bool
}

// move returns where the offset was before.
func (o *inputOffset) move(by int64) (from int64, _ error) {
	from = o.at
	if o.joined {
		to, err := o.file.Seek(by, io.SeekCurrent)
		if err != nil {
			return 0, err
		}
		from = to - by
	} else if from+by < 0 {
		return 0, syscall.EINVAL
	}
	o.at, o.others = from+by, o.others+from-o.at
	return from, nil
}

// follow takes the Own of a message.MoveOffset.
func (o *inputOffset) follow(own int64) {
	by, left := max(o.origin+own+o.others, o.floor)-o.at, o.at
	if by < 0 {
		_, _ = o.move(0) // it cannot fail on a regular file
	}
	if o.at != left {
		o.conflict, o.others = true, o.others-by
	} else if by != 0 {
		from, err := o.move(by) // it fails only beyond the largest file, where there is nothing to read
		o.conflict = o.conflict || err == nil && from != left
	}
	o.join()
}

func (o *inputOffset) join() {
	if !o.joined && o.at >= describeInput(o.file).Offset {
		_, err := o.file.Seek(o.at, io.SeekStart)
		o.joined = err == nil
	}
}

func (o *inputOffset) call(m message.DescriptorCall) message.OffsetMoved {
	answer := message.OffsetMoved{Serial: m.Serial}
	var data []byte
	var err error
	if m.Kind == message.SeekCall {
		answer.Offset, err = o.seek(m.Size, m.Whence)
	} else {
		answer.Offset, data, err = o.read(make([]byte, min(m.Size, message.PieceSize)))
	}
	o.join()
	answer.Errno, answer.Count, answer.Sum, answer.Others = errnoOf(err), len(data), answer.Sum.With(data), o.others
	return answer
}

// read is read(2), and also tells where the bytes are from. An lseek after that call could not, as others may read in between.
func (o *inputOffset) read(room []byte) (from int64, _ []byte, _ error) {
	expected, _ := o.move(0)
	count, err := o.file.ReadAt(room, expected)
	if err != nil && err != io.EOF {
		return 0, nil, err
	}
	if from, err = o.move(int64(count)); err != nil || from == expected {
		return from, room[:count], err
	}
	there, err := o.file.ReadAt(room[:count], from)
	others := o.others
	if _, _ = o.move(int64(there - count)); err == io.EOF {
		err = nil
	}
	o.at, o.others = from+int64(there), others // a later read of another's is for the next move to find
	return from, room[:there], err
}

func (o *inputOffset) seek(offset int64, whence int) (to int64, err error) {
	switch {
	case whence == io.SeekCurrent:
		_, err = o.move(offset)
		return o.at, err
	case o.joined:
		_, _ = o.move(0)
		to, err = o.file.Seek(offset, whence)
	default:
		if to, err = caps.SeekTarget(offset, whence, o.at, describeInput(o.file).Size); err != nil {
			err = syscall.ENXIO
		} else if to < 0 {
			err = syscall.EINVAL
		}
	}
	if err == nil {
		o.at = to
	}
	return to, err
}
