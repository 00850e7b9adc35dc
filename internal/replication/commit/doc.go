// Package commit has the rules by which an entry of a kernel's log comes to count: when mail that rests on it may reach another
// kernel, when output that shows it may leave the chip, and what becomes of it if the power fails.
//
// It has no I/O, clock, goroutine or random source, and does not use Raft. Package replica tells it what has happened, and does
// what it decides. Its parts share only the types of mode.go and stamp.go.
//
// The rules are numbered as in journal/the-new-commit.md. spec/relay and spec/stable check them.
package commit
