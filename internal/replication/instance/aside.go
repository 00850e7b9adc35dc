package instance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

// answerAside takes a connection away from the event loop, which must not wait, and answers on a goroutine.
func (n *network) answerAside(c *conn, answer func(caller *os.File) []byte) {
	defer n.drop(c)
	if n.poller.Watch(unix.EPOLL_CTL_DEL, c.fd, 0) != nil {
		return
	}
	fd, err := unix.FcntlInt(uintptr(c.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	go func() {
		caller := os.NewFile(uintptr(fd), "caller")
		defer caller.Close()
		_, _ = caller.Write(hostnet.AppendFrame(nil, answer(caller))) // it fails only if the caller has left
	}()
}

// AskToPutBack returns when instance id has put a file back in its host's store, or has no such file, as one that is dead has not.
// If it fails, the instance may have the file still.
func AskToPutBack(ctx context.Context, chip hostnet.Chip, id int, file [32]byte) error {
	answer, err := chip.Ask(ctx, id, hostnet.RolePutBack, file[:])
	switch {
	case err == nil && bytes.Equal(answer, stillHeld):
		return fmt.Errorf("instance %d has it, but the store cannot take it", id)
	case mayBePaused(ctx, err):
		return err
	}
	return nil
}

// stillHeld is one answer to AskToPutBack. The other is the file's hash.
var stillHeld = []byte("held")

func (n *network) servePutBack(c *conn, frame []byte) {
	var file [32]byte
	if copy(file[:], frame) != len(file) || n.cfg.PutBack == nil {
		n.drop(c)
		return
	}
	n.answerAside(c, func(*os.File) []byte {
		if n.cfg.PutBack(file) {
			return stillHeld
		}
		return file[:]
	})
}

// AskToKeepSpares returns when instance id has made second copies of the files that it has read. One that is dead has read none.
func AskToKeepSpares(ctx context.Context, chip hostnet.Chip, id int) error {
	answer, err := chip.Ask(ctx, id, hostnet.RoleSpares)
	switch {
	case len(answer) > 0:
		return fmt.Errorf("instance %d: %s", id, answer)
	case mayBePaused(ctx, err):
		return err
	}
	return nil
}

func (n *network) keepSpares(*os.File) (failure []byte) {
	if n.cfg.KeepSpares != nil {
		if err := n.cfg.KeepSpares(); err != nil {
			return []byte(err.Error())
		}
	}
	return nil
}

// mayBePaused is given the error of a question. In the end so many wait for a paused instance that no more can.
func mayBePaused(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, unix.EAGAIN)
}
