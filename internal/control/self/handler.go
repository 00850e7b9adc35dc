//go:build amd64 || arm64

package self

// handler returns the address of NotifyOfOthers' handler.
func handler() uint64
