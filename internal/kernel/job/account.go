package job

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// An account is who a job runs as. The anchor looks it up, since a client on another machine need not have the image.
type account struct {
	credentials *cred.Credentials
	home        string
}

// homeless is the HOME of a user that the image does not list. The job can write there.
const homeless = "/tmp"

// findAccount reads USER or USER:GROUP, of which each is a name or a number, against the text of /etc/passwd and /etc/group.
// A number that is not listed is its own group too. As with a login, the user is in the groups that list it, unless one is given.
func findAccount(given, passwd, groups string) (account, error) {
	const idField, groupField, membersField, homeField = 2, 3, 3, 5
	user, group, hasGroup := strings.Cut(given, ":")
	uid, row, err := findID(user, passwd, homeField+1)
	if err != nil {
		return account{}, fmt.Errorf("--user %s: the image's /etc/passwd %w", given, err)
	}
	owner, home := cred.Owner{UID: uid, GID: uid}, homeless
	var others []uint32
	if row != nil {
		owner.GID, _ = parseID(row[groupField])
		home, others = cmp.Or(row[homeField], home), []uint32{owner.GID}
		for _, g := range rows(groups, membersField+1) {
			if gid, ok := parseID(g[idField]); ok && gid != owner.GID && slices.Contains(strings.Split(g[membersField], ","), row[0]) {
				others = append(others, gid)
			}
		}
	}
	if hasGroup {
		if owner.GID, _, err = findID(group, groups, membersField+1); err != nil {
			return account{}, fmt.Errorf("--user %s: the image's /etc/group %w", given, err)
		}
		others = nil
	}
	return account{cred.Login(owner, others[:min(len(others), cred.MostGroups)]), home}, nil
}

// findID returns the id that a name or a number stands for, and its row if it has one. Root needs none.
func findID(name, table string, fields int) (uint32, []string, error) {
	const idField = 2
	number, numeric := parseID(name)
	for _, row := range rows(table, fields) {
		if id, ok := parseID(row[idField]); ok && (numeric && id == number || !numeric && row[0] == name) {
			return id, row, nil
		}
	}
	if !numeric && name != "root" {
		return 0, nil, fmt.Errorf("has no %q; give a name that it has, or a number", name)
	}
	return number, nil, nil
}

func parseID(s string) (uint32, bool) {
	id, err := strconv.ParseUint(s, 10, 32)
	if err != nil || id == cred.NoID {
		return 0, false
	}
	return uint32(id), true
}

// rows are the lines that have enough fields.
func rows(table string, fields int) (all [][]string) {
	for line := range strings.Lines(table) {
		if row := strings.Split(strings.TrimSuffix(line, "\n"), ":"); len(row) >= fields {
			all = append(all, row)
		}
	}
	return all
}

// maxAccountFile bounds /etc/passwd and /etc/group, which are read whole. It has room for some 200,000 users.
const maxAccountFile = 16 << 20

// accountOf returns root's, with no home, for a job that names no user.
func accountOf(n *node.Node, start *message.Start) (account, error) {
	user := start.User
	if user == "" {
		return account{}, nil
	}
	tree := n.Disk.Tree(cmp.Or(start.Image, n.Config.Image))
	var texts [2]string
	for i, name := range []string{"passwd", "group"} {
		if file, found := tree.Reach("etc/" + name); found && tree.Content(file) != (image.Hash{}) {
			if tree.Size(file) > maxAccountFile {
				return account{}, fmt.Errorf("--user %s: the image's /etc/%s is larger than the limit of %d MiB", user, name, maxAccountFile>>20)
			}
			if !n.CanRead(tree.Content(file)) {
				return account{}, fmt.Errorf("--user %s: the store has lost the image's /etc/%s: import the same image again", user, name)
			}
			texts[i] = string(n.Disk.Content(tree.Content(file)))
		}
	}
	found, err := findAccount(user, texts[0], texts[1])
	if e := start.Emulated; e != nil && err == nil {
		found.credentials = cred.Login(found.credentials.Owner(), e.Groups[:min(len(e.Groups), cred.MostGroups)])
	}
	return found, err
}

// environment adds HOME, unless the client has set it.
func (a account) environment(env []string) []string {
	if a.home == "" || slices.ContainsFunc(env, isHome) {
		return env
	}
	return append(slices.Clip(env), "HOME="+a.home)
}

func isHome(pair string) bool { return strings.HasPrefix(pair, "HOME=") }
