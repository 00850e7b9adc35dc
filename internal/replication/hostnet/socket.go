package hostnet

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
	FrameHeader = 4
	MaxFrame    = machine.MaxPayload + 16<<20
)

func AppendFrame(buf, frame []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buf, uint32(len(frame))), frame...)
}

func ReadFrame(r io.Reader) ([]byte, error) {
	var header [FrameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > MaxFrame {
		return nil, errors.New("the other end is not a Rookery instance")
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return frame, err
}

// Role is what the caller wants of a connection.
type Role uint8

const (
	RoleUnknown Role = iota
	RoleInstance
	RoleClient
	RoleStatus   // it is sent one frame
	RoleInspect  // it is sent the same, once the files have been read back
	RoleFaults   // the faults have changed; it is sent one frame when they are in force
	RolePutBack  // it sends a file's hash, and is sent one frame once Config.PutBack has returned
	RoleProfile  // it sends one frame, and is sent one
	RoleCensus   // it is handed to Config.Census
	RoleVerify   // it is sent the status at once, and all files are read back
	RoleSpares   // it is sent one frame once Config.KeepSpares has returned, with the text of any error
	RoleTether   // it sends one frame: see tether.go
	RoleExchange // only ever the caller's own note of whom it has called
)

type Hello struct {
	Role Role
	Lane replica.Lane // RoleInstance
	ID   int          // RoleInstance
}

func (h Hello) Encode() []byte {
	return binary.LittleEndian.AppendUint32([]byte{byte(h.Role), byte(h.Lane)}, uint32(h.ID))
}

func DecodeHello(frame []byte, kernels int) (h Hello, ok bool) {
	if len(frame) != 6 {
		return h, false
	}
	h = Hello{Role(frame[0]), replica.Lane(frame[1]), int(binary.LittleEndian.Uint32(frame[2:]))}
	return h, h.Role > RoleUnknown && h.Role < RoleExchange && h.Lane < replica.Lanes && h.ID < kernels
}

// SocketDir is the open folder of a chip's sockets. They are named through its descriptor, because
// the address of a socket may have only 108 bytes.
type SocketDir struct{ *os.File }

func (c Chip) OpenSockets() (SocketDir, error) {
	// A folder that was lost may have been made again by somebody else.
	if err := hostfile.CheckPrivate(c.SocketsPath()); err != nil {
		return SocketDir{}, err
	}
	f, err := os.Open(c.SocketsPath())
	return SocketDir{f}, err
}

// CheckSockets fails if another user could be at the other end of one of this host's sockets.
func (c Chip) CheckSockets() error { return hostfile.CheckContents(c.SocketsPath()) }

// SocketMode lets only the chip's user connect, whatever the umask.
const SocketMode = 0o600

func (c Chip) SocketsPath() string { return filepath.Join(c.State, "sockets") }

func (d SocketDir) Address(id int) string {
	name := strconv.Itoa(id)
	switch id {
	case TheExchange:
		name = "exchange"
	case TheArbiter:
		name = "arbiter"
	}
	return "/proc/self/fd/" + strconv.Itoa(int(d.Fd())) + "/" + name
}

// ListenAs is for those that are no instance.
func (c Chip) ListenAs(id int) (net.Listener, error) {
	_ = os.Mkdir(c.SocketsPath(), 0o700) // if it is not there after that, opening it says why
	dir, err := c.OpenSockets()
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	_ = os.Remove(dir.Address(id)) // an earlier process's
	private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.Fchmod(int(fd), SocketMode) }) // it cannot fail on a new socket
	}}
	listener, err := private.Listen(context.Background(), "unix", dir.Address(id))
	if err == nil {
		listener.(*net.UnixListener).SetUnlinkOnClose(false) // its name lasts only as long as dir
	}
	return listener, err
}

// Dial connects to an instance from outside the chip.
func (c Chip) Dial(ctx context.Context, id int, r Role) (net.Conn, error) {
	conn, err := c.Connect(ctx, id, r)
	if err != nil {
		return nil, fmt.Errorf("instance %d does not listen: %w", id, err)
	}
	if _, err := conn.Write(AppendFrame(nil, Hello{Role: r}.Encode())); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c Chip) Connect(ctx context.Context, id int, r Role) (net.Conn, error) {
	if !c.IsLocal(id) {
		if r == RoleClient {
			return c.callAsClient(ctx, id)
		}
		return c.callHost(ctx, c.HostOf(id), request{Instance: id})
	}
	dir, err := c.OpenSockets()
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", dir.Address(id))
	if op := new(net.OpError); errors.As(err, &op) {
		err = op.Err // its address means nothing to a reader
	}
	return conn, err
}

// Ask makes a connection for one answer, after sending any frames.
func (c Chip) Ask(ctx context.Context, id int, r Role, frames ...[]byte) ([]byte, error) {
	conn, err := c.Dial(ctx, id, r)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for _, frame := range frames {
		_, _ = conn.Write(AppendFrame(nil, frame)) // an error shows again in reading
	}
	frame, err := ReadFrame(conn)
	if err != nil {
		return nil, fmt.Errorf("instance %d does not answer: %w", id, errors.Join(ctx.Err(), err))
	}
	return frame, nil
}

// FrameSize is the size of the frame that data starts, or of a header if that is not known yet.
func FrameSize(data []byte) int {
	if len(data) < FrameHeader {
		return FrameHeader
	}
	return FrameHeader + int(binary.LittleEndian.Uint32(data))
}

// TheExchange stands in for an instance, as the other end of a connection.
const TheExchange = -1

// TheArbiter stands in for an instance, as the other end of a connection.
const TheArbiter = -2
