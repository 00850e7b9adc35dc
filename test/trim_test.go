package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

// A FIFO stands for the trees of thousands of removed chips, which take long to read.
func TestRunDoesNotWaitForATrim(t *testing.T) {
	t.Parallel()
	home, root, tree := t.TempDir(), smallImage(t), fmt.Sprintf("%064d", 1)
	b, fifo, scratch := rookery(t).With(store.HomeVariable, home), home+"/objects/"+tree, home+"/tmp/123456"
	run(t, b.Command(within(t, 1), "image", "list"))
	onHost(t, home, fmt.Sprintf("mkfifo %s; ln -s /gone users/%s.image-%[2]s; touch -d '2 days ago' %s .is-a-rookery-store", fifo, tree, scratch))
	run(t, b.Command(within(t, 1), "run", "--kernels", "1", "--image", root, "sh", "-c", ":"))
	var writer *os.File
	waitUntil(t, "the trim reads", func() bool {
		writer, _ = os.OpenFile(fifo, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return writer != nil
	})
	must(0, os.Remove(fifo))(t)
	must(0, writer.Close())(t)
	waitUntil(t, "the trim has gone on", func() bool { return hostfile.IsGone(scratch) })
	run(t, b.Command(within(t, 1), "image", "prune")) // which waits for its end
}
