package tuning

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"
)

func TestEachSwitchHasANameOfItsOwn(t *testing.T) {
	for s := range All.Each() {
		if set, err := Parse(s.String()); err != nil || set != SetOf(s) {
			t.Errorf("switch %d is named %q, which stands for %q: %v", s, s, set, err)
		}
	}
}

func TestParse(t *testing.T) {
	if set, err := Parse("ration, pairs,"); err != nil || set != SetOf(Pairs, Ration) {
		t.Errorf("got %q: %v", set, err)
	}
	if _, err := Parse("pairs,pears"); err == nil || !strings.Contains(err.Error(), `"pears"`) {
		t.Errorf("an unknown name gives %v", err)
	}
}

func TestAStoredSetOutlivesItsSwitches(t *testing.T) {
	var set Set
	if err := json.Unmarshal([]byte(`["ration", "since-deleted", "pairs"]`), &set); err != nil {
		t.Fatal(err)
	}
	if text, _ := json.Marshal(set); string(text) != `["pairs","ration"]` {
		t.Errorf("it is stored again as %s", text)
	}
}

func TestOnlyWhatIsOnIsUsedAndCounted(t *testing.T) {
	b := Without(SetOf(Pairs))
	if b.Use(Pairs) || !b.Use(Ration) || !b.Use(Ration) || !maps.Equal(b.Uses(), Uses{"ration": 2}) {
		t.Errorf("the uses are %v", b.Uses())
	}
}
