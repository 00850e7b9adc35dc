package job

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

// This file says what a user may ask of a kernel. Whatever it does not name is for the administrator alone.

var errNotAdministrator = errors.New("only the chip's administrator can do that")

// unwrap returns what a user has sent, in the form in which it is to be acted on, or refuses it and returns nil.
func (s *state) unwrap(n *node.Node, from machine.Peer, envelope message.FromUser) any {
	u := usersPart.Of(n)
	if !slices.Contains(u.List, envelope.User) {
		refuseKey(n, from, envelope.User)
		return nil
	}
	u.attached[from] = envelope.User
	m, err := codec.Decode(envelope.Message)
	if err == nil && s.clients[from] == nil && s.followers[from] == nil { // or else it can concern only a job that was permitted
		m, err = s.permit(n, from, envelope.User.Name, m)
	}
	if err != nil {
		refuse(n, from, "%v", err)
		return nil
	}
	return m
}

func (s *state) permit(n *node.Node, from machine.Peer, user string, m any) (any, error) {
	switch m := m.(type) {
	case message.Start:
		m.Owner = user
		for i, mount := range m.Mounts {
			if mount.Live != (foldermsg.Folder{}) {
				m.Mounts[i].Offered, m.Mounts[i].Live.Account = mount.Live.Account, ownAccount(n, user, mount.Live.Account)
			}
		}
		return m, s.checkOwner(n, user, m.In)
	case foldermsg.Serve:
		m.Folder.Account = ownAccount(n, user, m.Folder.Account)
		return m, nil
	case foldermsg.ChooseAccount:
		for i, account := range m.Among {
			m.Among[i] = ownAccount(n, user, account)
		}
		return m, nil
	case message.Attach:
		return m, s.checkOwner(n, user, m.Job)
	case message.Kill:
		return m, s.checkOwner(n, user, m.Job)
	case message.ReadLog:
		return m, s.checkOwner(n, user, m.Job)
	case message.ReadRecords:
		return m, s.checkOwner(n, user, m.Job)
	case message.ReadView:
		return m, s.checkOwner(n, user, m.Job)
	case message.GetProgress:
		return m, s.checkOwner(n, user, m.Key.Job)
	case message.Progress, netmsg.Probe, netmsg.CutShort, foldermsg.AskIfKept:
		return m, nil
	case netmsg.Offer:
		return m, s.checkOwner(n, user, message.JobID(m.Job))
	case message.HoldKey, message.FindJob, message.List, message.ListJobs, message.ListVolumes, message.ListUsers, event.Receipt, netmsg.Packet,
		debug.Request: // see debugging
		return m, nil
	case message.Data, message.End, message.Credit, message.Size, message.Signal, message.Stop: // of a client that has lost its job, and may ask again
		return nil, nil
	case foldermsg.GetBacklog, foldermsg.ListBacklogs, foldermsg.GetPart: // which name any folder
		return nil, errNotAdministrator
	}
	if fs.IsFolderServer(n, from, nil) {
		return m, nil
	}
	return nil, errNotAdministrator
}

// checkOwner passes a job that does not exist.
func (s *state) checkOwner(n *node.Node, user string, id message.JobID) error {
	owner := user
	if j := s.find(id); j != nil {
		owner = j.start.Owner
	} else if j := importsPart.Of(n).find(id); j != nil {
		owner = j.listing.Owner
	}
	if owner != user {
		return fmt.Errorf("job %d is not %s's, so %w", id, user, errNotAdministrator)
	}
	return nil
}

// ownAccount is what a folder's account means when a user names it. It has the same gateway, and is nobody else's. So no user can
// mount another's folder, or serve it.
func ownAccount(n *node.Node, user string, named foldermsg.Account) foldermsg.Account {
	sum, kernels := image.Sum(fmt.Append(nil, user, " ", uint64(named))), foldermsg.Account(n.Kernels())
	return foldermsg.Account(binary.LittleEndian.Uint64(sum[:])>>1)/kernels*kernels + named%kernels
}

// isTree is for a hash that can be read. A user can put any file in the store.
func isTree(n *node.Node, index image.Hash) bool {
	return index == image.Hash{} || image.CheckIndex(n.Disk.Content(index)) == nil
}
