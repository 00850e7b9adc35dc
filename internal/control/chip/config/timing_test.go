package config

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
)

const fourCores = "[[cores]]\ntype = 'a'\ncount = 4\n"

func parsed(t *testing.T, text string) Description {
	t.Helper()
	d, err := Parse(text)
	if err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	return d
}

func TestAChipWithNoModelIsStoredAsBefore(t *testing.T) {
	t.Parallel()
	for _, text := range []string{fourCores, fourCores + "model = 'simple'\nissue_width = 1\n[os]\nunmap = 'holders'"} {
		d := parsed(t, text)
		stored, _ := json.Marshal(d)
		written, _ := toml.Marshal(d)
		for _, key := range []string{"timing", "model", "fabric", "os", "cycles"} {
			if strings.Contains(string(stored), `"`+key+`"`) || strings.Contains(string(written), key+" =") || strings.Contains(string(written), key+"]") {
				t.Errorf("%q is in %s or in\n%s", key, stored, written)
			}
		}
		if len(d.Paces()) > 0 || d.HasFabric() || !d.Same(parsed(t, fourCores)) {
			t.Errorf("%q gives %+v", text, d)
		}
	}
}

func TestKeysChangeOnlyThemselvesInAModel(t *testing.T) {
	t.Parallel()
	for name, want := range models() {
		got := parsed(t, fourCores+"model = '"+name+"'\nmisses = 7\ncycles = {divide = 11.5, taken_branch = 0}\n"+fourCores).Cores
		want.Misses, want.Cycles.Divide, want.Cycles.TakenBranch = 7, 11.5, 0
		if got[0].Timing != want || got[1].Timing != (Timing{}) {
			t.Errorf("%s gives %+v", name, got)
		}
	}
}

func TestAModelAsPeopleTypeIt(t *testing.T) {
	t.Parallel()
	clean := parsed(t, "[fabric]\ntopology = 'mesh 2x2'\nlink = '1500MB/s'\nsend_cycles = 0\n[os]\nunmap = 'broadcast'\n"+
		fourCores+"model = 'x60'\nl1d = '64KiB'\nl2 = 'none'\nprefetch = 'none'\n[cores.cycles]\ndivide = 12.0\ntaken_branch = 0")
	written, err := toml.Marshal(clean)
	if err != nil {
		t.Fatal(err)
	}
	typed := "fabric = {Topology = ' Mesh 2 × 2', link = '1.5 GB / s', send_cycles = 0}\r\nos.unmap = 'Broadcast '\r\n" +
		fourCores + "Model = ' X60'\nL1D = '64k'\nl2 = 'None'\nprefetch = 'NONE'\ncycles.divide = 12\ncycles.taken_branch = 0"
	for _, text := range []string{typed, string(written)} {
		if got := parsed(t, text); !reflect.DeepEqual(got, clean) {
			t.Errorf("%q gives %+v", text, got)
		}
	}
	var stored Description
	if text, err := json.Marshal(clean); err != nil || json.Unmarshal(text, &stored) != nil || !reflect.DeepEqual(stored, clean) {
		t.Errorf("%s gives %+v, %v", text, stored, err)
	}
	if other := parsed(t, strings.Replace(typed, "Broadcast", "holders", 1)); other.Same(clean) {
		t.Error("two designs are taken for one chip")
	}
}

func TestABadKeyOfTheModelIsNamed(t *testing.T) {
	t.Parallel()
	const fabric = fourCores + "[fabric]\n"
	var manyClocks string
	for i := range maxTimings + 1 {
		manyClocks += fourCores + "model = 'x60'\nclock = '1" + strings.Repeat("0", i%6) + []string{"Hz", "1Hz", "2Hz"}[i/6] + "'\n"
	}
	for _, c := range [][2]string{
		{fourCores + "model = 'x6'", `cores.model is "x6", and must be one of "a100", "c908", "c920", "minor"`},
		{fourCores + "model = ''", "cores.model"},
		{fourCores + "model = 60", "cores.model"},
		{fourCores + "issue_witdh = 2", `unknown key "cores.issue_witdh"`},
		{fourCores + "issue_width = 0", "issue_width is 0, and must be from 1 to 16"},
		{fourCores + "window = 5000", "window is 5000"},
		{fourCores + "misses = -1", "misses is -1"},
		{fourCores + "l1d = 32768", "cores.l1d"},
		{fourCores + "l1d = '30kB'", "l1d is 30kB"},
		{fourCores + "l1d = '1TiB'", "l1d is 1TiB"},
		{fourCores + "l1_ways = 0", "l1_ways is 0"},
		{fourCores + "l2 = '1MiB'", "l2 would never be used"},
		{fourCores + "l1d = '32KiB'\nl3 = '1MiB'", "l3 needs an l2"},
		{fourCores + "prefetch = 'yes'", "prefetch"},
		{fourCores + "prefetch = true", "prefetch"},
		{fourCores + "memory_latency = '1s'", "memory_latency is 1s"},
		{fourCores + "memory_bandwidth = '8GB'", "cores.memory_bandwidth"},
		{fourCores + "cycles = 3", "cores.cycles"},
		{fourCores + "cycles = {div = 3}", `unknown key "cores.cycles.div"`},
		{fourCores + "cycles = {divide = -1}", "cycles.divide is -1"},
		{fourCores + "cycles = {load = nan}", "cycles.load is NaN"},
		{fourCores + "vector = {gather = inf}", "vector.gather is +Inf"},
		{fourCores + "vector = {misaligned_store = -1}", "vector.misaligned_store is -1"},
		{fourCores + "vector = {units = 17}", "vector.units is 17"},
		{fourCores + "vector = {queue = 65}", "vector.queue is 65"},
		{fourCores + "vector = {queue = 1.5}", "cores.vector.queue"},
		{fourCores + "vector = {store_unit = 1}", "cores.vector.store_unit"},
		{manyClocks, "17 different models or clocks"},
		{fabric + "topology = 'hypercube'", "fabric.topology"},
		{fabric + "topology = 'mesh 0x4'", "fabric.topology"},
		{fabric + "topology = 'mesh 4x4'", `fabric.topology is "mesh 4x4", and there are 4 cores`},
		{fabric + "hops = '5ns'", `unknown key "fabric.hops"`},
		{fabric + "hop = 5", "fabric.hop"},
		{fabric + "hop = '1s'", "fabric.hop is 1s"},
		{fabric + "link = '0GB/s'", "fabric.link"},
		{fabric + "link = '100Gb/s'", "bits"},
		{fabric + "send_cycles = -1", "fabric.send_cycles is -1"},
		{"latency = '1us'\n" + fabric, "latency"},
		{fabric + "[costs]\npage_transfer = '1us'", "costs.page_transfer"},
		{fabric + "[os]\nunmap = 'all'", "os.unmap"},
		{fabric + "[os]\nrevoke = ''", "os.revoke"},
		{fabric + "[os]\nhot_pages = 'held'", "os.hot_pages"},
		{fabric + "[os]\nreplicas = 0", "os.replicas is 0"},
		{fabric + "[os]\nreplicas = 5", "only 4 cores"},
		{fourCores + "[os]\nunmap = 'broadcast'", "[fabric]"},
	} {
		if _, err := Parse(c[0]); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%q gives %v, and not %q", strings.TrimPrefix(c[0], fourCores), err, c[1])
		}
	}
}
