package kernel_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
	"rookery/internal/storage/image"
)

// An ending is all that a client gets of a job whose first process leaves a child behind.
type ending struct {
	output  int
	names   int
	files   string // the bytes of all those in its folder
	mtime   int64  // the last that it has given one
	changes []message.Change
	status  int
	notes   string
	took    time.Duration
}

// straggle runs testdata/stragglers.c. Its client returns no credit by itself, and calls heard with each message.
func straggle(guest *program, seed uint64, job message.Start, heard func(*sim.Chip, *sim.Client, any)) (ending, error) {
	return straggleOn(sim.Options{Seed: seed, Factory: guest.factory(sceneKernels, 0)}, job, heard)
}

func straggleOn(options sim.Options, job message.Start, heard func(*sim.Chip, *sim.Client, any)) (e ending, _ error) {
	options.Kernels, options.Patience = sceneKernels, max(time.Minute, time.Duration(job.Timeout))
	chip := sim.New(options)
	defer chip.Close()
	folder, err := serveFolder(chip)
	if err != nil {
		return e, err
	}
	client, err := chip.Attach(0, 0)
	if err != nil {
		return e, err
	}
	job.Args = append([]string{"/guest"}, job.Args...)
	client.Send(codec.Append(nil, job))
	for began := chip.Now(); ; {
		payload, err := client.Recv()
		if err != nil {
			return e, fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, sceneKernels)))
		}
		m, _ := codec.Decode(payload)
		if heard != nil {
			heard(chip, client, m)
		}
		switch m := m.(type) {
		case message.Data:
			if m.Stream == message.Stdout {
				e.output += len(m.Bytes)
			}
		case message.Change:
			e.changes = append(e.changes, m)
		case message.Refused:
			return e, errors.New(m.Reason)
		case message.Exited:
			e.status = m.Status()
		case message.Done:
			e.notes, e.took = strings.Join(m.Notes, "\n")+m.Failure, chip.Now().Sub(began)
			e.names = len(folder.names)
			e.files, e.mtime = string(folder.read("log"))+string(folder.read("half")), folder.mtime
			return e, client.Close()
		}
	}
}

func TestAJobWaitsForItsLastStage(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	const block, window = 4096, message.Window / 4096
	// atWarning does something just before the first process writes all that it has, and ends.
	atWarning := func(do func(*sim.Chip, *sim.Client)) func(*sim.Chip, *sim.Client, any) {
		return func(chip *sim.Chip, client *sim.Client, m any) {
			if d, ok := m.(message.Data); ok && d.Stream == message.Stderr {
				do(chip, client)
			}
		}
	}
	for name, c := range map[string]struct {
		job    message.Start
		heard  func(*sim.Chip, *sim.Client, any)
		output int
		files  string
	}{
		"on a paused kernel": {job: message.Start{Args: []string{"tee", "4"}}, output: 4 * block,
			heard: atWarning(func(chip *sim.Chip, _ *sim.Client) { chip.Pause(2) })},
		"behind a slow reader": {job: message.Start{Args: []string{"tee", fmt.Sprint(window + 4)}}, output: (window + 4) * block,
			heard: atWarning(func(chip *sim.Chip, client *sim.Client) {
				chip.After(20*time.Second, func() {
					client.Send(codec.Append(nil, message.Credit{Stream: message.Stdout, Bytes: message.Window}))
				})
			})},
		"that sleeps for long":       {job: message.Start{Args: []string{"much later"}}, output: len("late")},
		"that keeps waking for long": {job: message.Start{Args: []string{"restless"}}, output: len("late")},
		"that gets its input late": {job: message.Start{Args: []string{"reader"}}, output: len("late"),
			heard: func(chip *sim.Chip, client *sim.Client, m any) {
				if _, lingers := m.(message.Lingers); lingers {
					chip.After(40*time.Second, func() { client.Send(codec.Append(nil, message.Data{Stream: message.Stdin, Bytes: []byte("x")})) })
				}
			}},
		"that sleeps first":       {job: message.Start{Args: []string{"late"}}, output: len("late")},
		"that awaits an alarm":    {job: message.Start{Args: []string{"alarm"}}, output: len("late")},
		"that has a timeout":      {job: message.Start{Args: []string{"semaphore"}}, output: len("late")},
		"that writes only a file": {job: guest.withFolder(message.Start{Args: []string{"file"}}), files: "late"},

		"that mostly waits for its folder": {job: guest.withFolder(message.Start{Args: []string{"log of many slow calls"}}), files: "late"},
		"that waits long for its folder":   {job: guest.withFolder(message.Start{Args: []string{"one slow call"}}), output: len("late")},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(seed uint64) error {
				e, err := straggle(guest, seed, c.job, c.heard)
				if err == nil && (e.output != c.output || e.files != c.files || e.status != 0 || e.notes != "") {
					return fmt.Errorf("the job gave %+v, and not %d bytes of output and %q in its files", e, c.output, c.files)
				}
				return err
			})
		})
	}
}

