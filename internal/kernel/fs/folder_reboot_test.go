package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
)

func TestAFileThatIsMadeAgainAfterARebootIsStillTheJobs(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
		c.must(2, using(file, &caps.Write{Bytes: []byte("1")}))
		c.sync(Visible)

		c.kill(s)
		c.host.put("log", nil)
		clear(s.results)
		clear(s.files)
		clear(s.left)
		c.attach(s)
		c.sync(Visible)
		c.wantOnHost("log", "1")

		c.must(2, using(file, &caps.Write{Bytes: []byte("2")}))
		c.wantProblem("")
		c.wantOnHost("log", "12")
		file.Drop(c.Nodes[2])
	})
}
