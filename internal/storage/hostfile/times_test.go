package hostfile

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test plays libfuse 2, which drops a call that omits a time, above file systems that answer any other call in three ways.
func TestAFileIsDatedWhereBothTimesMustBeGiven(t *testing.T) {
	const atime, before, after = 1e9, 1.1e9, 1.2e9
	for _, c := range []struct {
		answer, want error
		mtime        int64
	}{{nil, nil, after}, {unix.ENOSYS, nil, before}, {unix.ENOENT, unix.ENOENT, before}} {
		name := t.TempDir() + "/f"
		if err := errors.Join(os.WriteFile(name, nil, 0o600), os.Chtimes(name, time.Unix(atime, 0), time.Unix(before, 0))); err != nil {
			t.Fatal(err)
		}
		err := setMtime(func(dir int, name string, times []unix.Timespec, flags int) error {
			if times[0].Nsec == unix.UTIME_OMIT {
				return nil
			} else if c.answer != nil {
				return c.answer
			}
			return unix.UtimesNanoAt(dir, name, times, flags)
		}, unix.AT_FDCWD, name, unix.Timespec{Sec: after})
		var st unix.Stat_t
		if unix.Lstat(name, &st) != nil || err != c.want || st.Mtim.Sec != c.mtime || st.Atim.Sec != atime {
			t.Errorf("where the answer is %v, the times are %d and %d, with %v", c.answer, st.Atim.Sec, st.Mtim.Sec, err)
		}
	}
}

// An edit that is set back would pass for older than what was built before it.
func TestAnEditJustAfterAFileIsDatedKeepsItsTime(t *testing.T) {
	const before, wanted, edited = 1.2e9, 1.1e9, 1.3e9
	name, calls := t.TempDir()+"/f", 0
	if err := errors.Join(os.WriteFile(name, nil, 0o600), os.Chtimes(name, time.Time{}, time.Unix(before, 0))); err != nil {
		t.Fatal(err)
	}
	err := setMtime(func(dir int, name string, times []unix.Timespec, flags int) error {
		err := unix.UtimesNanoAt(dir, name, times, flags)
		if calls++; calls > 1 {
			return err
		}
		return errors.Join(err, os.Chtimes(name, time.Time{}, time.Unix(edited, 0)))
	}, unix.AT_FDCWD, name, unix.Timespec{Sec: wanted})
	var st unix.Stat_t
	if unix.Lstat(name, &st) != nil || err != nil || st.Mtim.Sec != edited {
		t.Errorf("the edit has the time %d, with %v", st.Mtim.Sec, err)
	}
}
