package caps

import "testing"

func TestAnOpenFileIsChargedOnceHoweverManyDescriptorsItHas(t *testing.T) {
	r := newRig(t, 1)
	table, pipe := r.tables[0], r.open(0, new(testFile))
	for range 10 {
		table.slots = append(table.slots, table.slots[pipe.fd])
	}
	if got := (Charges{r.capOf(pipe): 1 << 20}).Of(table); got != 1<<20 {
		t.Errorf("charged %d bytes for a pipe that holds 1 MiB", got)
	}
}
