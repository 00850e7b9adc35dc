package fs

import "rookery/internal/abi"

// A confinement holds a walk to the RESOLVE_ flags of openat2.
//
// Invariant: in a walk that has a scope, ".." leads only back to where the walk has been. So no rename can let it out.
type confinement struct {
	resolve uint8
	trail   []Ref // the directories above the present one, from where the walk began
}

// Confine gives a new Path such flags.
func (p *Path) Confine(resolve uint8) {
	if resolve != 0 {
		p.confined = &confinement{resolve: resolve}
	}
}

func (c *confinement) has(flags uint8) bool { return c != nil && c.resolve&flags != 0 }

const scopes = abi.RESOLVE_BENEATH | abi.RESOLVE_IN_ROOT

// begin follows the choice of the first directory.
func (c *confinement) begin(p *Path) {
	if c.has(abi.RESOLVE_IN_ROOT) {
		if p.caller.Root = new(p.dir); p.mounts != nil {
			p.mounts.root.station = p.mounts.dir
		}
	}
}

// toRoot follows a jump to the root.
func (c *confinement) toRoot(p *Path, from Ref) error {
	if c.trail = nil; c.has(abi.RESOLVE_BENEATH) || c.has(abi.RESOLVE_NO_XDEV) && p.links > 0 && (from.Volume != p.dir.Volume || p.crossed()) {
		return abi.EXDEV
	}
	return nil
}

// pass judges what a name has stood for.
func (c *confinement) pass(p *Path, found Node, follow bool) error {
	link := follow && found.Type == abi.S_IFLNK
	switch magic, depth := link && found.Target == "", len(c.trail); {
	case link && c.has(abi.RESOLVE_NO_SYMLINKS), magic && c.has(abi.RESOLVE_NO_MAGICLINKS):
		return abi.ELOOP
	case magic && c.has(scopes), c.has(abi.RESOLVE_NO_XDEV) && (found.Volume != p.dir.Volume || p.crossed() || magic),
		p.name == ".." && depth == 0 && c.has(abi.RESOLVE_BENEATH):
		return abi.EXDEV
	case !c.has(scopes) || found.Type != abi.S_IFDIR || found.Ref == p.dir && !p.crossed():
	case p.name != "..":
		c.trail = append(c.trail, p.dir)
	case depth == 0 || c.trail[depth-1] != found.Ref:
		return abi.EAGAIN
	default:
		c.trail = c.trail[:depth-1]
	}
	return nil
}
