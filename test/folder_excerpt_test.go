package test

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The host writes one more x in each of four files in turn. The job reads them in the other order, so none may have fewer than the last.
func TestReadsShowABusyHostsWritesInOrder(t *testing.T) {
	t.Parallel()
	const room = 1 << 19
	for name, start := range map[string]string{"appends": "", "writes in place": strings.Repeat("-", room)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			var files []*os.File
			for _, name := range []string{"a", "b", "c", "d"} {
				f := must(os.Create(dir + "/" + name))(t)
				defer f.Close()
				must(f.WriteString(start))(t)
				files = append(files, f)
			}
			sh := temporaryMachine(t).shell(t, "--dir", dir)
			var writer sync.WaitGroup
			var stop atomic.Bool
			defer writer.Wait()
			defer stop.Store(true)
			writer.Go(func() {
				for at := int64(0); !stop.Load() && at < room; at++ {
					for _, f := range files {
						_, _ = f.WriteAt([]byte("x"), at) // a failure would only make the test easier
					}
					time.Sleep(200 * time.Microsecond)
				}
			})
			sh.do(`perl -e '@files = map { open my $f, "<", $_ or die; $f } qw(d c b a);
				until (keys %seen == 150 || $counts[0] == $ARGV[0]) {
					for (0 .. 3) {
						do { sysseek $files[$_], $counts[$_], 0; sysread $files[$_], $bytes, 4096; $bytes =~ /^x*/; $counts[$_] += $+[0] } while $+[0] == 4096;
					}
					"@counts" eq join " ", sort { $a <=> $b } @counts or die "@counts";
					$seen{$counts[0]} = 1;
				}' ` + strconv.Itoa(room))
			sh.exits(0)
		})
	}
}
