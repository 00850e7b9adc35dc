// Package chips holds the chip files that are built into the binary.
package chips

import _ "embed"

// Corvid is the text of corvid.toml.
//
//go:embed corvid.toml
var Corvid string
