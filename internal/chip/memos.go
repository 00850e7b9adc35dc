package chip

import (
	"log"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// memos is the memory in which a supervisor keeps a replica.Memo for each instance. It has no name in any folder, so it cannot be copied or put back.
// An instance that gets none runs all the same: a recovery then waits for every seat, as it does after a restart of the supervisor.
type memos struct {
	name replica.MemoName
	file *os.File // or nil
}

// memosFD is where an instance finds the file.
const memosFD = 3

// newMemoName is for a supervisor that is to be started with these flags.
func newMemoName(flags []string) replica.MemoName {
	if slices.Contains(flags, firstFlag) {
		return replica.FirstMemo
	}
	return replica.NewMemoName(rand.Uint64())
}

func newMemos(name replica.MemoName) memos {
	fd, err := unix.MemfdCreate("memos", unix.MFD_CLOEXEC)
	if err != nil {
		log.Printf("the instances get no memos: %v", err)
		return memos{}
	}
	return memos{name, os.NewFile(uintptr(fd), "memos")}
}

// memoAt is where that of an instance begins. Only the pages that are used take memory.
func memoAt(l replica.Layout, id int) int64 {
	page := os.Getpagesize()
	return int64(id) * int64((l.MemoSize()+page-1)/page*page)
}

// grow makes room for the instances of a Layout, which never has fewer than the last.
func (m *memos) grow(l replica.Layout) {
	if m.file == nil {
		return
	}
	if err := m.file.Truncate(memoAt(l, l.Instances())); err != nil {
		log.Printf("the instances get no more memos: %v", err)
		m.file.Close()
		m.file = nil
	}
}

// mapMemo is for an instance that has been given a name, and so the file, or else zero.
func mapMemo(name replica.MemoName, l replica.Layout, id int) replica.Memo {
	if name == 0 {
		return replica.Memo{}
	}
	defer unix.Close(memosFD)
	bytes, err := unix.Mmap(memosFD, memoAt(l, id), l.MemoSize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		log.Printf("this process has no memo: %v", err)
		return replica.Memo{}
	}
	return replica.Memo{Name: name, Bytes: bytes}
}
