package client

import (
	"regexp"
	"testing"

	"golang.org/x/sys/unix"
)

// The file system is like exFAT through FUSE: it has no flags for a rename, and no hard links.
func TestNoFileIsLeftHiddenWhereLinksAreRefused(t *testing.T) {
	likeExFAT := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_RENAMEAT2, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	for job, want := range map[string]string{"a=1": "a=0", "-a": "OLD/ OLD/a=0"} {
		dir, disk, base := takeIn(t, "echo 0 >a")
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, job)
		check(t, st.sync())
		in, err := newInstaller(st, base, newLimits(nil, nil))
		check(t, err)
		defer in.dirs.close()
		in.partial = true // so that old files are kept, as they are there
		top := int(in.dirs.top.Fd())
		taken, err := look(top, "a", true)
		check(t, err)
		filtered(t, likeExFAT, func() {
			if job == "-a" {
				_, err = in.unlink(top, "a", taken)
			} else {
				_, err = in.swap(st.path(0), top, "a", taken)
			}
		})
		st.discard()
		got := regexp.MustCompile(`\.rookery-old-\d+`).ReplaceAllString(listing(t, dir), "OLD")
		if got != want || (err == nil) != (job == "-a") || len(in.notes) > 0 {
			t.Errorf("%s: there is %q with %v and notes %q, want %q", job, got, err, in.notes, want)
		}
	}
}
