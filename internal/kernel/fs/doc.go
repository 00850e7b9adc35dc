// Package fs is the one file tree that all kernels share (docs/design.md, section 4).
//
// The tree is made of volumes. The image is immutable, so a lookup there sends nothing. /tmp,
// /var/tmp, /dev/shm and /root are one writable volume, and each job's /job is another, which starts
// as an immutable tree, its base. /dev, /proc and /sys are computed by Providers. A folder of the host's
// is a live volume, which caches what its server says: see folder.go. Guests may mount more: see mount_table.go.
//
// # Names
//
// The names of a writable directory live in a shard at the directory's home. A shard holds only how
// the directory differs from its base. A hot directory is spread over many shards, by hash of the name.
//
// Names fall into classes by their suffix, and other kernels are granted whole classes: every name
// that is there, and thereby every name that is not. So a compiler's probes for headers cost one round
// trip for each directory, and making an object file disturbs none of those who probe.
//
// Where files are short-lived, the kernel that makes one is lent its name, and renames and removes it with
// no message (loan.go). A thread whose names all begin alike is lent that prefix, and makes them with none too (prefix.go).
//
// A task holds at most two names, the two of a rename or a link, and waits for the second only if it sorts
// after the first. Where else it would have to wait for a name, it lets go and starts again.
//
// # Files
//
// An inode is homed where it was made, and its attributes are granted, with its bytes if they are few.
// A file of the base has no inode until it is wanted: while the grant of its name shows no change, any
// kernel reads it from the base. An inode lives while it has a link, is open anywhere, or is granted to
// a kernel, which may therefore open it without a word. A working directory counts as open (removed.go).
//
// # Where to read
//
// A call starts at Path (walk.go), and goes on in query.go, open.go, make.go, link.go, remove.go, rename.go or update.go.
// Names are granted in lookup.go and kept in view.go, and every change of one goes through claim.go at its shard
// (shard.go). For inodes, attributes.go has the grants and update.go the changes, and scan.go grants them in bulk. stores.go dates the stores
// through a mapping, permission.go and reliance.go say who may do what, and busy.go keeps a file from being run and written at once. long.go keeps a write of many chunks whole.
package fs
