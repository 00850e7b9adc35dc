package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

func TestACreateTakesOneTripToTheGatewayAndOneToTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		c.write(makersKernel, "/a/first.o", abi.O_EXCL, "")
		c.rest()
		c.renewTrust(makersKernel)
		_, toKernels, toHost := c.trips(makersKernel, c.path("/a/second.o").creating())
		if toKernels != 1 || toHost != 1 {
			t.Errorf("it took %d trips to kernels, and %d to the host", toKernels, toHost)
		}
	})
}

func TestNobodySeesANewFileWithoutItsNumber(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		c.write(makersKernel, "/a/first", abi.O_EXCL, "")
		c.renewTrust(makersKernel)
		create := c.Start(makersKernel, c.path("/a/new").opening(abi.O_WRONLY|abi.O_CREAT))
		for steps := 0; c.host.find("new") == nil; steps++ {
			if c.stepSlowly(); steps > 100_000 {
				t.Fatal("the host has not made the file")
			}
		}
		look := c.Start(usersKernel, step(c.path("/a/new").Stat))
		c.awaitSlowly(look)
		if c.awaitSlowly(create); look.Err != nil || create.Err != nil {
			t.Fatal(look.Err, create.Err)
		}
		if got, want := look.Answer.(abi.Stat).Ino, c.host.find("new").state().ID.Inode; got != want {
			t.Errorf("its number is %d, and the host's %d", got, want)
		}
		create.Answer.(caps.Ticket).Drop(c.Nodes[makersKernel])
	})
}

func TestAFileThatWaitsForItsNameHoldsUpNoExport(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.write(makersKernel, "/a/first", abi.O_EXCL, "")
		c.renewTrust(makersKernel)
		create := c.Start(makersKernel, c.path("/a/new").creating())
		c.Settle()
		c.paused = true
		made := fileOf(s.inbox[len(s.inbox)-1].(foldermsg.Change).File.Handle)
		c.must(testGateway, func(t *node.Task, ask *node.Ask) (any, error) {
			return nil, ask.Do(t, makersKernel, &readPart{File: made})
		})
		if c.paused = false; !c.finishes(create) || create.Err != nil {
			t.Errorf("the create gave %v", create.Err)
		}
	})
}
