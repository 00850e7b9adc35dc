package chip

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/riscv/jit"
	"rookery/internal/storage/store"
)

// The hidden commands, and their flags. They skip the command line's parser, since a chip starts
// a thousand of them.
const (
	instanceCommand   = "_instance"   // STATE ID [--first] [--arrived VERSION] [--relapses N] [--memo NAME]
	supervisorCommand = "_supervisor" // STATE --memo NAME [--first] [--tied|--temporary]
	foldersCommand    = "_folders"    // STATE
	rescuerCommand    = "_rescuer"    // STATE
	firstFlag         = "--first"
	arrivedFlag       = "--arrived"
	relapsesFlag      = "--relapses"
	memoFlag          = "--memo"
	tiedFlag          = "--tied"
	temporaryFlag     = "--temporary"
)

// Main returns at once, unless this process was started as an instance, a supervisor, a folder server or a rescuer: then it does
// that work and exits. Call it first in main, or in TestMain.
func Main() {
	if len(os.Args) < 3 || !slices.Contains([]string{instanceCommand, supervisorCommand, foldersCommand, rescuerCommand}, os.Args[1]) {
		return
	}
	// Linux has named it after the link that it was started by. The name is only for people.
	_ = os.WriteFile("/proc/self/comm", []byte("rookery"), 0)
	log.SetFlags(log.LstdFlags | log.Lmicroseconds)
	state, rest := os.Args[2], os.Args[3:]
	var err error
	switch os.Args[1] {
	case supervisorCommand:
		err = supervise(state, rest)
	case foldersCommand:
		err = serveFolders(state, rest)
	case rescuerCommand:
		err = serveRescues(state)
	default:
		err = serve(state, rest)
	}
	if err != nil && !errors.Is(err, errTaken) {
		log.Fatal(err)
	}
	os.Exit(0)
}

// serve is the life of an instance.
func serve(state string, args []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	signal.Ignore(syscall.SIGHUP) // Linux sends it to paused processes whose supervisor has gone
	c, err := Open(state)
	if err != nil {
		return err
	}
	if len(args) == 0 {
		return errors.New("the number of the instance is missing")
	}
	id, err := strconv.Atoi(args[0])
	if err != nil {
		return err
	}
	if err := c.process(id).claim(); err != nil {
		return err
	}
	if c.process(id).held() || c.isDown() {
		return nil
	}
	if err := c.checkBuild(); err != nil { // an old supervisor may have started it in a new chip's folder
		return err
	}
	if err := instance.CheckMembership(c.Instances()); err != nil {
		return err
	}
	go c.keepSupervised(ctx, c.process(id).watchClaim())
	cfg := instance.Config{Chip: c.Instances(), ID: id, First: slices.Contains(args, firstFlag), Memory: int64(c.memoryHere())}
	for _, cores := range c.Cores {
		cfg.CoreMemory = max(cfg.CoreMemory, int64(cores.Memory))
	}
	var memo int
	for flag, value := range map[string]*int{arrivedFlag: &cfg.Arrived, relapsesFlag: &cfg.Relapses, memoFlag: &memo} {
		if *value, err = flagValue(flag, args); err != nil {
			return err
		}
	}
	cfg.Memo = mapMemo(replica.MemoName(memo), cfg.Chip.Layout())
	cfg.StartRescuer = func(conn *os.File) (func(), error) { return c.startRescuer(id, conn) }
	cfg.MadeFile = c.fileCounter(id)
	if err := remove(c.process(id).sealMark()); err != nil {
		return err
	}
	disk := c.diskOf(id)
	disk.Guard()
	jit.VouchForTextsWith(disk.VouchFor)
	cfg.PutBack = func(file [32]byte) bool { return errors.Is(c.putBack(disk, file), store.ErrCannotKeep) }
	disk.WaitsForLost, cfg.LostFile = true, disk.Lost
	go c.keepStored(ctx, disk)
	var spares sync.WaitGroup
	spares.Go(func() { c.keepSpares(ctx, disk) })
	err = instance.Serve(ctx, cfg, c.factoryOn(disk, kernel.Host{Overflow: instance.NewOverflow(cfg)}))
	if !c.Fleeting || ctx.Err() == nil { // or else the chip ends for good
		_ = c.putBack(disk, disk.Unstored()...) // it has logged why
	}
	if err != nil || ctx.Err() == nil {
		return err
	}
	spares.Wait()
	_ = touch(c.process(id).sealMark()) // without it, `down` only does the same again
	return nil
}

// flagValue returns 0 if the flag is not there.
func flagValue(flag string, args []string) (int, error) {
	if i := slices.Index(args, flag); i >= 0 && i+1 < len(args) {
		return strconv.Atoi(args[i+1])
	}
	return 0, nil
}

// keepSupervised is an instance's watch over what it depends on. It ends the process once the state folder has been removed,
// since no command could find it any more. On a chip with no owner, it replaces a supervisor that has stayed away for a while.
func (c *Chip) keepSupervised(ctx context.Context, isDisowned func() bool) {
	const lookEvery = 2500 * time.Millisecond
	for missed := false; sleep(ctx, lookEvery); {
		if isDisowned() {
			log.Fatal("the state folder has been removed")
		}
		missing := len(c.Hosts) == 0 && !c.Fleeting && c.supervisor().pid() == 0
		if missing && missed {
			if err := c.exclusively(func() error { return c.replaceSupervisor(ctx) }); err != nil {
				log.Print(err)
			}
		}
		missed = missing
	}
}

func (c *Chip) replaceSupervisor(ctx context.Context) error {
	if c.isDown() || ctx.Err() != nil || !c.isDescribed() {
		return nil
	}
	if os.Getenv("GOMAXPROCS") == "1" { // which the last one gave to this instance
		os.Unsetenv("GOMAXPROCS")
	}
	return c.wakeSupervisor(ctx)
}
