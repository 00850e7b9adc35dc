package chip

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/folder"
	"rookery/internal/wait"
)

// errOtherAccount says that the folder server has other rights than this process.
var errOtherAccount = errors.New("the folder server is another user's")

// errHostLost says that no folder server is going to answer, although the chip may go on.
var errHostLost = errors.New("this host has stopped")

func (c *Chip) hasLostOwnHost() bool {
	return len(c.Hosts) > 1 && !c.IsOutside() && !c.processes().Running()
}

// A handover is a client's connection to the folder server (folder_server.go), for one folder.
type handover struct {
	chip       *Chip
	background bool     // the server is not the host's
	dir        *os.File // or nil
	offer      folder.Offer
	mounts     int // as in the last reply
	conn       *net.UnixConn
	replies    *gob.Decoder
	finished   atomic.Bool // its job has ended
}

// shareWithServer hands a folder to a server, and again to each that replaces it. If the host is lost,
// this process serves the folder from then on.
func (c *Chip) shareWithServer(ctx context.Context, h *handover, report func(folder.Report)) (SharedFolder, error) {
	if err := h.connect(ctx); err != nil {
		return SharedFolder{}, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	shared := SharedFolder{h.offer.Folder, h.mounts, h.offer.Limits, func(finished bool) {
		h.finished.Store(finished)
		cancel()
		<-done
	}}
	go func() {
		defer close(done)
		var err error
		for ; err == nil; err = h.connect(ctx) {
			h.relay(ctx, report)
		}
		if err == errHostLost || err == errOtherAccount {
			var own SharedFolder
			own, err = c.shareItself(ctx, h.dir, h.offer, report)
			if err == nil {
				<-ctx.Done()
				own.Close(h.finished.Load())
			}
		}
		if ctx.Err() == nil {
			report(folder.Report{Failure: err.Error()})
		}
	}()
	return shared, nil
}

// relay passes reports on until the server or ctx ends, and closes the connection.
func (h *handover) relay(ctx context.Context, report func(folder.Report)) {
	conn := h.conn
	defer conn.Close()
	defer context.AfterFunc(ctx, func() {
		if h.finished.Load() {
			_, _ = conn.Write([]byte{0}) // or else the server has gone
		}
		if !h.finished.Load() || h.offer.Folder.Sparse || conn.SetReadDeadline(time.Now().Add(folder.LeaveWithin)) != nil {
			conn.Close()
		}
	})()
	for {
		var next folder.Report
		if h.replies.Decode(&next) != nil {
			return
		}
		report(next)
	}
}

// connect waits for a server for as long as the chip is down, and for a while if it is up.
func (h *handover) connect(ctx context.Context) error {
	var reply folderReply
	var failure error
	since, lost := time.Now(), false
	err := wait.Until(ctx, func() bool {
		reply, failure = h.offerOnce(ctx)
		if failure != nil && !h.chip.IsOutside() && !h.chip.processes().Running() {
			since = time.Now()
		}
		lost = failure != nil && h.chip.hasLostOwnHost()
		return failure == nil || lost || errors.As(failure, new(launchError)) || time.Since(since) > cutLimit
	})
	switch {
	case err != nil:
		return err
	case lost:
		return errHostLost
	case errors.As(failure, new(launchError)):
		return failure
	case failure != nil:
		return fmt.Errorf("the chip's folder server does not answer (%w): %s", failure, h.site().process().LastWords())
	case reply.OtherAccount:
		err = errOtherAccount
	case reply.NotServed:
		err = folder.ErrNotServed
	case reply.Failure != "":
		err = errors.New(reply.Failure)
	default:
		h.offer.Folder, h.mounts = reply.Folder, reply.Mounts
		return nil
	}
	h.conn.Close()
	return err
}

func (h *handover) site() folderSite {
	if h.background {
		return h.chip.backgroundSite()
	}
	return h.chip.hostSite()
}

func (h *handover) dial() (*net.UnixConn, error) {
	if h.background {
		return h.chip.dialBackground()
	}
	return h.site().dial()
}

// offerOnce leaves the connection open unless it fails.
func (h *handover) offerOnce(ctx context.Context) (reply folderReply, _ error) {
	if ctx.Err() != nil {
		return reply, ctx.Err()
	}
	conn, err := h.dial()
	if err != nil {
		return reply, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var rights []byte
	if h.dir != nil {
		mounts := folder.OpenMounts()
		defer mounts.Close()
		rights = unix.UnixRights(int(h.dir.Fd()), int(mounts.Fd()))
	}
	h.conn, h.replies = conn, gob.NewDecoder(conn)
	_, _, err = conn.WriteMsgUnix([]byte{0}, rights, nil)
	if request := bufio.NewWriter(conn); err == nil { // gob writes each type by itself
		err = cmp.Or(gob.NewEncoder(request).Encode(folderRequest{folder.OwnAccount(), h.offer}), request.Flush())
	}
	if err == nil || errors.Is(err, unix.EPIPE) { // a server that has no room answers unasked
		err = h.replies.Decode(&reply)
	}
	if err != nil {
		conn.Close()
	}
	return reply, err
}
