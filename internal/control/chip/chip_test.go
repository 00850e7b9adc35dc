package chip

import (
	"slices"
	"strings"
	"testing"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile"
)

func TestParseInstances(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{Description: config.Corvid(8)}}
	if ids, err := c.ParseInstances("5,0-2", "2", "7"); err != nil || !slices.Equal(ids, []int{0, 1, 2, 5, 7}) {
		t.Errorf("got %v, %v", ids, err)
	}
	for _, text := range []string{"", "10", "0-99999999999", "3-1", "-1", "a", "1,"} {
		if ids, err := c.ParseInstances(text); err == nil {
			t.Errorf("%q gives %v", text, ids)
		}
	}
}

func TestBuildIsKnown(t *testing.T) {
	if id := hostfile.Build(); len(id) < 20 || !strings.Contains(id, "/") { // a hash of the whole program has none
		t.Errorf("this program's build id reads as %q", id)
	}
}
