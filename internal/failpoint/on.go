//go:build failpoints

package failpoint

import (
	"os"
	"slices"
	"strings"
)

// Compiled says whether this build has the bugs.
const Compiled = true

// enabled never changes, so a kernel with a bug is still deterministic.
var enabled = strings.Split(os.Getenv(Variable), ",")

// On reports whether a bug is switched on.
func On(name Name) bool { return slices.Contains(enabled, string(name)) }
