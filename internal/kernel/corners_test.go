package kernel_test

import (
	"fmt"
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/replication/sim"
)

func TestCorners(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"corners", "watch", "queue", "rare", "privilege", "users", "machine"} {
		eachCase(t, subject, 2, communicate)
	}
}

// A watch changes the way of every call on a file, and must change no result.
func TestFilesWhileWatched(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"files", "names"} {
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 1, casesOf(t, subject, communicate, "testdata/watching.c", "-Wl,--wrap=chdir"))
		})
	}
}

func TestAnExecThatIsLoadingIsARunner(t *testing.T) {
	t.Parallel()
	runFromFolder(t, compile(t, "testdata/runners.c"), 1, "loading")
}

func TestLeasesAndWatchesOfFilesThatNobodyCounts(t *testing.T) {
	t.Parallel()
	runFromFolder(t, compile(t, "testdata/leases.c"), 4)
}

func TestADirectoryOfAFolderIsGoneAtItsLastClose(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/removed.c")
	folder := guest.disk.PutFiles(map[string][]byte{"kept/file": nil})
	eachSeed(t, 2, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: 4, Seed: seed, Factory: guest.factory(4, 0)})
		defer chip.Close()
		finish, err := startJob(chip, "", message.Start{Args: []string{"/guest"}, Folder: folder})
		if err != nil {
			return err
		}
		return finish()
	})
}

func TestADirectoryOfAFolderKeepsItsLastParent(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/parents.c")
	folder := guest.disk.PutFiles(map[string][]byte{"given/file": nil, "nested/inner/file": nil, "idle/file": nil})
	eachSeed(t, 1, func(seed uint64) error {
		chip := guest.reloadingChip(guest.config(4, 0), seed)
		defer chip.Close()
		finish, err := startJob(chip, "", message.Start{Args: []string{"/guest"}, Folder: folder})
		if err != nil {
			return err
		}
		return finish()
	})
}

// runFromFolder runs a guest whose job's folder is a copy of its image.
func runFromFolder(t *testing.T, guest *program, seeds int, args ...string) {
	eachSeed(t, seeds, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: 4, Seed: seed, Factory: guest.factory(4, 0)})
		defer chip.Close()
		finish, err := startJob(chip, "", message.Start{Args: append([]string{"/guest"}, args...), Folder: guest.image})
		if err != nil {
			return err
		}
		return finish()
	})
}

// The search for runners is held up on its way to kernel 3, for a while that takes in the guest's open.
func TestAChildThatIsForkedBehindTheSearchIsARunner(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/runners.c")
	s := stageJob(t, guest, 1<<30, message.Start{Args: []string{"/guest", "forking"}, Folder: guest.image})
	expectSuccessWithKernel3HeldUp(t, s)
}

func expectSuccessWithKernel3HeldUp(t *testing.T, s *stage) {
	t.Helper()
	expectSuccessWithLinkHeldUp(t, s, nodetest.Link{From: 0, To: 3}, 0)
}

// expectSuccessWithLinkHeldUp lets so many messages pass after the first second, and then holds the link until 1.5 s.
func expectSuccessWithLinkHeldUp(t *testing.T, s *stage, held nodetest.Link, passing int) {
	t.Helper()
	ms, receive := 0, s.Receive
	review := func() { s.Held[held] = ms > 1000 && ms < 1500 && passing <= 0 }
	s.Receive = func(link nodetest.Link, payload []byte) {
		if link == held && ms > 1000 {
			passing--
			review()
		}
		receive(link, payload)
	}
	for ms = range 2000 {
		review()
		s.pass(node.Millisecond)
		s.Settle()
	}
	if s.exited == nil || *s.exited != (message.Exited{}) {
		t.Fatalf("the guest ended with %+v", s.exited)
	}
}

// The search for mappings is held up likewise, for a while that takes in the guest's seal.
func TestAChildThatIsForkedBehindTheSearchKeepsTheSealOff(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/sealer.c"), 1<<30, message.Start{Args: []string{"/guest"}})
	expectSuccessWithKernel3HeldUp(t, s)
}

func TestAMappingThatIsOnItsWayKeepsTheSealOff(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/midway.c")
	for _, call := range []string{"mmap", "mremap"} {
		for passing := range 3 {
			t.Run(fmt.Sprint(call, passing), func(t *testing.T) {
				s := stageJob(t, guest, 1<<30, message.Start{Args: []string{"/guest", call}})
				expectSuccessWithLinkHeldUp(t, s, nodetest.Link{From: 1, To: 2}, passing)
			})
		}
	}
}

func TestLoadIsAnAverage(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 2, Factory: compile(t, "testdata/load.c").factory(2, 0)})
	defer chip.Close()
	runSilent(t, chip)
}

// To learn the total memory asks nobody. The other figures wait for a kernel that is silent, and those who wait can be killed.
func TestTotalsWaitForASilentKernel(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/sysinfo.c"), 1<<30, message.Start{Args: []string{"/guest"}})
	for step := range 1300 {
		s.Held[nodetest.Link{From: 0, To: 3}] = step >= 50 && step < 1200
		s.pass(10 * node.Millisecond)
		s.Settle()
	}
	if s.exited == nil || *s.exited != (message.Exited{}) {
		t.Fatalf("the guest ended with %+v", s.exited)
	}
}
