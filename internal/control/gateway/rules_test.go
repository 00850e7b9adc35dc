package gateway

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestRules(t *testing.T) {
	rules, err := ParseRules(
		[]string{"Git.Test.:443", " git.test:22", "git.test:443", "198.18.0.1:1", "localhost:2", "[2001:DB8::1]:3=b.test:4"},
		[]string{"80", "0:22", "127.0.0.1:8080:80/tcp"})
	got := []string{fmt.Sprint(rules.Published)}
	for _, r := range rules.Allowed {
		got = append(got, fmt.Sprint(r.Host, " ", netip.AddrPortFrom(netip.AddrFrom16(r.IP).Unmap(), r.Port), " ", r.Server))
	}
	want := []string{
		"[{80 80} {0 22} {8080 80}]", "git.test 198.18.0.2:443 git.test:443", "git.test 198.18.0.2:22 git.test:22", " 198.18.0.1:1 198.18.0.1:1",
		"localhost 127.0.0.1:2 localhost:2", " [::1]:2 localhost:2", " [2001:db8::1]:3 b.test:4",
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestBadRules(t *testing.T) {
	for _, text := range strings.Split("|a.test|a.test:|:80|a.test:0|a.test:65536|https://a.test|*.test:80|0.0.0.0:80|1.2.3:80|a..test:1|::1:80|a.test:1=|ok.test:1=b.test:1", "|") {
		if _, err := ParseRules([]string{"ok.test:1", text}, nil); err == nil {
			t.Errorf("--allow-net %q is taken", text)
		}
	}
	for _, text := range []string{"", "0", "80:0", "0.0.0.0:80:80", "53/udp", "70000:80"} {
		if _, err := ParseRules(nil, []string{text}); err == nil {
			t.Errorf("--publish %q is taken", text)
		}
	}
}
