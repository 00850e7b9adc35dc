// Package replica is the survival layer: it makes kernels that can be killed look like kernels
// that never fail. It does no I/O of its own, and knows a kernel only as a machine.Machine.
//
// A Node is one instance. It has a seat in a few groups, and each group keeps the Raft log of one
// kernel. The group's leader turns the messages that reach the kernel into windows (windows.go), and
// an Engine executes each at once (engine.go, ahead.go). Windows reach the other seats ahead of Raft (append.go, shipping.go).
// What the machine sends leaves on numbered channels (package channel, post.go, attach.go), through the seats that commit it (relay.go).
// The log (package wal) is cut short behind checkpoints
// (package snapshot, ship.go), for which room is claimed first (room.go).
//
// When things fail: a backup notices (watch.go) and takes the kernel over if it has room (memory.go) and has not too many (dealing.go), a restarted seat rejoins
// (join.go) and gets its kernel back (handback.go), a group without a quorum starts a new epoch
// (recovery.go), the minority side of a cut stops (majority.go, inbox.go), and a kernel that
// diverges (channel/digest.go) or panics halts (halt.go).
//
// When hosts come and go the Layout changes (placement.go, mover.go) and seats move (reseat.go). A slow host keeps its
// seats, and leads nothing (ailing.go).
//
// docs/design.md states the rules, spec/ checks them, and ../README.md follows a take-over
// through this code.
package replica
