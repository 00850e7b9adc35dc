package store

import (
	"fmt"
	"os"
	"testing"

	"rookery/internal/storage/hostfile/disktest"
)

func TestNoFileIsNamedThatTheDiskHasRefused(t *testing.T) {
	for _, files := range []int{1, 3000} {
		disk := disktest.NewFailing(t)
		s := must(Open(disk.Dir + "/store"))
		for _, part := range []string{"tmp", "objects"} { // so that their directories need no new blocks
			for _, do := range []func(string) error{func(name string) error { return os.WriteFile(name, nil, 0o600) }, os.Remove} {
				for i := range 3 * files {
					check(t, do(s.path(part, fmt.Sprintf("%064d", i))))
				}
			}
		}
		disk.Fail()
		err := s.inBatch(func(b *batch) error {
			for i := range files {
				_, _ = b.put(fmt.Append(nil, i)) // a failure must stick
			}
			disk.TakeError()
			for _, name := range b.pending { // as a backup or a virus scanner might
				f := must(os.Open(name))
				_ = f.Sync()
				f.Close()
			}
			disk.Mend()
			return nil
		})
		if named := len(must(os.ReadDir(s.path("objects")))); err == nil || named > 0 {
			t.Errorf("%d of %d refused files were named, and the error is %v", named, files, err)
		}
	}
}
