package instance

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// On a socket, a frame is its length in four bytes and then its bytes. The first is a hello.
const (
	frameHeader = 4
	maxFrame    = machine.MaxPayload + 16<<20
)

func appendFrame(buf, frame []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buf, uint32(len(frame))), frame...)
}

func readFrame(r io.Reader) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxFrame {
		return nil, errors.New("the other end is not a Rookery instance")
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return frame, err
}

// role is what the caller wants of a connection.
type role uint8

const (
	roleUnknown role = iota
	roleInstance
	roleClient
	roleStatus   // it is sent one frame
	roleInspect  // it is sent the same, once the files have been read back
	roleFaults   // the faults have changed; it is sent one frame when they are in force
	rolePutBack  // it sends a file's hash, and is sent one frame once Config.PutBack has returned
	roleProfile  // it sends one frame, and is sent one
	roleCensus   // it is handed to Config.Census
	roleVerify   // it is sent the status at once, and all files are read back
	roleSpares   // it is sent one frame once Config.KeepSpares has returned, with the text of any error
	roleTether   // it sends one frame: see tether.go
	roleExchange // only ever the caller's own note of whom it has called
)

type hello struct {
	role role
	lane replica.Lane // roleInstance
	id   int          // roleInstance
}

func (h hello) encode() []byte {
	return binary.LittleEndian.AppendUint32([]byte{byte(h.role), byte(h.lane)}, uint32(h.id))
}

func decodeHello(frame []byte, kernels int) (h hello, ok bool) {
	if len(frame) != 6 {
		return h, false
	}
	h = hello{role(frame[0]), replica.Lane(frame[1]), int(binary.LittleEndian.Uint32(frame[2:]))}
	return h, h.role > roleUnknown && h.role < roleExchange && h.lane < replica.Lanes && h.id < kernels
}

// socketDir is the open folder of a chip's sockets. They are named through its descriptor, because
// the address of a socket may have only 108 bytes.
type socketDir struct{ *os.File }

func (c Chip) openSockets() (socketDir, error) {
	// A folder that was lost may have been made again by somebody else.
	if err := hostfile.CheckPrivate(c.socketsPath()); err != nil {
		return socketDir{}, err
	}
	f, err := os.Open(c.socketsPath())
	return socketDir{f}, err
}

// CheckSockets fails if another user could be at the other end of one of this host's sockets.
func (c Chip) CheckSockets() error { return hostfile.CheckContents(c.socketsPath()) }

// socketMode lets only the chip's user connect, whatever the umask.
const socketMode = 0o600

func (c Chip) socketsPath() string { return filepath.Join(c.State, "sockets") }

func (d socketDir) address(id int) string {
	name := strconv.Itoa(id)
	switch id {
	case theExchange:
		name = "exchange"
	case theArbiter:
		name = "arbiter"
	}
	return "/proc/self/fd/" + strconv.Itoa(int(d.Fd())) + "/" + name
}

// listenAs is for those that are no instance.
func (c Chip) listenAs(id int) (net.Listener, error) {
	_ = os.Mkdir(c.socketsPath(), 0o700) // if it is not there after that, opening it says why
	dir, err := c.openSockets()
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	_ = os.Remove(dir.address(id)) // an earlier process's
	private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.Fchmod(int(fd), socketMode) }) // it cannot fail on a new socket
	}}
	listener, err := private.Listen(context.Background(), "unix", dir.address(id))
	if err == nil {
		listener.(*net.UnixListener).SetUnlinkOnClose(false) // its name lasts only as long as dir
	}
	return listener, err
}

// dial connects to an instance from outside the chip.
func (c Chip) dial(ctx context.Context, id int, r role) (net.Conn, error) {
	conn, err := c.connect(ctx, id, r)
	if err != nil {
		return nil, fmt.Errorf("instance %d does not listen: %w", id, err)
	}
	if _, err := conn.Write(appendFrame(nil, hello{role: r}.encode())); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c Chip) connect(ctx context.Context, id int, r role) (net.Conn, error) {
	if !c.IsLocal(id) {
		if r == roleClient {
			return c.callAsClient(ctx, id)
		}
		return c.callHost(ctx, c.HostOf(id), request{Instance: id})
	}
	dir, err := c.openSockets()
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", dir.address(id))
	if op := new(net.OpError); errors.As(err, &op) {
		err = op.Err // its address means nothing to a reader
	}
	return conn, err
}

// ask makes a connection for one answer, after sending any frames.
func (c Chip) ask(ctx context.Context, id int, r role, frames ...[]byte) ([]byte, error) {
	conn, err := c.dial(ctx, id, r)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for _, frame := range frames {
		_, _ = conn.Write(appendFrame(nil, frame)) // an error shows again in reading
	}
	frame, err := readFrame(conn)
	if err != nil {
		return nil, fmt.Errorf("instance %d does not answer: %w", id, errors.Join(ctx.Err(), err))
	}
	return frame, nil
}
