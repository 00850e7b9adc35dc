package hostfile

import (
	"bytes"
	"os"
	"strconv"
	"sync"
)

// MappingShares divides the mappings that Linux allows a process among the caches that could each use them all.
//
// Invariant: together they leave an eighth to what cannot do without: Go's runtime, which dies if it is refused one, and the
// guests' frames. The shares are fixed, since what the store and the translator have mapped cannot be taken back.
type MappingShares struct{ Windows, Store, Translations int64 }

// Mappings returns this process's shares.
var Mappings = sync.OnceValue(func() MappingShares {
	const usual = 65530
	text, _ := os.ReadFile("/proc/sys/vm/max_map_count")
	most, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
	if err != nil {
		most = usual
	}
	return MappingShares{Windows: most / 2, Store: min(most/4, usual/2), Translations: most / 8}
})
