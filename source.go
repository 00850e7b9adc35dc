// Package rookery embeds the module's own source, by which a build knows which others it can work with: see internal/release.
// The command is in cmd/rookery.
package rookery

import "embed"

// Source has every file that can affect a chip's state, messages or replay. It is embedded because nothing that the go command
// records identifies a source tree: the build id also covers the folder and the flags, and the commit needs .git and misses edits.
//
// The patterns name files, not folders, which keeps out test binaries and editors' hidden files.
// TestSourceIsComplete fails if they miss a file.
//
//go:embed go.mod go.sum
//go:embed internal/*/[a-z]*.go internal/*/*/[a-z]*.go internal/*/*/*/[a-z]*.go internal/*/*/*/*/[a-z]*.go
//go:embed internal/*/[a-z]*.s internal/*/*/[a-z]*.s internal/*/*/*/[a-z]*.s
var Source embed.FS
