package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(measure{}, usage{}) }

// usage is what the writable volumes take of one kernel. They all share its memory, with each other and with processes.
type usage struct {
	Used, Spare        uint64 // bytes
	Stored, Room       uint64 // bytes in chunks, and how many more the disk can take
	Inodes, MostInodes uint64
	DiskIsFull         bool
}

type measure struct{}

func (measure) Serve(t *node.Task) (any, error) {
	n, m := t.Node, vm.Of(t.Node)
	return usage{m.FileBytes(), m.Unused(), m.StoredBytes(), m.Room(), uint64(part.Of(n).inodes.Len()), uint64(capacity(n)), m.DiskIsFull()}, nil
}

// addUsage fills in the counts of a writable volume. Any kernel may hold its files, so all are asked.
func addUsage(t *node.Task, round *node.Round, isStorable bool, st *abi.Statfs) error {
	replies, err := node.Canvass(t, round, measure{}, node.BriefPatience)
	if err != nil {
		return err
	}
	var used, stored, room uint64
	diskIsFull := false
	for i, answer := range replies.Answers {
		u, _ := answer.(usage) // a kernel that is silent has nothing available
		st.Blocks += t.Node.ShareOf(node.ID(i)) / abi.BlockSize
		used += (u.Used + abi.BlockSize - 1) / abi.BlockSize
		st.Available += u.Spare / abi.BlockSize
		if isStorable && u.Stored > 0 {
			stored, room = stored+u.Stored/abi.BlockSize, max(room, u.Room/abi.BlockSize)
		}
		diskIsFull = diskIsFull || u.DiskIsFull
		st.Files += u.MostInodes
		st.FreeFiles += u.MostInodes - min(u.Inodes, u.MostInodes)
	}
	st.Free = st.Blocks - min(used, st.Blocks)
	st.Available = min(st.Available, st.Free)
	st.Blocks, st.Free, st.Available = st.Blocks+stored+room, st.Free+room, st.Available+room
	if diskIsFull {
		st.Available = 0
	}
	return nil
}

// inodeOverhead is about what a file with one name takes of the host's memory, beside its pages.
// nameOverhead is that of any further name, and shardOverhead what a directory takes besides.
const inodeOverhead, nameOverhead, shardOverhead = 2 << 10, 1 << 9, 3 << 10

// overheadOf is that of a new file with a mode.
func overheadOf(mode uint32) uint64 {
	return uint64(inodeOverhead + shardOverhead*count(mode&abi.S_IFMT == abi.S_IFDIR))
}

// furtherNames counts those that no inode here pays for: links, and the names of other kernels' files.
func (s *state) furtherNames() int { return max(0, s.names-(s.inodes.Len()-s.cached)) }

// Overhead is about what the files that are homed here take, beside their pages, and the chip's watches, and the changes that are kept for hosts.
func Overhead(n *node.Node) uint64 {
	s := part.Of(n)
	return uint64(s.inodes.Len()*inodeOverhead + s.shards.Len()*shardOverhead + s.furtherNames()*nameOverhead + watchPart.Of(n).kept*watchCost + journalBytes(n) + cacheOverhead(n) + nameHistoryPart.Of(n).trailBytes)
}
