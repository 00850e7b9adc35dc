package chip

import (
	"os"

	"rookery/internal/control/warm"
	"rookery/internal/harness/stamp"
	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/instance"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/tuning"
)

// EngineVariable, set to "interpreter" in the environment, switches the translator off.
// That gains no speed, only a second opinion: set it to learn whether a wrong result is the translator's. It is unset because the
// interpreter took about 110 times as long as native code, and the translator about 2. See journal/translator.md.
const EngineVariable = "ROOKERY_ENGINE"

// factoryOn makes the chip's kernels. Those of one process share its disk and its translator.
func (c *Chip) factoryOn(disk *store.Disk, host kernel.Host) machine.Factory {
	cfg := c.kernelConfig()
	host.Disk = disk
	host.Vouch = func() {
		disk.Vouch()
		jit.Vouch()
	}
	if host.Engine == nil {
		host.Engine = c.newEngine(disk)
	}
	if host.Switches == nil {
		host.Switches = tuning.Without(c.Without)
	}
	recorder := stamp.Recorder(c.stampsPath(), instance.Date)
	return func(id int, send machine.Send) machine.Machine {
		k := kernel.New(cfg, id, host, send)
		n := k.Node()
		n.Stamp = func(args [4]uint64, messages uint64) { recorder(args, messages, n.Replays != nil && n.Replays()) }
		return k
	}
}

// newEngine returns nil for the interpreter.
func (c *Chip) newEngine(disk *store.Disk) riscv.Engine {
	if os.Getenv(EngineVariable) == "interpreter" {
		return nil
	}
	if each := c.memoryForTranslations(); each != 0 {
		jit.LimitPrivateMemory(int64(each))
		jit.LimitScratch(int64(max(each, c.memoryHere()/32)))
		jit.LimitCacheOnTmpfs(int64(c.memoryHere() / tmpfsShare))
	}
	engine := jit.New(c.Store.Translations())
	jit.FallBackOn(engine, warm.Carried(disk, c.Image))
	return engine
}

// fewestCores lets threads be seen to spread, even on a small host.
const fewestCores = 8

func (c *Chip) kernelConfig() node.Config {
	cfg := node.Config{Image: c.Image, Pace: c.Pace, UserCounters: c.UserCounters, LeastMoves: c.LeastMoves, ManyHosts: len(c.Hosts) > 1, JobBase: c.JobBase}
	hash := image.Sum([]byte("boot " + c.Name()))
	// No program on Linux finds an uptime of 0, and some check that.
	cfg.Booted, cfg.BootID = max(0, c.Booted-node.Second), [16]byte(hash[:])
	if len(c.Hosts) == 0 { // hosts may differ, and come and go
		cfg.HostCores = max(c.HostCores, fewestCores)
	}
	cfg.PoolCores, cfg.Customs = c.FounderCores, c.Customs()
	cfg.Cores = make([]node.Core, c.Kernels())
	for id := range cfg.Cores {
		core := c.Core(id)
		cfg.Cores[id] = node.Core{
			Type: core.Type, Hertz: uint64(core.Clock), Extensions: c.Extensions(core), Memory: uint64(core.Memory),
		}
	}
	if c.HostMemory != nil {
		c.shareMemory(cfg.Cores)
	}
	return cfg
}
