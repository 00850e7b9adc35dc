package check

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/replica"
)

func TestDiary(t *testing.T) {
	c := &chip.Chip{Dir: statedir.Dir{Description: config.Description{Cores: []config.CoreType{{Count: 6}}, Hosts: []config.Host{{Name: "a"}, {Name: "b"}, {Name: "c"}}}}}
	witnesses := []*agent{{id: 0, Agent: Agent{Via: 0}}, {id: 1, Agent: Agent{Via: 4}}, {id: 2, Agent: Agent{Via: Anywhere}}}
	read := func(text string) ([]Fault, error) { return readDiary(text, c, nil, time.Unix(100, 0), witnesses) }

	got, err := read("101 cut b\n103.5 end\n\n104 pause a\n105 lossy\n107 end\n")
	want := []Fault{
		{Kind: "cut", What: "cut b", Start: time.Second, End: 3500 * time.Millisecond, Isolated: []int{1, 4}, Spared: []int{0, 2}},
		{Kind: "pause", What: "pause a", Start: 4 * time.Second, End: 5 * time.Second, Spared: []int{1, 2}},
		{Kind: "lossy", What: "lossy", Start: 5 * time.Second, End: 7 * time.Second},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, %v", got, err)
	}
	for text, complaint := range map[string]string{"101 cut b\n": `no "end"`, "101 cut d\n102 end\n": "no host", "cut b\n": "Unix time"} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q: got %v, want a complaint with %q", text, err, complaint)
		}
	}
}

func TestADiaryMeansTheInstancesThatAHostHadThen(t *testing.T) {
	c := &chip.Chip{Dir: statedir.Dir{Description: config.Description{Cores: []config.CoreType{{Count: 4}}, Hosts: []config.Host{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}}}}
	layouts := []layoutAt{{0, c.Layout()}, {3 * time.Second, c.Layout().Apply(replica.Change{Kind: replica.Lose, Host: 1})}}
	got, err := readDiary("101 cut b\n102 end\n104 cut b\n105 end\n", c, layouts, time.Unix(100, 0), nil)
	if err != nil || !reflect.DeepEqual(got[0].Isolated, []int{1}) || got[1].Isolated != nil {
		t.Errorf("got %#v, %v", got, err)
	}
}
