package fs

import (
	"fmt"
	"testing"

	"rookery/internal/abi"
)

func TestAScanAsksOnceForADirectoryAndSeesEachChange(t *testing.T) {
	const directories, files = 2 * attributesLimit / 32, 32
	c := newChip(t, 3, nil, nil)
	name := func(dir, file int) string { return fmt.Sprintf("/tmp/t/%d/%d.%c", dir, file, "ch"[file%2]) }
	c.must(1, c.path("/tmp/t").mkdir())
	for dir := range directories {
		c.must(1, c.path(fmt.Sprint("/tmp/t/", dir)).mkdir())
		for file := range files {
			c.must(1, c.path(name(dir, file)).writing(0, "old"))
		}
	}
	c.pass(2 * calmClass)
	for round := range 2 {
		messages := 0
		for dir := range directories {
			for file := range files {
				call, traffic := c.measure(2, step(c.path(name(dir, file)).Stat))
				if messages += traffic.Messages; call.Err != nil || call.Answer.(abi.Stat).Size != 3 {
					t.Fatalf("%s: %v, %v", name(dir, file), call.Answer, call.Err)
				}
			}
		}
		if messages > 2*leastScan+4*directories {
			t.Errorf("scan %d of %d files took %d messages", round, directories*files, messages)
		}
	}

	const last = directories - 1
	c.must(1, c.path(name(last, 1)).writing(0, "longer"))
	c.must(0, c.path(name(last, 3)).removing(false))
	c.must(1, c.path(name(last, files+1)).writing(0, "1"))
	if size := c.stat(2, name(last, 1)).Size; size != 6 {
		t.Errorf("a file that has grown has %d bytes", size)
	}
	if _, err := c.try(2, step(c.path(name(last, 3)).Stat)); err != abi.ENOENT {
		t.Errorf("a file that has been removed gives %v", err)
	}
	if size := c.stat(2, name(last, files+1)).Size; size != 1 {
		t.Errorf("a new file has %d bytes", size)
	}
}
