package main

import (
	"errors"
	"strconv"
	"strings"
)

// priority is the value of --priority.
type priority struct{ level *int }

var namedPriorities = map[string]int{"low": -10, "normal": 0, "high": 10}

func (p priority) Set(text string) (err error) {
	if level, named := namedPriorities[strings.ToLower(text)]; named {
		*p.level = level
	} else if *p.level, err = strconv.Atoi(text); err != nil {
		return errors.New("give low, normal, high or a whole number")
	}
	return nil
}

func (p priority) String() string { return strconv.Itoa(*p.level) }
func (priority) Type() string     { return "level" }
