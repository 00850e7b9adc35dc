//go:build amd64 || arm64

package self

// handler returns the address of the signals' handler.
func handler() uint64
