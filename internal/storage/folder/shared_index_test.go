package folder

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

func TestTheHostAndAJobTakeTurnsAtSQLitesIndex(t *testing.T) {
	const write, checkpoint, reader, otherReader, inUse = 120, 121, 124, 125, 128
	one := func(kind int16, at int64) foldermsg.Range { return foldermsg.Range{Type: kind, First: at, Last: at} }
	reads, writes, hasOpen := one(abi.F_RDLCK, reader), one(abi.F_WRLCK, write), one(abi.F_RDLCK, inUse)
	for name, c := range map[string]struct {
		file       string
		job        []foldermsg.Range
		host       foldermsg.Range
		bothHaveIt bool
	}{
		"an idle job":              {"db-shm", []foldermsg.Range{hasOpen}, writes, true},
		"an idle host":             {"db-shm", []foldermsg.Range{writes, reads, hasOpen}, hasOpen, true},
		"two readers":              {"db-shm", []foldermsg.Range{reads, hasOpen}, one(abi.F_RDLCK, otherReader), true},
		"the job reads":            {"db-shm", []foldermsg.Range{reads, hasOpen}, writes, false},
		"by the last lock":         {"db-shm", []foldermsg.Range{{Type: abi.F_RDLCK, First: inUse - 1, Last: inUse}}, writes, false},
		"a checkpoint":             {"db-shm", []foldermsg.Range{reads, hasOpen}, one(abi.F_WRLCK, checkpoint), false},
		"the job writes":           {"db-shm", []foldermsg.Range{writes, reads, hasOpen}, one(abi.F_RDLCK, otherReader), false},
		"a file that has no index": {"db", []foldermsg.Range{writes, reads, hasOpen}, one(abi.F_RDLCK, otherReader), true},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, ": >"+c.file)
			host, err := os.OpenFile(g.dir+"/"+c.file, os.O_RDWR, 0)
			g.check(err)
			defer host.Close()
			hostGets := func() bool { return unix.FcntlFlock(host.Fd(), unix.F_OFD_SETLK, hostRange(c.host)) == nil }
			jobGets := func(ranges []foldermsg.Range) bool {
				return ask[foldermsg.Locked](g, foldermsg.Lock{Question: 1, File: g.target(c.file), Flock: abi.F_UNLCK, Ranges: ranges}).Errno == 0
			}
			expect(t, "the job first", [2]bool{jobGets(c.job), hostGets()}, [2]bool{true, c.bothHaveIt})
			expect(t, "the host first", [3]bool{jobGets(nil), hostGets(), jobGets(c.job)}, [3]bool{true, true, c.bothHaveIt})
		})
	}
}
