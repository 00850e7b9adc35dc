package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"strconv"
	"strings"
)

// usualCores is what a test in real time gets, unless needs.txt says otherwise.
const usualCores = 2

// A need is a line of needs.txt.
type need struct {
	cores     int // 0 for all that its pool has
	parallel  int // the subtests that run at once
	seconds   int // about how long it takes
	first     bool
	manyPorts bool
}

//go:embed needs.txt
var needsText string

// parseNeeds gives the needs by "FOLDER TEST". The test * stands for the package's others.
func parseNeeds(text string) (map[string]need, error) {
	needs := map[string]need{}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if len(words) < 3 {
			return nil, fmt.Errorf("needs.txt: %q has no need", line)
		}
		var n need
		numbers := map[string]*int{"cores": &n.cores, "parallel": &n.parallel, "seconds": &n.seconds}
		for _, word := range words[2:] {
			key, text, _ := strings.Cut(word, "=")
			value, err := strconv.Atoi(text)
			switch {
			case word == "first":
				n.first = true
			case word == "many-ports":
				n.manyPorts = true
			case numbers[key] == nil || err != nil || value < 1:
				return nil, fmt.Errorf("needs.txt: %q is no need", word)
			default:
				*numbers[key] = value
			}
		}
		needs[words[0]+" "+words[1]] = n
	}
	return needs, nil
}

func needOf(needs map[string]need, folder, test string) need {
	n := needs[folder+" "+test]
	n.cores = cmp.Or(n.cores, needs[folder+" *"].cores, usualCores)
	n.parallel = cmp.Or(n.parallel, n.cores)
	return n
}
