package footprint

//go:noescape
func prefetch(runs []uintptr)
