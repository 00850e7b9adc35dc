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

## What one home does not know

Three answers were wrong because a wait asked only the file's home.

- A unix datagram socket is writable if its *peer* has room, and a signalfd is readable if the *polling thread* has a signal. The first
  always polled as writable across kernels. The second showed the signals of the process that made it, so a child that polled hung. Such a
  file now names the kernels that know the rest, and the wait asks those too (`poll/relay.go`). A signalfd no longer ties its process down.
- An epoll is told nothing, so it had no edges of its own for an outer epoll. They are now counted when somebody looks (`poll/nested.go`).
- With nothing registered at a file, `EPOLLEXCLUSIVE` had no list to wake one of. But all who sleep on a file are stepped in turn at its home,
  so the first takes the change and the rest sleep on (`poll/exclusive.go`). A wait that begins later still sees the event. Linux promises
  "one or more", and does not show it to an epoll that it passed over.
