package kernel_test

import "testing"

func TestAReadThroughCopiesSeesOneWrite(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/whole.c")
	eachSeed(t, 1, func(seed uint64) error {
		return useFiles(guest, "a_read_through_copies_sees_one_write", seed, 2*int(seed))
	})
}
