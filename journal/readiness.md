# Readiness is asked for, never pushed

## The problem

`poll` and `epoll` wait for files whose homes are on other kernels. Go's runtime needs edges, and waits from whichever thread is free.
And a call that has returned must be visible everywhere: after a `write` on one kernel, a `poll` with no timeout on another must see it.

## Options

Only the second was built, so there are counts here and no times.

- **Push.** A file tells each epoll that watches it, as on Linux. The notice may still be on its way when the writer's call returns
  and a third kernel polls. So either every write waits for its watchers, or every wait asks the homes after all. Registrations
  must also be taken back on close, on revoke and on delete.
- **Ask.** A waiter sends one request to each home, which answers when one of its files is ready. A file keeps two counters, of
  arrivals and of departures, and an edge is a counter that differs from what the epoll last delivered.

Asking makes `poll`, `select` and `epoll` one piece of code (`internal/kernel/poll/wait.go`), and leaves nothing at a file's home
between waits. A wait on h other homes sends h messages. The first answer interrupts the others, so waking costs 2h - 1 more
(`TestWaitAsksEachHomeOnce`): one hop if there is one home, and otherwise three.

## The price

An `epoll_wait` takes time in proportion to all that the epoll holds, where Linux takes time for what is ready. For a build and for
Go's tools that is a handful of descriptors. A server with ten thousand connections would want a ready list for the files that
share the epoll's kernel.
