package client

import (
	"syscall"
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
)

func TestASecondClientKeepsTheHostsModeOfADirectory(t *testing.T) {
	for name, c := range map[string]struct{ before, meanwhile, want string }{
		"the job has made it":         {":", "chmod 700 d", "700"},
		"the host has added a file":   {":", "chmod 700 d; touch d/new", "700"},
		"the job has given it a mode": {"mkdir -m 777 d", "chmod 770 d", "770"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, disk, base := takeIn(t, c.before)
			job := message.Change{Path: "d", Mode: image.Dir | 0o755}
			installing(t, dir, disk, base, false, job)
			shell(t, dir, c.meanwhile)
			if notes := installing(t, dir, disk, base, true, job); len(notes) != 1 {
				t.Errorf("the notes are %q", notes)
			}
			shell(t, dir, "stat -c %a d; test $(stat -c %a d) = "+c.want)
		})
	}
}

func TestTheUmaskOfAKilledClientIsNotTakenForTheHostsMode(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	changes := []message.Change{{Path: "d", Mode: image.Dir | 0o775}, {Path: "d/f", Mode: image.Regular | 0o644}}
	st, err := newStaging(dir, disk)
	check(t, err)
	for _, c := range changes {
		check(t, st.add(c))
	}
	check(t, st.sync())
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	umask := syscall.Umask(0o027)
	in.applyAll(false)
	syscall.Umask(umask)
	in.dirs.close()
	st.discard()
	if notes := installing(t, dir, disk, base, true, changes...); len(notes) > 0 {
		t.Errorf("the next client says %q", notes)
	}
	shell(t, dir, "stat -c %a d; test $(stat -c %a d) = 775")
}

func TestASecondClientKnowsAFileThatItMayNotRead(t *testing.T) {
	for meanwhile, want := range map[string]string{":": "f=1", "printf 2 >f": "f=2 f.rookery=1"} {
		t.Run(meanwhile, func(t *testing.T) {
			dir, disk, base := takeIn(t, ":")
			shell(t, dir, "printf 1 >f; chmod 200 f; "+meanwhile)
			asUser(t, dir)
			st, err := newStaging(dir, disk)
			check(t, err)
			check(t, st.add(message.Change{Path: "f", Mode: image.Regular | 0o200, Size: 1}))
			check(t, st.write(message.Data{Bytes: []byte("1")}))
			check(t, st.sync())
			in, err := newInstaller(st, base, newLimits(nil, nil))
			check(t, err)
			in.again = true
			installAll([]*installer{in})
			shell(t, dir, "for f in *; do test $(stat -c %a $f) = 200; chmod 600 $f; done")
			if got := listing(t, dir); got != want || len(in.failures) > 0 {
				t.Errorf("there is %q, with %v", got, in.failures)
			}
		})
	}
}

// The disk is full for a moment, say.
func TestNothingGoesIntoADirectoryThatCouldNotBeMade(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	asUser(t, dir)
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	check(t, st.add(message.Change{Path: "d", Mode: image.Dir | 0o700}))
	check(t, st.add(message.Change{Path: "d/secret", Mode: image.Regular | 0o644}))
	check(t, st.sync())
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	defer in.dirs.close()
	for i, mode := range []string{"555", "755"} {
		shell(t, dir, "chmod "+mode+" .")
		if in.apply(i) == nil {
			t.Errorf("%s is put in place", st.changes[i].Path)
		}
	}
}
