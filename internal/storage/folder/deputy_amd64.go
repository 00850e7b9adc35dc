package folder

// startDeputy returns its pid, or a negative error. The list ends with nil, and must stay in memory until the deputy has ended.
func startDeputy(list **step) int
