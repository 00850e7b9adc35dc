package chipfiles

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// A file lives on the kernel that made it. The writer moves on to the next kernel after bytesPerKernel, so that all hosts share the files.
// A name in a directory of another kernel takes a round trip. So among small files it waits for the next directory, up to mostPerKernel.
const (
	bytesPerKernel = 16 << 20
	mostPerKernel  = 16 * bytesPerKernel
	bytesPerName   = 1 << 10
	// memoryPerFile is how much of its core's memory a kernel needs to be sure to take one more file, or name.
	memoryPerFile = 2 << 10
	// Extended attributes may have a quarter of that memory, and each takes some more than its name and value.
	memoryPerAttributeByte, attributeOverhead = 4, 64
)

// A Spread chooses the kernels on which a Writer makes its files.
//
// Invariant: no kernel gets more than three quarters of the files that it is sure to take, while another has less than that.
type Spread struct {
	// room is how many files each is sure to take, and made how many it has been given. One with attributes counts as several.
	room, made []int
	// enough is the room of those that take turns. A directory's names all stay where it was made, and one may have all the files.
	enough int

	kernel               int
	bytesHere, namesHere int
	hasJustFilled        bool // the last entry has made it crowded
}

// NewSpread is for so many files at most, on kernels whose cores have some memory.
func NewSpread(memory []uint64, files int) *Spread {
	s := &Spread{made: make([]int, len(memory))}
	for _, bytes := range memory {
		s.room = append(s.room, int(bytes/memoryPerFile))
	}
	s.enough = min(slices.Max(s.room), 2*min(files, slices.Max(s.room)))
	if slices.Min(s.room) < s.enough { // the proxy may have begun on one that has not
		s.kernel, s.bytesHere = len(memory)-1, mostPerKernel
	}
	return s
}

// place returns the kernel for an entry, and whether the writer must move there.
func (s *Spread) place(next *archive.Entry) (kernel int, moves bool) {
	const stint = 256 // the names between two looks at a kernel that is crowded
	s.bytesHere, s.namesHere = s.bytesHere+bytesPerName, s.namesHere+1
	due := bytesPerKernel
	if next.Type() != abi.S_IFDIR && s.bytesHere < s.namesHere*smallFile {
		due = mostPerKernel
	}
	if moves = s.bytesHere >= due || s.isCrowded(s.kernel) && (s.namesHere >= stint || s.hasJustFilled); moves {
		s.bytesHere, s.namesHere, s.kernel = 0, 0, s.nextKernel()
	}
	wasCrowded := s.isCrowded(s.kernel)
	s.made[s.kernel] += weightOf(next)
	s.hasJustFilled = !wasCrowded && s.isCrowded(s.kernel)
	return s.kernel, moves
}

// weightOf is for how many files an entry counts. Files and attributes have a budget each, and it goes by the one that it takes more of.
func weightOf(e *archive.Entry) int {
	bytes := 0
	for _, x := range e.Xattrs {
		bytes += len(x.Name) + len(x.Value) + attributeOverhead
	}
	return max(1, (bytes*memoryPerAttributeByte+memoryPerFile-1)/memoryPerFile)
}

func (s *Spread) isCrowded(kernel int) bool { return s.made[kernel] >= s.room[kernel]/4*3 }

// nextKernel is the next that has enough room and is not crowded, or else the emptiest for its size.
func (s *Spread) nextKernel() int {
	emptiest := s.kernel
	for step := range len(s.room) {
		k := (s.kernel + 1 + step) % len(s.room)
		if s.room[k] >= s.enough && !s.isCrowded(k) {
			return k
		} else if s.made[k]*s.room[emptiest] < s.made[emptiest]*s.room[k] {
			emptiest = k
		}
	}
	return emptiest
}
