package folder

import (
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestFilesOfEqualBytesHaveTheirOwnGaps(t *testing.T) {
	const size = 8 << 20
	want := map[string][]byte{"dense": nil, "half": foldermsg.AppendGap(nil, size/2, size), "hollow": foldermsg.AppendGap(nil, 0, size)}
	for first := range want {
		t.Run(first, func(t *testing.T) {
			g := serving(t, "head -c 8M /dev/zero >dense; head -c 4M /dev/zero >half; truncate -s 8M half hollow")
			g.fetch(first)
			for name, gaps := range want {
				if got := g.fetch(name).Stat.Gaps; got != foldermsg.Gaps(gaps) {
					t.Errorf("the gaps of %s are %x, want %x", name, got, gaps)
				}
			}
		})
	}
}
