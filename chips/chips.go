// Package chips holds the chip files that are built into the binary.
package chips

import (
	_ "embed"
	"maps"
	"slices"
)

// Corvid is the text of corvid.toml.
//
//go:embed corvid.toml
var Corvid string

// RVA23 is the text of rva23.toml.
//
//go:embed rva23.toml
var RVA23 string

// Models is the text of cores/models.toml, which has the named models of cores.
//
//go:embed cores/models.toml
var Models string

// BuiltIn has the text of each chip that --chip knows by name.
var BuiltIn = map[string]string{"corvid": Corvid, "rva23": RVA23}

// Names lists the built-in chips in order.
func Names() []string { return slices.Sorted(maps.Keys(BuiltIn)) }
