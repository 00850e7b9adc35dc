package syscalls

func init() { declare(Syscall{Name: "stamp", Run: sysStamp}) }

// sysStamp lets the host time a benchmark's calls. To the kernel and the guest it does nothing.
func sysStamp(c *Call) (uint64, error) {
	if c.Node.Stamp != nil {
		c.Node.Stamp([4]uint64(c.Args[:]), c.Node.Counters.Messages)
	}
	return 0, nil
}
