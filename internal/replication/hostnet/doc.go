// Package hostnet is the network between a chip's hosts, and the way from any program to an instance's socket.
//
//	chip.go, membership.go, addresses.go, faults.go   who the hosts are, as the state folder has it
//	socket.go                                         frames, and the sockets of this host
//	hosts.go, key.go, users.go, lobby.go              a host's one port, and who may call it
//	links.go, relayed.go, dial.go, liveness.go        the way to a host, directly or round a broken link
//	exchange.go, switchboard.go, outlet.go, wire.go   the frames between instances of different hosts
//	median.go, steady.go, offset.go                   the date and the monotonic time that the hosts share
package hostnet
