package upgrade_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
)

func (s site) messages() int {
	var status struct{ Counters struct{ Messages int } }
	check(s.t, json.Unmarshal([]byte(s.do("status", "--json")), &status))
	return status.Counters.Messages
}

// From one kernel, each file of another would take a dozen messages.
func TestManyFilesAreCarriedWithoutAMessageEach(t *testing.T) {
	t.Parallel()
	const each = 3000
	old, archive := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "archive")
	old.guest("many", fmt.Sprint(each))
	before := old.messages()
	old.do("export", archive)
	if sent := old.messages() - before; sent > 3*each {
		t.Errorf("the export of %d files took %d messages", 3*each, sent)
	}
	now := newSite(t, thisVersion(t))
	now.do("up", "--from", archive, "--host-memory", "1GiB")
	same(t, "the files", now.files(), old.files())
}