// Until the tenth second the host is too small for both processes, and has no disk for their pages.
func TestAJobWaitsForAProcessThatWaitsForMemory(t *testing.T) {
	t.Parallel()
	const share = 6 << 20
	guest := compile(t, "testdata/stragglers.c")
	config := guest.config(sceneKernels, 0)
	for id := range config.Cores {
		config.Cores[id].Pool, config.Cores[id].Share = id/2, share
	}
	eachSeed(t, 1, func(seed uint64) error {
		options := sim.Options{Seed: seed, Factory: guest.factoryOf(config), HostMemory: 4 << 20}
		e, err := straggleOn(options, message.Start{Args: []string{"populating"}}, func(chip *sim.Chip, _ *sim.Client, m any) {
			if _, begins := m.(message.Attached); begins {
				chip.After(10*time.Second, func() { chip.SetHostMemory(1 << 30) })
			}
		})
		if err == nil && (e.output != len("late") || e.status != 0 || e.took < 10*time.Second) {
			return fmt.Errorf("the job gave %+v", e)
		}
		return err
	})
}

func TestAServerDoesNotHoldItsJob(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	interrupt := func(chip *sim.Chip, client *sim.Client, m any) {
		if _, ok := m.(message.Attached); ok {
			chip.After(2*time.Second, func() { client.Send(codec.Append(nil, message.Signal{Number: int(abi.SIGTERM)})) })
		}
	}
	for name, c := range map[string]struct {
		job    message.Start
		heard  func(*sim.Chip, *sim.Client, any)
		within time.Duration
		status int
		note   string
	}{
		"waiting for an event":        {job: message.Start{Args: []string{"server"}}, within: 4 * time.Second, note: "holds its output"},
		"sleeping, at a signal":       {job: message.Start{Args: []string{"sleeper"}}, heard: interrupt, within: 4 * time.Second, status: 128 + 15, note: "holds its output"},
		"reading, at a signal":        {job: message.Start{Args: []string{"reader"}}, heard: interrupt, within: 4 * time.Second, status: 128 + 15, note: "holds its output"},
		"sleeping after a signal":     {job: message.Start{Args: []string{"sleeper", "trap"}}, heard: interrupt, within: 6 * time.Second, status: message.Failure, note: "holds its output"},
		"waking often after a signal": {job: message.Start{Args: []string{"ticker", "trap"}}, heard: interrupt, within: 30 * time.Second, status: message.Failure, note: "holds its output"},
		"with a log":                  {job: guest.withFolder(message.Start{Args: []string{"log"}}), within: 4 * time.Second, note: "open for writing"},
		"sleeping, with a log":        {job: guest.withFolder(message.Start{Args: []string{"log of a sleeper"}}), within: 4 * time.Second, status: message.Failure, note: "open for writing"},
		"waking often, with a log":    {job: guest.withFolder(message.Start{Args: []string{"log of a ticker"}}), within: 30 * time.Second, status: message.Failure, note: "open for writing"},
		"with workers and a log":      {job: guest.withFolder(message.Start{Args: []string{"log of workers"}, Timeout: int64(100 * time.Second)}), within: 90 * time.Second, status: message.Failure, note: "open for writing"},
		"at a signal":                 {job: message.Start{Args: []string{"ticker"}}, heard: interrupt, within: 4 * time.Second, status: 128 + 15, note: "holds its output"},
		"at the timeout":              {job: message.Start{Args: []string{"ticker"}, Timeout: int64(2 * time.Second)}, within: 4 * time.Second, status: message.TimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(seed uint64) error {
				e, err := straggle(guest, seed, c.job, c.heard)
				if err == nil && (e.took > c.within || e.status != c.status || !strings.Contains(e.notes, c.note)) {
					return fmt.Errorf("the job gave %+v, and not status %d and %q within %v", e, c.status, c.note, c.within)
				}
				return err
			})
		})
	}
}

