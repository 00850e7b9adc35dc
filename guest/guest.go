// Package guest holds the sources of the programs that run on the chip: rookery.h, the tests under
// tests/, and the benchmarks under workloads/.
package guest

import "embed"

// Workloads holds the benchmarks' C sources and the headers that they need, laid out as here.
//
//go:embed *.h workloads
var Workloads embed.FS
