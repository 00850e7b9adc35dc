package folder

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// WatchMounts follows the Views that this process has of a job's directories, which a server with other mounts cannot.
// What it returns ends that, and tells which have been unlike the job's at any time. The directories must stay open until then.
func WatchMounts(views map[*os.File]foldermsg.View) (end func() map[*os.File]bool, _ error) {
	var stop [2]int
	if err := unix.Pipe2(stop[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	table, changed := newMountTable(nil), map[*os.File]bool{}
	look := func() {
		for dir, job := range views {
			if now := table.presentView(dir); now.Mount == job.Mount && !now.IsLike(job) {
				changed[dir] = true
			}
		}
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		defer unix.Close(stop[0])
		defer table.close()
		polled := []unix.PollFd{{Fd: int32(table.info.Fd()), Events: unix.POLLPRI}, {Fd: int32(stop[0])}}
		for look(); polled[1].Revents == 0; {
			if _, err := unix.Poll(polled, -1); err == nil && polled[0].Revents != 0 {
				look()
			}
		}
	})
	return sync.OnceValue(func() map[*os.File]bool {
		unix.Close(stop[1])
		watching.Wait()
		return changed
	}), nil
}

// presentView uses up no news of a change, as update would. It is zero if it cannot be had.
func (t *mountTable) presentView(dir *os.File) foldermsg.View {
	st, errStat := statAt(int(dir.Fd()), "")
	top := file{fd: int(dir.Fd()), status: st}
	own, beneath, errRead := t.read(top)
	if errStat != nil || errRead != nil {
		return foldermsg.View{}
	}
	return viewOf(top, own, beneath)
}
