package folder

import (
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile/disktest"
	"rookery/internal/storage/image"
)

// The host's calls leave the ctime as it was, unless a second happens to end before one.
func TestAnAttributeThatIsSetInTheSecondOfAJobsChangeIsSeen(t *testing.T) {
	g := newGateway(t, ":")
	g.dir = disktest.Coarse(t)
	g.serve().list(".")
	create := g.creating("a", unix.S_IFREG|0o644)
	g.succeed(create)
	jobs := image.MakeXattrs(map[string]string{"user.k": "job"})
	seen := g.after(&foldermsg.Change{Op: foldermsg.SetAttributes, File: following(create), Sets: foldermsg.SetsXattrs, Xattrs: jobs}).Seen.Version
	g.news()
	expect(t, "the version after the job's own", g.told("a"), seen)
	for _, change := range []func() error{
		func() error { return unix.Setxattr(g.dir+"/a", "user.k", []byte("host"), 0) },
		func() error { return unix.Removexattr(g.dir+"/a", "user.k") },
	} {
		g.check(change())
		expect(t, "the news", g.news(), "a")
		expect(t, "the version is the same", g.told("a") == seen, false)
		expect(t, "later news", g.news(), "")
		seen = g.told("a")
	}
}
