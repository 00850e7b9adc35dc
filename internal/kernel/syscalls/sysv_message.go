package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/sysctl"
)

func init() {
	declare(Syscall{Name: "msgsnd", Run: sysMsgsnd}, Syscall{Name: "msgrcv", Run: sysMsgrcv})
}

// messageTypeSize is that of the long which comes before a message's text.
const messageTypeSize = 8

func queueCall(c *Call, flags uint64) sysv.QueueCall {
	return sysv.QueueCall{ID: c.ipcID(), Flags: uint32(flags), PID: c.Thread.Process.PID, By: c.Thread.Credentials}
}

func sysMsgsnd(c *Call) (uint64, error) {
	send := &sysv.Send{QueueCall: queueCall(c, c.Args[3])}
	if m := &send.Message; !c.Ask.Begun() {
		values, err := c.settings()
		if err == nil {
			err = c.Load(c.Args[1], &m.Type)
		}
		if err != nil {
			return 0, err
		}
		if c.Args[2] > values.Numbers[sysctl.MsgMax] || send.ID < 0 || m.Type < 1 {
			return 0, abi.EINVAL
		}
		if err := c.keep(int(c.Args[2])); err != nil {
			return 0, err
		}
		m.Text = make([]byte, c.Args[2])
		if err := c.Mem.Read(c.Args[1]+messageTypeSize, m.Text); err != nil {
			return 0, err
		}
	}
	_, err := askIPC[any](c, send)
	return 0, err
}

func sysMsgrcv(c *Call) (uint64, error) {
	r := &sysv.Receive{QueueCall: queueCall(c, c.Args[4]), Size: c.Args[2], Type: int64(c.Args[3])}
	if int64(r.Size) < 0 || r.Flags&abi.MSG_COPY != 0 && r.Flags&(abi.MSG_EXCEPT|abi.IPC_NOWAIT) != abi.IPC_NOWAIT {
		return 0, abi.EINVAL
	}
	m, err := askIPC[sysv.Message](c, r)
	if err != nil {
		return 0, err
	}
	// A bad address loses the message, as it does on Linux.
	c.Mem.Write(c.Args[1], append(binary.LittleEndian.AppendUint64(nil, uint64(m.Type)), m.Text...))
	return uint64(len(m.Text)), nil
}
