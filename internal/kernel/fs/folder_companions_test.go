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

// A job whose output is a file of the host's looks at each file's number before it uses the name.
func TestAStatBringsItsNeighboursThoughTheJobHasAliases(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		const sources, afar = 40, 2
		name := func(i int) string { return fmt.Sprint("sub/", i, ".c") }
		for i := range sources {
			c.host.write(name(i), "text")
		}
		c.check()
		stat := func(i int) { c.must(afar, step(c.path("/a/"+name(i)).Stat)) }
		c.job = c.job.WithAliases([]Alias{{}})
		stat(0)
		clear(part.Of(c.Nodes[afar]).attributes) // as when they have grown too many
		asked := 0
		c.Observe = func(m nodetest.Message) {
			if m.From == afar {
				asked++
			}
		}
		for i := range sources {
			stat(i)
		}
		if c.Observe = nil; asked > 2 {
			t.Errorf("%d stats have sent %d messages", sources, asked)
		}
	})
}
