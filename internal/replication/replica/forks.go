package replica

import "rookery/internal/replication/wal"

// forksAmong lists the logs that count as empty and bad: each that has parted ways with others, if they and the disks in doubt would be too many bad ones.
// One that is merely ahead of the others has not parted ways: they may be old copies.
func forksAmong(reports []*report) (forks []*report) {
	for _, r := range reports {
		against, doubted := 0, 0
		for _, other := range reports {
			if r.lineage.Lacks(other.lineage) && other.lineage.Lacks(r.lineage) {
				against++
			} else if other != r && other.doubt != "" {
				doubted++
			}
		}
		if against > 0 && against+doubted > len(reports)/2 {
			forks = append(forks, r)
		}
	}
	return forks
}

// nextLineage is that of the epoch which a recovery begins.
func nextLineage(reports []*report, next wal.Founding) wal.Lineage {
	all := wal.Lineage{next}
	for _, r := range reports {
		all = wal.Merged(all, r.lineage)
	}
	return all
}
