package config

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
)

const twoCores = "[[cores]]\ntype = 'a'\ncount = 2\n"

func TestQuantitiesTakeTheirOrdinarySpellings(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]time.Duration{
		"1us": 1000, "1 us": 1000, "1µs": 1000, "1μs": 1000, " 0.3 US ": 300, "1e3ns": 1000, "2 min": 2 * time.Minute,
		"1h30m": 90 * time.Minute, "1m0s": time.Minute, "20 seconds": 20 * time.Second, "365d": 8760 * time.Hour, "0": 0, "0s": 0,
	} {
		if got, err := ParseDuration(text); got != want || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for text, want := range map[string]Bytes{
		"4GiB": 4 << 30, "4 gib": 4 << 30, "4G": 4 << 30, "4Gi": 4 << 30, "512m": 512 << 20, "4GB": 4e9, "2000KB": 2e6, "0.1GiB": 107374182,
	} {
		var got Bytes
		if err := got.UnmarshalText([]byte(text)); got != want || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func TestAChipFileAsPeopleTypeIt(t *testing.T) {
	t.Parallel()
	clean, err := Parse("latency = '2us'\ndurability = 'power'\n" + twoCores + "clock = '1500MHz'\nisa = 'rv64gcv'")
	if err != nil || clean.MessageLatency() != 2*time.Microsecond || clean.Cores[0].VLEN != 128 {
		t.Fatalf("got %+v, %v", clean, err)
	}
	written, err := toml.Marshal(clean)
	if err != nil {
		t.Fatal(err)
	}
	typed := "\ufeff# it's mine.......... [[[[[[[[[[\r\nLatency = \"2 µs\"\r\ndurability = 'Power'\r\n" +
		"cores = [{type = '''a''', count = 2, clock = '1.5 Ghz ', isa = ' RV64GCV'}]"
	for _, text := range []string{typed, string(written)} {
		if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, clean) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func TestNoValueOfAChipFileIsTakenForAnother(t *testing.T) {
	t.Parallel()
	const host = twoCores + "[[hosts]]\nname = 'h'\n"
	for _, c := range [][2]string{
		{"[costs]\ncall_cycles = -1\n" + twoCores, "costs.call_cycles is -1"},
		{"[costs]\nfork_cycles = 1.5\n" + twoCores, "fork_cycles"},
		{"[costs]\ncall = 1\n" + twoCores, "unknown key"},
		{"[costs]\npage_transfer = 5\n" + twoCores, "with a unit"},
		{"latency = 2\n" + twoCores, "with a unit"},
		{"latency = '0ns'\n" + twoCores, "at least 1ns"},
		{"latency = '0.5ns'\n" + twoCores, "whole number of ns"},
		{"latency = '2.5ns'\n" + twoCores, "whole number of ns"},
		{"latency = '-1us'\n" + twoCores, "positive"},
		{"latency = '9999999h'\n" + twoCores, "limit"},
		{"lost_after = 20000000000\n" + twoCores, "with a unit"},
		{"lost_after = '0s'\n" + twoCores, "at least"},
		{"durability = ''\n" + twoCores, `"power"`},
		{"least_moves = 9999999999\n" + twoCores, "from 0 to"},
		{twoCores + "latency = '1us'", "before the first table"},
		{twoCores + "Count = 3", "twice"},
		{twoCores + "[[Cores]]\ntype = 'b'\ncount = 1", "twice"},
		{twoCores + "isa = 'rv64gcv'\nvlen = 0", "power of two"},
		{twoCores + "isa = 'rv64gcv0p7'", "draft"},
		{twoCores + "clock = '1,5GHz'", "with a unit"},
		{twoCores + "clock = '1.5Hz'", "whole number of Hz"},
		{twoCores + "memory = 4096", "with a unit"},
		{twoCores + "memory = '99999999TiB'", "limit"},
		{"[[cores]]\ncount = 1\ntype = \"a\\nb\"", "control character"},
		{host + "address = 'h:0'", "from 1 to 65535"},
		{host + "address = 'h:'", "from 1 to 65535"},
		{host + "address = 'h:74000'", "from 1 to 65535"},
		{"[" + strings.Repeat("a", 30000) + "]", "limit of 64"},
		{"'" + strings.Repeat("a", 30000) + "' = {}", "limit of 64"},
		{"cores = [" + strings.Repeat("{},", 30000), "limit of 50000"},
		{"a" + strings.Repeat(".a", 30000) + "=1", "limit of 8"},
		{"a" + strings.Repeat(`."="`, 30000) + "=1", "limit of 8"},
		{"a=" + strings.Repeat("[']',\n", 30000), "limit of 8"},
		{"a=" + strings.Repeat("{a=", 30000), "limit of 8"},
	} {
		if _, err := Parse(c[0]); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.80q gives %v, which does not say %q", c[0], err, c[1])
		}
	}
	if _, err := Load("/dev/zero"); err == nil || !strings.Contains(err.Error(), "limit of 1 MiB") {
		t.Errorf("a file with no end gives %v", err)
	}
}

func TestCostsThatAreNotGivenKeepTheirDefaults(t *testing.T) {
	t.Parallel()
	d, err := Parse("latency = '3us'\n[costs]\ncall_cycles = 0\n" + twoCores)
	want := defaultCosts
	want.CallCycles, want.PageTransfer = 0, Duration(6*time.Microsecond)
	if err != nil || d.ModelCosts() != want {
		t.Errorf("got %+v, %v", d.ModelCosts(), err)
	}
}
