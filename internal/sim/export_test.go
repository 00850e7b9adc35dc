package sim

// Unwatch stops the shadow's objections from ending the run, to see what the chip notices by itself.
func (c *Chip) Unwatch() { c.history.ignored = true }
