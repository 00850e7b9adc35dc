// Package socket holds unix sockets, and TCP and UDP on the loopback addresses. There are no packets:
// the families differ only in their addresses and in a few rules of closing.
//
// Both ends of a connection live on one kernel, at first the home of the socket that connected. The server's
// end is made there, and waits in the listener's queue as a caps.Ticket. So a connection is as simple
// as a pipe, and needs no credits, acknowledgements or half-closed handshake between kernels.
//
// A job may also have TCP connections that leave the chip: see uplink.go.
//
// A datagram goes to the home of the socket that receives it.
//
// A name (a port, an abstract name, or a socket node in the file tree) has a home of its own,
// which follows from the name and knows the sockets that are bound to it (names.go).
package socket
