package client

import "testing"

// A host that ignores case is played by one that has both spellings, and is taken to list only the first.
func TestANameIsKeptIfItIsTheJobsInAnotherCase(t *testing.T) {
	for _, c := range []struct {
		job, want string
		oneName   bool
	}{
		{"A=1 -a", "A=1 a=0 d/ d/f=0 d/g=0", true},
		{"A=1 -a", "A=1 d/ d/f=0 d/g=0", false},
		{"D/ D/f=1 -d", "D/ D/f=1 a=0 d/ d/f=0", true},
		{"D/ D/f=1 -d", "D/ D/f=1 a=0", false},
	} {
		dir, disk, base := takeIn(t, "mkdir d; echo 0 | tee a d/f d/g")
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, c.job)
		check(t, st.sync())
		in, err := newInstaller(st, base, newLimits(nil, nil))
		check(t, err)
		if c.oneName {
			in.spellings.listed[""] = map[string]bool{"a": true, "d": true}
		}
		installAll([]*installer{in})
		if got := listing(t, dir); got != c.want || len(in.failures) > 0 || len(in.notes) > 0 != c.oneName {
			t.Errorf("%s: there is %q with %v and notes %q, want %q", c.job, got, in.failures, in.notes, c.want)
		}
	}
}
