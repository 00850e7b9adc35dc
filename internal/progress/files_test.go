package progress

import "testing"

func TestFilesAreCountedWithABarOnceTheirTotalIsKnown(t *testing.T) {
	for total, want := range map[int]string{0: "reading, 5 files, 3 MiB", 20: "reading [#####---------------] 5 of 20 files, 3 MiB", 4: "reading [####################] 5 of 4 files, 3 MiB"} {
		c := CountFiles("reading", total)
		c.Add(5)
		if c.AddBytes(3 << 20); Report() != want {
			t.Errorf("the report is %q, want %q", Report(), want)
		}
	}
}
