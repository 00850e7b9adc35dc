package instance

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/wait"
)

// A line may close with the host or the network that carries it, so its client gets a last call. A tether is a socket straight to an
// instance of the client's own machine, and carries nothing but the attachment's name.
//
// Invariant: the client closes a tether only by dying, by closing its attachment, or after the instance has. So an instance that reads
// the end of one may end the attachment at once.

const (
	// tethers is how many an attachment has, so that one instance may be paused.
	tethers     = 2
	retetherGap = 200 * time.Millisecond
	tetherSize  = 12
)

// Tether has the attachment end as soon as this process does. It does nothing on a machine that runs no instance.
func (a *Attachment) Tether() {
	a.mu.Lock()
	chip, seats := a.chip, a.client.Seats()
	token, kernel := a.client.Name()
	a.mu.Unlock()
	name := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, token), uint32(kernel))
	var local []int
	for i := 0; len(local) < tethers && i < len(seats)+chip.Size(); i++ {
		id := i - len(seats)
		if id < 0 {
			id = seats[i]
		}
		if chip.IsLocal(id) && !slices.Contains(local, id) {
			local = append(local, id)
			go a.keepTether(chip, id, name)
		}
	}
}

func (a *Attachment) keepTether(chip hostnet.Chip, id int, name []byte) {
	for more := true; more; more = wait.Sleep(a.life, retetherGap) {
		conn, err := chip.Dial(a.life, id, hostnet.RoleTether)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(a.life, func() { conn.Close() })
		_, _ = conn.Write(hostnet.AppendFrame(nil, name)) // an error shows again in reading
		_, _ = io.Copy(io.Discard, conn)                  // until the instance has gone
		stop()
		conn.Close()
	}
}

// nameTether takes a tether's one frame.
func (n *network) nameTether(c *conn, frame []byte) {
	if len(frame) != tetherSize || int(binary.LittleEndian.Uint32(frame[8:])) >= n.cfg.Chip.Kernels {
		n.drop(c)
		return
	}
	c.token, c.kernel = binary.LittleEndian.Uint64(frame), int(binary.LittleEndian.Uint32(frame[8:]))
}

// hungUp follows the end of what a peer sends.
func (n *network) hungUp(c *conn) {
	if c.Role == hostnet.RoleTether && c.token != 0 {
		n.lost = append(n.lost, c)
	}
}
