package cred

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
)

// All state has the chip's own ids. A system call turns them into those of the caller's user namespace, and back.

// An IDKind is that of users, or of groups.
type IDKind uint8

// The two.
const (
	UserIDs IDKind = iota
	GroupIDs
)

// OverflowID is shown for an id that a namespace does not know.
const OverflowID = 65534

// An IDMap is a uid_map or a gid_map.
type IDMap []Extent

// An Extent is a range of ids inside a namespace, and on the chip.
type Extent struct{ Inside, Chip, Count uint32 }

// chipRange returns the chip's id for the first of a range, or NoID unless one extent has them all.
func (u *UserNamespace) chipRange(kind IDKind, first, count uint32) uint32 {
	if u == nil {
		return first
	}
	for _, e := range u.Maps[kind] {
		if offset := first - e.Inside; offset < e.Count && count <= e.Count-offset {
			return e.Chip + offset
		}
	}
	return NoID
}

// inside returns the namespace's id for one of the chip's, or NoID.
func (u *UserNamespace) inside(kind IDKind, id uint32) uint32 {
	if u == nil {
		return id
	}
	for _, e := range u.Maps[kind] {
		if offset := id - e.Chip; offset < e.Count {
			return e.Inside + offset
		}
	}
	return NoID
}

// Take turns an argument of a call into the chip's id. NoID stays so, and any other that is not mapped is EINVAL.
func (u *UserNamespace) Take(kind IDKind, id uint32) (uint32, error) {
	taken := u.chipRange(kind, id, 1)
	if taken == NoID && id != NoID {
		return taken, abi.EINVAL
	}
	return taken, nil
}

// TakeOwner is Take for both.
func (u *UserNamespace) TakeOwner(o Owner) (_ Owner, err error) {
	if o.UID, err = u.Take(UserIDs, o.UID); err == nil {
		o.GID, err = u.Take(GroupIDs, o.GID)
	}
	return o, err
}

// Show turns one of the chip's ids into a result.
func (u *UserNamespace) Show(kind IDKind, id uint32) uint32 {
	if u == nil || id == NoID {
		return id
	}
	return Choose(u.inside(kind, id), OverflowID)
}

// ShowOwner is Show for both.
func (u *UserNamespace) ShowOwner(o Owner) Owner {
	return Owner{u.Show(UserIDs, o.UID), u.Show(GroupIDs, o.GID)}
}

// ShowIDs is Show for the four of a thread.
func (u *UserNamespace) ShowIDs(kind IDKind, ids IDs) IDs {
	return IDs{u.Show(kind, ids.Real), u.Show(kind, ids.Effective), u.Show(kind, ids.Saved), u.Show(kind, ids.FS)}
}

// ShowGroups is Show for its supplementary groups.
func (u *UserNamespace) ShowGroups(groups []uint32) (shown []uint32) {
	for _, id := range groups {
		shown = append(shown, u.Show(GroupIDs, id))
	}
	return shown
}

// ShowStat is Show for a file's owner.
func (u *UserNamespace) ShowStat(st *abi.Stat) {
	if u != nil {
		st.UID, st.GID = u.Show(UserIDs, st.UID), u.Show(GroupIDs, st.GID)
	}
}

// ShowSignal is Show for a signal's sender, if it names one.
func (u *UserNamespace) ShowSignal(info abi.SigInfo) abi.SigInfo {
	if u != nil && info.HasPID {
		info.UID = int32(u.Show(UserIDs, uint32(info.UID)))
	}
	return info
}

// Knows reports whether both ids are mapped.
func (u *UserNamespace) Knows(o Owner) bool {
	return u == nil || u.inside(UserIDs, o.UID) != NoID && u.inside(GroupIDs, o.GID) != NoID
}

// root is the chip's id for the namespace's user 0, or NoID.
func (u *UserNamespace) root() uint32 { return u.chipRange(UserIDs, 0, 1) }

