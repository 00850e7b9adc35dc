// Package node is what every part of one kernel stands on: its identity, clock, messages and tasks.
//
// # The rules of kernel code
//
// A kernel is a deterministic state machine (docs/design.md, section 2). It has no goroutine, lock,
// socket, host clock or global random source, and never ranges over a map. All its state hangs from
// the Node, in Parts, and is saved by internal/codec: so it holds no funcs, no pointer to a field or
// an element, and only registered types in interfaces. Fields tagged `codec:"-"` are caches, and
// nothing that a guest or a peer can see may depend on them.
//
// # Waiting is data
//
// Whatever may have to wait is a Request: a struct whose Serve method is called, by a Task, again and
// again until it returns something other than ErrWait. Each call is a step. A step is atomic, starts
// from the top, and may come spuriously. What must be remembered between steps is a field of the
// struct. So a step first gathers what it needs, passing ErrWait up, and only then changes things,
// or notes in a field that it has done so.
//
// A task waits on a Queue, for a time, or for another kernel. There are three ways to reach one:
//
//   - Node.Tell sends a Notice, and waits for nothing.
//   - Do has a Request served once at a home, and remembers the answer in an Ask. If the home is this
//     kernel it is a plain call, so one piece of code serves both cases.
//   - Task.Fetch gets a grant. The answer installs a copy, and the next step finds it there.
//
// Messages arrive once and in order per pair of kernels, and every task that a message wakes has had
// its step before the next message is looked at. So a grant is always used before its recall is seen.
package node
