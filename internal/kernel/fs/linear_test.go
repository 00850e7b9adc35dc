package fs

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// checkLinear races calls, and checks that they took effect one at a time, each while it was under way.
// pick chooses a call, and says what it does to a model: the new state, the answer and the error.
func checkLinear[State comparable](c *chip, random *rand.Rand, first State, pick func(client int) (action, func(State) (State, any, error))) {
	const clients, calls = 6, 400
	var history []porcupine.Operation
	var pending [clients]porcupine.Operation
	clock, started := int64(0), 0
	c.race(random, clients, func(client int) action {
		if started++; started > calls {
			return nil
		}
		a, effect := pick(client)
		clock++
		pending[client] = porcupine.Operation{ClientId: client, Input: effect, Call: clock}
		return a
	}, func(client int, call *nodetest.Call) {
		clock++
		pending[client].Output, pending[client].Return = call, clock
		history = append(history, pending[client])
	})
	model := porcupine.Model{
		Init: func() any { return first },
		Step: func(state, input, output any) (bool, any) {
			next, answer, err := input.(func(State) (State, any, error))(state.(State))
			call := output.(*nodetest.Call)
			return err == call.Err && (answer == nil || answer == call.Answer), next
		},
	}
	if !porcupine.CheckOperations(model, history) {
		c.t.Fatal("the calls are not linearizable")
	}
}

// links is a model of six names, in three directories. Each is a symbolic link, or is empty.
type links [6]string

func (l links) rename(from, to int, flags uint32) (links, any, error) {
	switch {
	case l[from] == "", l[to] == "" && flags == abi.RENAME_EXCHANGE:
		return l, nil, abi.ENOENT
	case l[to] != "" && flags == abi.RENAME_NOREPLACE:
		return l, nil, abi.EEXIST
	case flags == abi.RENAME_EXCHANGE:
		l[from], l[to] = l[to], l[from]
	default:
		l[from], l[to] = "", l[from]
	}
	return l, nil, nil
}

func TestNamesAreLinearizable(t *testing.T) {
	eachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 4, nil, []string{"base/other"})
		dirs := [][]string{{"/job/base", "/job/a", "/job/b"}, {"/tmp", "/tmp/a", "/root/b"}}[random.IntN(2)]
		c.must(1, c.path(dirs[1]).mkdir())
		c.must(2, c.path(dirs[2]).mkdir())
		refs := []Ref{c.directory(dirs[0]), c.directory(dirs[1]), c.directory(dirs[2])}
		names := [][]string{{"x.o", "y.o"}, {"x.o", "y.h"}}[random.IntN(2)]
		path := func(i int) *Path { return c.path(names[i%2]).in(refs[i/2]) }
		checkLinear(c, random, links{}, func(int) (action, func(links) (links, any, error)) {
			if random.IntN(200) == 0 {
				c.spread(refs[random.IntN(3)])
			}
			return pickNameCall(random, path)
		})
	})
}

func pickNameCall(random *rand.Rand, path func(int) *Path) (action, func(links) (links, any, error)) {
	i, j, flags := random.IntN(6), random.IntN(6), random.Uint32N(3)
	switch random.IntN(10) {
	case 0:
		target := strconv.Itoa(random.Int())
		return path(i).symlink(target), func(l links) (links, any, error) {
			if l[i] != "" {
				return l, nil, abi.EEXIST
			}
			l[i] = target
			return l, nil, nil
		}
	case 1:
		return path(i).removing(false), func(l links) (links, any, error) {
			if l[i] == "" {
				return l, nil, abi.ENOENT
			}
			l[i] = ""
			return l, nil, nil
		}
	case 2, 3:
		return path(i).renaming(path(j), flags), func(l links) (links, any, error) { return l.rename(i, j, flags) }
	}
	return step(path(i).Readlink), func(l links) (links, any, error) {
		if l[i] == "" {
			return l, nil, abi.ENOENT
		}
		return l, l[i], nil
	}
}

// Readers open the file before it is first changed, and so read it straight from the base at first.
func TestContentIsLinearizable(t *testing.T) {
	eachSeed(t, 100, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 4, nil, []string{"f"})
		if random.IntN(2) == 0 {
			c.must(2, c.path("f").removing(false))
			c.must(2, c.path("f").writing(0, "f"))
		}
		padding := int64(random.IntN(2) * smallFile) // a large file is read through its pages
		if padding > 0 {
			c.must(3, c.path("f").once(abi.O_WRONLY, &caps.Write{At: caps.Position{Explicit: true, Offset: padding}, Bytes: []byte("f")}))
		}
		var files [6]caps.Ticket
		for i := range files {
			files[i] = c.must(node.ID(i%4), c.path("f").opening(abi.O_RDWR|abi.O_APPEND)).(caps.Ticket)
		}
		checkLinear(c, random, "f", func(client int) (action, func(string) (string, any, error)) {
			switch text := strconv.Itoa(random.IntN(100)); random.IntN(12) {
			case 0, 1:
				return using(files[client], &caps.Write{Bytes: []byte(text)}),
					func(s string) (string, any, error) { return s + text, len(text), nil }
			case 2:
				return c.path("f").editing(Resize{Size: padding}), func(string) (string, any, error) { return "", nil, nil }
			case 3, 4:
				return using(files[client], &caps.Seek{Whence: abi.SEEK_END}),
					func(s string) (string, any, error) { return s, padding + int64(len(s)), nil }
			}
			return using(files[client], &caps.Read{At: caps.Position{Explicit: true, Offset: padding}, Size: 4096}),
				func(s string) (string, any, error) { return s, s, nil }
		})
	})
}

// A spread directory is found empty at one shard after another, while names are being made in it.
func TestOnlyAnEmptyDirectoryIsRemoved(t *testing.T) {
	eachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 4, nil, nil)
		c.must(1, c.path("d").mkdir())
		dir := c.directory("d")
		c.spread(dir)
		c.Settle()
		type state struct {
			names   [2]bool
			removed bool
		}
		checkLinear(c, random, state{}, func(int) (action, func(state) (state, any, error)) {
			i, makes := random.IntN(2), random.IntN(3) == 0
			if random.IntN(8) == 0 {
				return c.path("d").removing(true), func(s state) (state, any, error) {
					if s.removed {
						return s, nil, abi.ENOENT
					} else if s != (state{}) {
						return s, nil, abi.ENOTEMPTY
					}
					return state{removed: true}, nil, nil
				}
			}
			p := c.path(strconv.Itoa(i)).in(dir)
			return map[bool]action{true: p.symlink("x"), false: p.removing(false)}[makes], func(s state) (state, any, error) {
				if s.removed || !makes && !s.names[i] {
					return s, nil, abi.ENOENT
				} else if makes && s.names[i] {
					return s, nil, abi.EEXIST
				}
				s.names[i] = makes
				return s, nil, nil
			}
		})
	})
}
