// Package chips holds the chip files that are built into the binary.
package chips

import _ "embed"

// Corvid is the text of corvid.toml.
//
//go:embed corvid.toml
var Corvid string

// RVA23 is the text of rva23.toml.
//
//go:embed rva23.toml
var RVA23 string
