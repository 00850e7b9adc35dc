// Package ipc holds the files through which processes reach each other: pipes, FIFOs, eventfd and
// timerfd here, and sockets and terminals in the packages below this folder.
//
// Each is homed where it was made, and every call on it is served there (see package caps). Nothing is
// granted, so there is no copy to recall, and what a call did is visible everywhere when it returns.
// A reader takes data only in the step that answers it: one that is interrupted while it waits, on
// whatever kernel, has taken nothing. journal/ipc.md has the reasons.
package ipc
