package job

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*namelessFile)(nil)) }

// A namelessFile is an inherited regular file that no folder has.
//
// Invariant: the chip holds none of its bytes. Each call is made on the host, by position unless it is at the root description's offset.
type namelessFile struct {
	stream
	host hostDescription
}

func openNamelessFile(n *node.Node, j *job, d message.Descriptor) caps.Ticket {
	host := newHostDescription(j, d.Number)
	f := &namelessFile{stream: stream{stat: j.streams.stderr.stat, hostFlags: host.hostFlags}, host: host}
	f.stat.Mode, f.stat.Dev, f.stat.Ino = abi.S_IFREG|d.Nameless.Permissions&0o777, fs.HostDevice(d.Nameless.Device), d.Nameless.Inode
	f.stat.Nlink = 0
	ticket := caps.NewRoot(n, f, d.Flags&(abi.O_ACCMODE|abi.O_APPEND)|abi.O_LARGEFILE, d.Nameless.Path)
	root, _ := caps.Find(n, ticket.Cap)
	root.Offset = max(0, d.Offset)
	return ticket
}

// positionOf is the At of a message.DescriptorCall.
func positionOf(c *caps.Call) *int64 {
	if c.AtRootOffset {
		return nil
	}
	return new(c.Offset)
}

func (f *namelessFile) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	return f.host.readAt(t, c, size, positionOf(c))
}

func (f *namelessFile) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	return f.host.writeAt(t, c, data, positionOf(c))
}

// SeekOnHost implements caps.HostShared.
func (f *namelessFile) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	return f.host.SeekOnHost(t, c, offset, whence)
}

// Distant implements caps.Distant.
func (f *namelessFile) Distant() {}

// Size implements caps.Sized.
func (f *namelessFile) Size(t *node.Task, c *caps.Call) (int64, error) {
	stat, err := f.Stat(t, c)
	return stat.Size, err
}

func (f *namelessFile) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) {
	stat := f.stat
	r, err := f.host.call(t, c, message.DescriptorCall{Kind: message.SeekCall, Whence: abi.SEEK_CUR})
	if err == nil {
		stat.Size, stat.Mtime = max(0, r.Size), r.Mtime
	}
	return stat, err
}

// Sync implements fs.Syncer.
func (f *namelessFile) Sync(t *node.Task, c *caps.Call) error { return f.host.Sync(t, c) }

// EditSpace implements fs.Resizable.
func (f *namelessFile) EditSpace(t *node.Task, c *caps.Call, e fs.Edit) error {
	resize, is := e.(fs.Resize)
	if !is {
		return abi.EOPNOTSUPP
	}
	_, err := f.host.call(t, c, message.DescriptorCall{Kind: message.TruncateCall, Size: resize.Size})
	return err
}

// EditInode implements fs.Resizable. No change of a mode or a time would reach the host.
func (f *namelessFile) EditInode(*node.Task, fs.Edit) error { return abi.EPERM }

func (f *namelessFile) Close(t *node.Task, c *caps.Call) error { return f.host.Close(t, c) }
