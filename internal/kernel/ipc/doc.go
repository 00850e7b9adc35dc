// Package ipc holds the files through which processes reach each other: pipes, FIFOs, eventfd and
// timerfd here, and sockets and terminals in the packages below this folder.
//
// Each is on one kernel at a time, and every call on it is served there (see package caps). So what a
// call did is visible everywhere when it returns. Most can move to their users (roaming.go). The one grant is that of a stream's
// bytes to its reader (caps.ReadAhead).
// A reader takes data only in the step that answers it: one that is interrupted while it waits, on
// whatever kernel, has taken nothing. journal/ipc.md has the reasons.
package ipc
