//go:build !amd64 && !arm64

package self

func handler() uint64 { return 0 }