// A wait that does not say that it is for an event would hold its job for ever.
func TestEveryIdleWaitLetsItsJobEnd(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/idlers.c")
	for _, how := range []string{
		"pipe", "socket", "drained pipe", "drained socket", "full pipe", "full socket", "splice", "tee", "accept", "datagram", "eventfd", "timerfd",
		"inotify", "signalfd", "terminal", "poll", "select", "epoll", "nested epoll", "fifo", "flock", "record lock", "futex", "join", "last thread",
		"message", "semaphore", "sigwait", "sigsuspend", "stop", "vfork", "pidfd", "traced signal", "traced call", "traced fork", "traced exit",
	} {
		t.Run(how, func(t *testing.T) {
			for _, kernel := range []string{"1", "2"} {
				eachSeed(t, 1, func(seed uint64) error {
					e, err := straggle(guest, seed, message.Start{Args: []string{how, kernel}, Timeout: int64(20 * time.Second)}, nil)
					if err == nil && (e.status != 0 || e.output != 0 || !strings.Contains(e.notes, "holds its output")) {
						return fmt.Errorf("on kernel %s the job gave %+v", kernel, e)
					}
					return err
				})
			}
		})
	}
}

func TestOnlyALongWaitNamesItsProcess(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	for how, want := range map[string]int{"much later": 1, "restless": 1, "log of one very slow call": 1, "late": 0, "server": 0} {
		eachSeed(t, 1, func(seed uint64) error {
			var told []message.AwaitsHolders
			job := message.Start{Args: []string{how}}
			if strings.HasPrefix(how, "log") { // its call takes 100 s
				job = guest.withFolder(message.Start{Args: []string{how}, Timeout: int64(2 * time.Minute)})
			}
			_, err := straggle(guest, seed, job, func(_ *sim.Chip, _ *sim.Client, m any) {
				if m, is := m.(message.AwaitsHolders); is {
					told = append(told, m)
				}
			})
			if err == nil && (len(told) != want || want > 0 && (len(told[0].First) != 1 || told[0].First[0].Name != "guest")) {
				return fmt.Errorf("%s: the client was told %+v", how, told)
			}
			return err
		})
	}
}

func TestAMountDoesWithoutTheHomeOfItsPath(t *testing.T) {
	t.Parallel()
	const kernels = 10 // so that the job needs the home for nothing else
	guest := compile(t, "testdata/stragglers.c")
	job := guest.withFolder(message.Start{Args: []string{"/guest", "late"}, Claims: []message.PathClaim{{Path: "/job"}}})
	home := int(crc32.ChecksumIEEE([]byte("job")) % kernels)
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		_, err := serveFolder(chip)
		if err != nil {
			return err
		}
		for _, id := range chip.Layout().Seats(home)[:2] {
			chip.Kill(id)
		}
		client, m, err := ask(chip, job)
		for ; err == nil; m, err = hear(client) {
			if done, is := m.(message.Done); is && slices.ContainsFunc(done.Notes, func(note string) bool { return strings.Contains(note, "a kernel was blocked") }) {
				return nil
			}
		}
		return err
	})
}

func TestAKillEndsAWaitForTheClientAtOnce(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	eachSeed(t, 2, func(seed uint64) error {
		e, err := straggle(guest, seed, guest.withFolder(message.Start{Args: []string{"killed"}}), nil)
		if err == nil && (e.status != 0 || e.took > 4*time.Second) {
			return fmt.Errorf("the job gave %+v", e)
		}
		return err
	})
}

