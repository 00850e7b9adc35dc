package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func TestChangesThatNobodyAwaitsGoToTheHostTogether(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		settle := func() {
			for c.stepAny() {
			}
		}
		kept := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket) // or else each open would wait for the host
		defer kept.Drop(c.Nodes[2])
		c.rest()
		c.write(2, "/a/log", abi.O_APPEND, "1")
		c.write(2, "/a/log", abi.O_APPEND, "2")
		settle()
		c.wantOnHost("log", "")
		c.pass(usualDelay)
		settle()
		c.wantOnHost("log", "12")

		c.write(2, "/a/log", abi.O_APPEND, "3")
		output := c.Start(0, syncing(c.mounts, Visible))
		if settle(); !output.Done {
			t.Error("output waits for the timer")
		}
		c.wantOnHost("log", "123")
	})
}

func TestAScriptCostsTheGatewayFewMessagesForEachLineAndEachRemoval(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		fromGateway, send := 0, c.Nodes[testGateway].Send
		c.Nodes[testGateway].Send = func(to machine.Peer, payload []byte) {
			fromGateway += count(to == 2)
			send(to, payload)
		}
		want := func(what string, messages int) {
			if t.Helper(); fromGateway != messages {
				t.Errorf("%s took %d messages from the gateway, want %d", what, fromGateway, messages)
			}
			fromGateway = 0
		}
		for range 3 { // the first makes the name, and the second enrols
			fromGateway = 0
			c.write(2, "/a/log", abi.O_APPEND, "line")
		}
		want("the open and the flush of a line", 2)
		log := c.path("/a/log")
		c.must(2, func(t *node.Task, _ *node.Ask) (any, error) { return nil, log.Remove(t, false) })
		want("the removal and the release of the inode", 2)
		if _, err := c.try(2, c.path("/a/log").reading()); err != abi.ENOENT {
			t.Errorf("the removed name gives %v", err)
		}
	})
}
