// Package folder serves the host's folders to a chip. Package foldermsg has the protocol, and says what a server must do.
//
// A Pool has one server for each folder (pool.go). A server is one goroutine, which takes the chip's messages in order (server.go).
//
//	what the chip is told   listing.go, notices.go, watch.go, fetch.go, programs.go
//	which file is meant     place.go, ways.go, mounts.go, traits.go, case.go, twins.go
//	what it changes         change.go, names.go, bytes.go, attributes.go, override.go
//	when that goes wrong    conflict.go, refuge.go
//	exactly once            ledger.go, sync.go, replay.go
//	descriptors             budget.go, held.go, retained.go, follow.go, writing.go
//	locks and times         locks.go, clock.go, timeline.go
//
// Three rules hold everywhere:
//
//   - A file is reached only from the descriptor of the folder's top, or of a directory that a job has entered there,
//     by names that the guard has seen one at a time, and no link is followed (place.go, ways.go).
//   - A call that fails is an error. It never shows that a file is absent, or has changed.
//   - What Rookery itself trusts is out of every job's reach (guard.go).
package folder
