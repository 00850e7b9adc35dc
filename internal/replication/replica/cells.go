package replica

import "slices"

// The members are divided into cells of five to nine, and all the seats of a kernel are in one. So hosts that fail together
// stop a kernel only if they are of one cell. Smaller cells would leave too few to stand in for a lost host.
//
// Seats may be outside their cell after a change of hosts, until a PlanLevel or two have brought them in. No safety rests on cells.

const noCell = -1

func cellsFor(members int) int { return max(1, members/wideSeats) }

// cellOf deals the founders out in turn. Neighbours in the chip file are the likeliest to share a switch or a fuse.
func (l Layout) cellOf(host int) int {
	if l.placement == nil {
		return host % cellsFor(l.Hosts)
	}
	return l.placement.cellOf[host]
}

// isAstray reports whether a host is outside a kernel's cell.
func (l Layout) isAstray(kernel, host int) bool { return l.cellOf(host) != l.cellOf(l.HostOf(kernel)) }

func (l Layout) hasStrays() bool {
	for kernel := range l.Kernels {
		if slices.ContainsFunc(l.Seats(kernel), func(id int) bool { return l.isAstray(kernel, l.HostOf(id)) }) {
			return true
		}
	}
	return false
}

// mendCells follows a change of the members, and has as few change their cell as it can.
func (m *mover) mendCells() {
	members, cellOf := m.Members(), m.placement.cellOf
	cells, loose := make([][]int, max(cellsFor(len(members)), slices.Max(cellOf)+1)), []int(nil)
	for _, host := range members {
		if cell := cellOf[host]; cell == noCell {
			loose = append(loose, host)
		} else {
			cells[cell] = append(cells[cell], host)
		}
	}
	for {
		slices.SortStableFunc(cells, func(a, b []int) int { return len(b) - len(a) })
		switch last := len(cells) - 1; {
		case len(cells) > cellsFor(len(members)):
			cells, loose = cells[:last], append(loose, cells[last]...)
		case len(loose) > 0:
			cells[last], loose = append(cells[last], loose[0]), loose[1:]
		case last > 0 && len(cells[last]) < wideSeats:
			cells[0], loose = cells[0][1:], []int{cells[0][0]}
		default:
			for cell, hosts := range cells {
				for _, host := range hosts {
					cellOf[host] = cell
				}
			}
			return
		}
	}
}
