package fs

import (
	"fmt"
	"testing"

	"rookery/internal/kernel/node/nodetest"
)

func TestAKernelIsGrantedTheHeadersThatOthersHaveRead(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		const headers, first, second = 12, 2, 0
		name := func(i int) string { return fmt.Sprint("sub/", i, ".h") }
		for i := range headers {
			c.host.write(name(i), fmt.Sprint("text ", i))
		}
		c.check()
		c.wantText(second, "/a/"+name(0), "text 0") // which has it granted the rest, with no bytes
		for i := range headers {
			c.wantText(first, "/a/"+name(i), fmt.Sprint("text ", i))
		}
		asked := 0
		c.Observe = func(m nodetest.Message) {
			if _, asks := m.Body().(*fetchAttributes); asks && m.From == second {
				asked++
			}
		}
		for i := 1; i < headers-1; i++ {
			c.wantText(second, "/a/"+name(i), fmt.Sprint("text ", i))
		}
		if c.Observe = nil; asked > 1 {
			t.Errorf("the second kernel has asked for %d headers", asked)
		}
		c.host.write(name(headers-1), "edited")
		c.check()
		c.wantText(second, "/a/"+name(headers-1), "edited")
	})
}
