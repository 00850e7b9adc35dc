// Package ipc holds the files through which processes reach each other: pipes, FIFOs, eventfd and
// timerfd here, and sockets and terminals in the packages below this folder.
//
// Each is homed where it was made, and every call on it is served there (see package caps). So what a
// call did is visible everywhere when it returns. The one grant is the loan of a stream's bytes to a reader that takes
// turns with its writer (caps.ReadAhead).
// A reader takes data only in the step that answers it: one that is interrupted while it waits, on
// whatever kernel, has taken nothing. journal/ipc.md has the reasons.
package ipc
