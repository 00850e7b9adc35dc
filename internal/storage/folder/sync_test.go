package folder

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile/disktest"
)

// onFailingDisk is newGateway for a folder on a device that can refuse writes.
func onFailingDisk(t *testing.T, script string) (*gateway, *disktest.Failing) {
	g, disk := newGateway(t, ":"), disktest.NewFailing(t)
	g.dir = disk.Dir
	g.host(script)
	return g, disk
}

// isSynced asks for a sync of all changes, and returns what the server answers.
func (g *gateway) isSynced() bool {
	g.toServer <- foldermsg.Sync{Through: g.number}
	for {
		switch m := g.receive().(type) {
		case foldermsg.Unsynced:
			return false
		case foldermsg.Synced:
			if m.Through == g.number {
				return true
			}
		}
	}
}

var somePages = strings.Repeat("the job's line\n", 1<<16)

// More files have changed than may be kept open, and another program is the first to hear of the failure.
func TestAFailureIsFoundAmongManyChangedFiles(t *testing.T) {
	g, disk := onFailingDisk(t, "seq "+strconv.Itoa(descriptorShare()+2)+" | xargs touch")
	disk.Fail()
	d := newDirtySet()
	for n := range descriptorShare() + 2 {
		f, err := systems{}.open(unix.AT_FDCWD, g.dir+"/"+strconv.Itoa(n+1))
		g.check(err)
		g.check(d.addWritten(f))
		if n == 0 {
			g.check(writeBytes(f, foldermsg.Change{Op: foldermsg.Write, Data: []byte(somePages)}))
			disk.TakeError()
		}
		f.close()
	}
	expect(t, "the sync fails", d.sync() != nil, true)
}

// The server that made the change has died, and another program has heard of the failure from the file, or from its file system.
func TestTheNextServerFindsAFailedWriteBack(t *testing.T) {
	for _, listener := range []string{"sync a", "sync -f a"} {
		t.Run(listener, func(t *testing.T) {
			g, disk := onFailingDisk(t, ": >a")
			disk.Fail()
			pin, err := os.Open(g.dir + "/a") // so that Linux keeps the inode
			g.check(err)
			defer pin.Close()
			c := writing(foldermsg.Write, g.target("a"), 0, somePages)
			g.serve().succeed(c)
			g.share.Close()
			g.host(listener + " || :")
			g.resend([]*foldermsg.Change{c})
			expect(t, "synced", g.isSynced(), false)
		})
	}
}

// The cache still shows the bytes that the disk has refused, also behind an append of the host's.
func TestWhatTheDiskHasRefusedIsWrittenAgain(t *testing.T) {
	for _, before := range []string{"", "host\n"} {
		t.Run(strconv.Quote(before), func(t *testing.T) {
			g, disk := onFailingDisk(t, ": >log")
			c := writing(foldermsg.Append, g.target("log"), 0, somePages)
			g.host("printf '" + before + "' >>log")
			disk.Fail()
			g.serve().succeed(c)
			if before == "" {
				c.MadeAt = time.Now().UnixNano()
			}
			expect(t, "synced at first", g.isSynced(), false)
			g.share.Close()
			disk.Mend()
			expect(t, "the problems", g.resend([]*foldermsg.Change{c}), "")
			expect(t, "synced at last", g.isSynced(), true)
			g.share.Close()
			disk.Remount()
			expect(t, "the disk has all", g.host("cat log") == before+somePages, true)
		})
	}
}
