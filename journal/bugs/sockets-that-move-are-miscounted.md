# /proc/net/unix missed or repeated a socket that was moving

**Cause.** Each kernel is asked at a moment of its own. A connection that is lodged elsewhere, or goes along with its process, can be in a message just then, or be on two kernels in turn.

| design | |
|---|---|
| ask again until departures and arrivals balance | never ends on a chip where something is always moving |
| the kernel that it left lists it as it was | stale queues, and a closed socket lingers |
| the kernel that made it knows that it is open, and all are asked again for just the missing | chosen. It costs one message when a socket is closed away from there |

Repeats are dropped by the socket's name, which no move changes.

**Beside it.** `ss` showed 0 as every unix socket's Send-Q, and `SIOCOUTQ` and `SO_PEEK_OFF` were refused. The queue is now worked out from the inboxes when asked, with Linux's sizes of buffers.
An inbox joins adjoining writes to a stream, so their overhead counts once, where Linux counts it for each. To keep them apart would cost every write a record.

**Test.** `unix_table_has_a_moving_socket_once`, `send_queue_has_what_is_unread` and `peeks_go_on_from_their_offset` in guest/tests/network.c.