func TestAHalfMadeFileKeepsItsTime(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	for how, status := range map[string]int{"making for long": 0, "log": 0} {
		eachSeed(t, 1, func(seed uint64) error {
			e, err := straggle(guest, seed, guest.withFolder(message.Start{Args: []string{how}}), nil)
			if err == nil && (e.status != status || e.names != 1 || time.Unix(0, e.mtime).Year() == 1970) {
				return fmt.Errorf("%s: the job gave %+v, and not status %d with true times", how, e, status)
			}
			return err
		})
	}
}

// A file that a leftover process keeps moving has exactly one name at any time, and must be saved with one.
func TestChangesAreListedAtAStandstill(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	root := image.BuilderOf(guest.disk.Tree(guest.root), image.Root)
	if err := root.Add("a/f", guest.disk.PutFile(0o644, []byte("precious"))); err != nil {
		t.Fatal(err)
	}
	job := message.Start{Args: []string{"mover"}, Root: guest.disk.PutTree(root), WritableRoot: true, SaveImage: "saved", Cwd: "/"}
	eachSeed(t, 8, func(seed uint64) error {
		e, err := straggle(guest, seed, job, nil)
		removed := slices.ContainsFunc(e.changes, func(c message.Change) bool { return c.Path == "a/f" && c.Mode == 0 })
		moved := slices.ContainsFunc(e.changes, func(c message.Change) bool { return c.Path == "z/y/f" })
		if err == nil && (removed != moved || e.notes != "") {
			return fmt.Errorf("the old name is gone: %t; the new one has come: %t; notes: %q", removed, moved, e.notes)
		}
		return err
	})
}

func TestAJobThatIsStoppedMayRemoveWhatIsHalfMade(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	for name, end := range map[string]any{
		"the timeout": nil,
		"a stop":      message.Stop{},
		"a signal":    message.Signal{Number: int(abi.SIGTERM)},
	} {
		for _, how := range []string{"making", "making apart", "making behind", "making stopped"} {
			t.Run(name+", "+how, func(t *testing.T) {
				t.Parallel()
				job := guest.withFolder(message.Start{Args: []string{how}})
				if end == nil {
					job.Timeout = int64(2 * time.Second)
				}
				eachSeed(t, 1, func(seed uint64) error {
					e, err := straggle(guest, seed, job, func(chip *sim.Chip, client *sim.Client, m any) {
						if _, ok := m.(message.Attached); ok && end != nil {
							chip.After(2*time.Second, func() { client.Send(codec.Append(nil, end)) })
						}
					})
					if err == nil && (e.files != "" || e.status == 0 || e.took > 4*time.Second) {
						return fmt.Errorf("the job gave %+v", e)
					}
					return err
				})
			})
		}
	}
}

func TestAFaultTakesNothingOfTheTimeToCleanUp(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stragglers.c")
	for _, how := range []string{"making", "making apart"} {
		t.Run(how, func(t *testing.T) {
			job := guest.withFolder(message.Start{Args: []string{how}, Timeout: int64(2 * time.Second)})
			eachSeed(t, 2, func(seed uint64) error {
				e, err := straggle(guest, seed, job, func(chip *sim.Chip, _ *sim.Client, m any) {
					if _, ok := m.(message.Attached); ok {
						chip.After(1900*time.Millisecond, func() { chip.Pause(2) })
					}
				})
				if err == nil && (e.files != "" || e.status == 0) {
					return fmt.Errorf("the job gave %+v", e)
				}
				return err
			})
		})
	}
}

// The simulator's kernels take no time to count, so a slow network stands in for that.
func TestACrowdDoesNotLengthenItsOwnGrace(t *testing.T) {
	t.Parallel()
	var began time.Time
	var took time.Duration
	e, err := straggle(compile(t, "testdata/crowd.c"), 1, message.Start{}, func(chip *sim.Chip, client *sim.Client, m any) {
		if d, ok := m.(message.Data); ok && len(d.Bytes) > 0 {
			began = chip.Now()
			chip.Delay(40 * time.Millisecond)
			client.Send(codec.Append(nil, message.Stop{}))
		}
		took = chip.Now().Sub(began)
	})
	if err != nil || e.status != message.TimedOut || took < time.Second || took > 3*time.Second {
		t.Errorf("the job gave %+v, %v after the stop: %v", e, took, err)
	}
}
