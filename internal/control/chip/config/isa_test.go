package config

import (
	"strings"
	"testing"
)

func TestISAIsReadAsByGCC(t *testing.T) {
	for text, want := range map[string]string{
		"rv64gc":                        "rv64gc",
		"RV64IMAFDC":                    "rv64gc",
		"rv64icdam":                     "rv64gc",
		"rv64g_c":                       "rv64gc",
		"rv64gczbb":                     "rv64gc_zbb",
		"rv64gcb":                       "rv64gc_zba_zbb_zbs",
		"rv64g_zicond_zba1p0_c2_zbs1":   "rv64gc_zba_zbs_zicond",
		"rva20u64":                      "rv64gc",
		"rva20u64_zbb_b":                "rv64gc_zba_zbb_zbs",
		"rv64gc_zvfh_v_zvl512b_zvl256b": "rv64gcv_zfhmin_zvfhmin_zvfh_zvl512b",
		"rva22u64":                      "rv64gc_zba_zbb_zbs_zicbom_zicboz_zihpm_zfhmin_zicbop_zic64b_za64rs_zkt",
		"rva23u64": "rv64gcv_zba_zbb_zbs_zicond_zcb_zcmop_zimop_zawrs_zicbom_zicboz_zihpm_zfa_zfhmin_supm_zvkb_zvbb_zvfhmin_" +
			"zicbop_zihintntl_zic64b_za64rs_zkt_zvkt",
		// This is what gcc writes into an object.
		"rv64i2p1_m2p0_a2p1_f2p2_d2p2_c2p0_zicsr2p0_zifencei2p0_zmmul1p0_zaamo1p0_zalrsc1p0": "rv64gc",
	} {
		var isa ISA
		if err := isa.UnmarshalText([]byte(text)); err != nil || isa.String() != want {
			t.Errorf("%s gives %s, %v", text, isa, err)
		}
	}
}

func TestISAIsRefusedForItsRealFault(t *testing.T) {
	for text, want := range map[string]string{
		"rv64gcv_zvbc":       `the extension "zvbc", which Rookery lacks`,
		"rv64gc_zve32x":      `the extension "zve32x" without "v"`,
		"rv64gcq2p2h":        `the extensions "q", "h", which`,
		"rv64gc_xtheadba1p0": `the extension "xtheadba", which`,
		"rva20u64_zvl65536b": `"zvl65536b"`,
		"rv64gc_zbazbb":      `"zbazbb"`,
		"rv64imac":           `leaves out the extensions "f", "d"`,
		"rv64gc_zba,zbb":     `has "zba,zbb" where`,
		"rv32gc":             "must start with rv64",
		"rva99u64":           "rva20u64",
	} {
		if err := new(ISA).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, which does not say %s", text, err, want)
		}
	}
}
