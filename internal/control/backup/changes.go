package backup

import (
	"context"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// This file converts between the changes of a live folder as kernels have them, and their lasting form.

// liveOps is indexed by the archive's.
var liveOps = []foldermsg.Op{
	archive.Change_SKIP: foldermsg.Skip, archive.Change_CREATE: foldermsg.Create, archive.Change_LINK: foldermsg.Link,
	archive.Change_REMOVE: foldermsg.Remove, archive.Change_RENAME: foldermsg.Rename, archive.Change_EXCHANGE: foldermsg.Exchange,
	archive.Change_WRITE: foldermsg.Write, archive.Change_APPEND: foldermsg.Append, archive.Change_TRUNCATE: foldermsg.Truncate,
	archive.Change_PUNCH: foldermsg.Punch, archive.Change_SET_ATTRIBUTES: foldermsg.SetAttributes,
}

// ReadBacklog implements Source.
func (s *thisRelease) ReadBacklog(ctx context.Context, m message.Mount, sink archive.Sink) error {
	listed, isBehind := s.behind[m.Live]
	if !isBehind {
		return nil
	}
	l, err := dial(ctx, s.chip, m.Live.Account.Gateway(s.chip.Kernels()))
	if err != nil {
		return err
	}
	defer l.Close()
	l.send(ctx, foldermsg.GetBacklog{Folder: m.Live})
	written := inPlace{map[foldermsg.Handle]bool{}}
	for first := true; ; first = false {
		part, err := expect[foldermsg.Backlog](ctx, l)
		if err != nil || part.Synced >= listed.Last {
			return err
		} else if !s.final {
			return unsyncedError(listed.Path)
		}
		if first && len(part.Changes) > 0 {
			err = sink.Put(&archive.Folder{GuestPath: []byte(m.Guest), HostPath: []byte(m.Dir), Journal: &archive.Journal{
				Id: part.Journal, Term: part.Term, Done: part.Synced, MaybeDone: part.Sent, Top: archivedID(m.Live.Top),
			}})
		}
		for i := 0; i < len(part.Changes) && err == nil; i++ {
			written.note(part.Changes[i])
			err = sink.Put(archivedChange(part.Changes[i]))
		}
		if err != nil {
			return err
		} else if !part.More {
			return written.read(ctx, l, m.Live, sink)
		}
	}
}

func archivedChange(c foldermsg.Change) *archive.Change {
	return &archive.Change{
		Op: archive.Change_Op(slices.Index(liveOps, c.Op)), File: archivedTarget(c.File), To: archivedTarget(c.To),
		Offset: c.Offset, Size: c.Size, Data: c.Data, Mode: c.Mode, Atime: c.Atime, Mtime: c.Mtime,
		LinkTarget: []byte(c.LinkTarget), Xattrs: archivedXattrs(c.Xattrs),
		SetsMode: c.Sets&foldermsg.SetsMode != 0, SetsAtime: c.Sets&foldermsg.SetsAtime != 0,
		SetsMtime: c.Sets&foldermsg.SetsMtime != 0, SetsXattrs: c.Sets&foldermsg.SetsXattrs != 0,
	}
}

func liveChange(c *archive.Change) foldermsg.Change {
	live := foldermsg.Change{
		Op: liveOps[c.Op], File: liveTarget(c.File), To: liveTarget(c.To),
		Offset: c.Offset, Size: c.Size, Data: c.Data, Mode: c.Mode, Atime: c.Atime, Mtime: c.Mtime,
		LinkTarget: string(c.LinkTarget), Xattrs: xattrsOf(c.Xattrs),
	}
	for attribute, isSet := range map[foldermsg.Attributes]bool{
		foldermsg.SetsMode: c.SetsMode, foldermsg.SetsAtime: c.SetsAtime, foldermsg.SetsMtime: c.SetsMtime, foldermsg.SetsXattrs: c.SetsXattrs,
	} {
		if isSet {
			live.Sets |= attribute
		}
	}
	return live
}

func archivedTarget(t foldermsg.Target) *archive.Target {
	v := t.Seen.Version
	seen := &archive.Version{Id: archivedID(t.Seen.ID), Size: v.Size, Mtime: v.Mtime, Ctime: v.Ctime}
	if t.Content != (image.Hash{}) {
		seen.Sha256 = t.Content[:]
	}
	if t.Pack != (foldermsg.Pack{}) {
		seen.Pack, seen.PackPage = t.Pack.Name[:], t.Pack.Page
	}
	return &archive.Target{Path: []byte(t.Path), Handle: uint64(t.Handle), Seen: seen, Follows: t.Follows, Held: t.Held}
}

func liveTarget(t *archive.Target) foldermsg.Target {
	seen := t.GetSeen()
	live := foldermsg.Target{Path: string(t.GetPath()), Handle: foldermsg.Handle(t.GetHandle()), Follows: t.GetFollows(), Held: t.GetHeld()}
	live.Seen.ID = liveID(seen.GetId())
	live.Seen.Version = foldermsg.Version{Size: seen.GetSize(), Mtime: seen.GetMtime(), Ctime: seen.GetCtime()}
	copy(live.Content[:], seen.GetSha256())
	if copy(live.Pack.Name[:], seen.GetPack()) > 0 {
		live.Pack.Page, live.Pack.Size = seen.GetPackPage(), uint32(seen.GetSize())
	}
	return live
}

func archivedID(id foldermsg.FileID) *archive.FileId {
	return &archive.FileId{Device: id.Device, Inode: id.Inode, Birth: id.Birth}
}

func liveID(id *archive.FileId) foldermsg.FileID {
	return foldermsg.FileID{Device: id.GetDevice(), Inode: id.GetInode(), Birth: id.GetBirth()}
}

func archivedXattrs(xattrs image.Xattrs) (list []*archive.Xattr) {
	for name, value := range xattrs.All() {
		list = append(list, &archive.Xattr{Name: []byte(name), Value: []byte(value)})
	}
	return list
}
