// Package wal is a seat's write-ahead log: the entries since its checkpoint, in memory (log.go) and in files (store.go).
//
// A keeper puts all its logs in one journal, so that they share each write and sync (journal.go). Labels and blanks tell a torn
// write from damage (label.go, blank.go) when the files are opened again (reopen.go, damage.go). A log's lineage tells a disk
// of another history (lineage.go), and its mark an old copy (mark.go). Package replica decides what to do about those.
package wal
