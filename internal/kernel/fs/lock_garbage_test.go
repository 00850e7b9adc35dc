package fs

import (
	"testing"

	"rookery/internal/abi"
)

func TestSettingALockMakesNoGarbage(t *testing.T) {
	var lt lockTable
	at := func(n int64) lock { return lock{Type: abi.F_WRLCK, First: 2 * n, Last: 2 * n} }
	for n := range int64(maxLocks) {
		lt.set(at(n))
	}
	if made := testing.AllocsPerRun(10, func() { lt.set(at(7)) }); made > 0 {
		t.Errorf("a lock among %d takes %v allocations", len(lt.locks), made)
	}
}
