// Package snapshot writes and reads the checkpoints of a machine. A chain is a file with a whole checkpoint and its deltas
// (checkpoint.go). Its blocks are compressed (block.go) in a pipeline (pack.go), and a running machine may read them
// back (archive.go). Package replica decides when to take one, and copies it to the backups.
package snapshot
