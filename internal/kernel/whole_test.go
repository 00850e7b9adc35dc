package kernel_test

import "testing"

func TestAReadThroughCopiesSeesOneWrite(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/whole.c")
	eachSeed(t, 1, func(seed uint64) error {
		return useFiles(guest, "a_read_through_copies_sees_one_write", seed, 2*int(seed))
	})
}

func TestALongReadIsOfOneMoment(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/whole.c")
	for _, name := range []string{"a_long_read_sees_all_of_a_short_write_or_none", "a_long_read_comes_before_a_truncate_or_after_it"} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(seed uint64) error { return useFiles(guest, name, seed, 2*int(seed)) })
		})
	}
}
