// Package caps holds open file descriptions, which are capabilities (guest/rookery.h), and the
// descriptor tables that name them.
//
// NewRoot makes a capability for a File. The kernel on which it is called is the home of the File,
// of that root and of everything ever derived from it, whichever kernels hold them. Every use is an
// Operation served at that home, which is a plain call for a process that runs there. Only a pipe or the like
// may be lodged with another kernel, which then serves it (lodge.go).
//
// Three things are kept apart:
//
//   - A Cap is a name. It can be copied freely, and gives nothing: names travel, rights do not.
//     The home checks it at each use. Only a mapping is used without asking, under a grant,
//     and the bytes that a stream has lent or sent ahead to its reader (readahead.go, advance.go).
//   - A reference keeps a capability open. Table slots, mappings and Tickets are references. They are
//     counted so that making one never sends a message (count.go).
//   - A Table maps descriptors to Caps. It has a home too, which grants single slots (slots.go),
//     and delegates blocks of free ones (delegate.go).
package caps
