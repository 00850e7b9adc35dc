//go:build !failpoints

package failpoint

// Compiled says whether this build has the bugs.
const Compiled = false

// On reports whether a bug is switched on.
func On(Name) bool { return false }
