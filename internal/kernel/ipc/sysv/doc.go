// Package sysv is System V IPC: message queues, sets of semaphores, and segments of shared memory.
//
// An object is homed where it was made, its identifier says where that is (table.go), and every call on it
// is served there. So a call is atomic, and visible everywhere when it returns. A key has a home of its own,
// which follows from the key (keys.go). No kernel knows of all objects, and a list of them asks every kernel.
//
// A segment's pages are an ordinary vm.Object. What needs care is the count of its attachments (attach.go).
//
// Owners and modes are checked at the home (permission.go). journal/system-v-ipc.md has the reasons.
package sysv
