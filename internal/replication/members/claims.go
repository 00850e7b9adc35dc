package members

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// A host's earlier process need not have ended: its folder may have been copied, or its machine replaced while it was only cut off. So each
// process claims its host's vote by a number, which those that it recalls from note. One that hears of a greater claim to its host stops voting.
//
// Invariant: a majority does not count a process whose successor had recalled before all of it had granted. It has a host that the successor
// recalled from. That tells the proposer of the claim, and the proposer tells all when it asks again.
//
// Claims are noted for one decree. That records those which its proposer heard of, and the processes that it names may vote on the next without
// recalling: they are older than it, so no other has been counted for them.

// A claim is a count, above so many random bits. Zero is that of a process which founded the chip.
type claim uint64

const claimNonceBits = 40

func (c claim) successor() claim {
	return (c>>claimNonceBits+1)<<claimNonceBits | rand.N[claim](1<<claimNonceBits)
}

// Claims lists hosts in order, each with the greatest claim that is known, as "host:claim". It is text so that Votes and Decrees can be compared.
type Claims string

func claimsOf(byHost map[int]claim) Claims {
	var words []string
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		if byHost[host] != 0 {
			words = append(words, fmt.Sprintf("%d:%d", host, byHost[host]))
		}
	}
	return Claims(strings.Join(words, " "))
}

func (c Claims) byHost() map[int]claim {
	byHost := map[int]claim{}
	for word := range strings.FieldsSeq(string(c)) {
		before, after, _ := strings.Cut(word, ":")
		host, _ := strconv.Atoi(before) // only claimsOf writes them
		made, _ := strconv.ParseUint(after, 10, 64)
		byHost[host] = max(byHost[host], claim(made))
	}
	return byHost
}

// and has the greater claim to each host.
func (c Claims) and(other Claims) Claims {
	if other == "" || other == c {
		return c
	}
	return claimsOf((c + " " + other).byHost())
}