// MapText is what a reader finds in uid_map or gid_map.
func (u *UserNamespace) MapText(kind IDKind, reader *UserNamespace) string {
	const line = "%10d %10d %10d\n"
	if u == nil {
		return fmt.Sprintf(line, 0, reader.inside(kind, 0), uint32(NoID))
	} else if reader.Is(u) {
		reader = u.Parent
	}
	var b strings.Builder
	for _, e := range u.Maps[kind] {
		fmt.Fprintf(&b, line, e.Inside, reader.inside(kind, e.Chip), e.Count)
	}
	return b.String()
}

// WithMap returns the namespace once a thread has written one of those files.
func (u UserNamespace) WithMap(kind IDKind, text string, by *Credentials) (*UserNamespace, error) {
	if own := by.Users(); !own.Is(&u) && !own.Is(u.Parent) || u.Maps[kind] != nil || !by.CapableIn(&u, abi.CAP_SYS_ADMIN) {
		return nil, abi.EPERM
	}
	extents, err := parseMap(text)
	if err != nil {
		return nil, err
	}
	if kind == UserIDs && slices.ContainsFunc(extents, func(e Extent) bool { return e.Chip == 0 }) && !u.mayMapRoot(by) {
		return nil, abi.EPERM
	}
	for i, e := range extents {
		if extents[i].Chip = u.Parent.chipRange(kind, e.Chip, e.Count); extents[i].Chip == NoID {
			return nil, abi.EPERM
		}
	}
	if !u.mapsOnlyItself(kind, extents, by) && !by.CapableIn(u.Parent, [...]int{abi.CAP_SETUID, abi.CAP_SETGID}[kind]) {
		return nil, abi.EPERM
	}
	u.Maps[kind] = extents
	return &u, nil
}

func (u *UserNamespace) mayMapRoot(by *Credentials) bool {
	if by.Users().Is(u) {
		return u.MayMapRoot
	}
	return by.CapableIn(u.Parent, abi.CAP_SETFCAP)
}

// mapsOnlyItself reports whether a map is the one that the creator may write without privilege.
func (u *UserNamespace) mapsOnlyItself(kind IDKind, extents IDMap, by *Credentials) bool {
	own := by.Acting()
	return len(extents) == 1 && extents[0].Count == 1 && own.UID == u.Creator.UID &&
		extents[0].Chip == [...]uint32{own.UID, own.GID}[kind] && (kind == UserIDs || u.GroupsDenied)
}

// parseMap leaves the parent's ids where the chip's belong.
func parseMap(text string) (extents IDMap, _ error) {
	const mostExtents, longest = 340, 4095
	if text == "" || len(text) > longest {
		return nil, abi.EINVAL
	}
	for line := range strings.Lines(text) {
		var numbers []uint32
		for field := range strings.FieldsSeq(line) {
			number, err := strconv.ParseUint(field, 10, 32)
			if err != nil {
				return nil, abi.EINVAL
			}
			numbers = append(numbers, uint32(number))
		}
		if len(numbers) != 3 || len(extents) == mostExtents {
			return nil, abi.EINVAL
		}
		e := Extent{numbers[0], numbers[1], numbers[2]}
		if e.Inside+e.Count <= e.Inside || e.Chip+e.Count <= e.Chip || slices.ContainsFunc(extents, e.overlaps) {
			return nil, abi.EINVAL
		}
		extents = append(extents, e)
	}
	return extents, nil
}

func (e Extent) overlaps(o Extent) bool {
	return e.Inside < o.Inside+o.Count && o.Inside < e.Inside+e.Count || e.Chip < o.Chip+o.Count && o.Chip < e.Chip+e.Count
}

// WithGroupsDenied returns the namespace once a thread has written "deny", or "allow", to the file setgroups.
func (u UserNamespace) WithGroupsDenied(deny bool, by *Credentials) (*UserNamespace, error) {
	if !by.CapableIn(&u, abi.CAP_SYS_ADMIN) {
		return nil, abi.EACCES
	} else if deny && u.Maps[GroupIDs] != nil || !deny && u.GroupsDenied {
		return nil, abi.EPERM
	}
	u.GroupsDenied = deny
	return &u, nil
}
