package fs

import "rookery/internal/kernel/node"

// A question goes by a path, and meets ESTALE if the host has changed that first. No call on Linux loses such a race.
//
// Invariant: a try counts only if the host has left the path alone since the last. The error is then the host's own, as on NFS.

// These are how many such tries there may be in a row. A question gives up early, since its tries can be what keeps the chip's names out of
// date where folders overlap, and its call then starts again. A change of names has no such second chance.
const questionsInVain, changesInVain = 8, 256

// A race is the tries for one path.
type race struct {
	// way is the sum of the ctimes of its directories.
	way    int64
	inVain int
}

// isLost follows a try that has met ESTALE beneath a directory, and reports whether it was the last.
func (r *race) isLost(g *gateway, most int, dirs ...node.Name) bool {
	var way int64
	for _, dir := range dirs {
		g.eachAbove(dir, func(_ node.Name, above *hostFile) { way += above.seen.Version.Ctime })
	}
	if way != r.way {
		*r = race{way: way}
	}
	r.inVain++
	return r.inVain > most
}

// losesRace is isLost for a change of names, whose call remembers nothing when it starts again.
func (f *folder) losesRace(g *gateway, names [2]hostName) bool {
	const mostRemembered = 1 << 16
	if f.races == nil || len(f.races) == mostRemembered {
		f.races = map[[2]hostName]race{}
	}
	r := f.races[names]
	lost := r.isLost(g, changesInVain, names[0].Dir, names[1].Dir)
	if f.races[names] = r; lost {
		delete(f.races, names)
	}
	return lost
}
