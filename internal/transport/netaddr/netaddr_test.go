package netaddr

import (
	"strings"
	"testing"
)

func TestParseEndpoints(t *testing.T) {
	for list, expected := range map[string]string{
		"a:1":                           "a:1",
		" http://a:1/, b:2 \n[::1]:3,,": "a:1 b:2 [::1]:3",
		"a [::1]":                       "a:2379 [::1]:2379",
		"HTTP://a:1 unix:///a/B unix:c": "a:1 unix:/a/B unix:c",
		"https://a:1,b:2":               "a:1 b:2",
	} {
		addresses, isHTTPS, err := ParseEndpoints(list)
		if err != nil || strings.Join(addresses, " ") != expected || isHTTPS != strings.Contains(list, "https") {
			t.Errorf("result for %q is %q, isHTTPS %t, error %v; expected %q", list, addresses, isHTTPS, err, expected)
		}
	}
	for _, list := range []string{"", " , ", "ftp://a:1", "a:1/path", ":1", "a:", "a:x", "a:65536", "unix:", "::1", "http://a:1,https://b:2"} {
		if addresses, _, err := ParseEndpoints(list); err == nil {
			t.Errorf("result for %q is %q, expected an error", list, addresses)
		}
	}
}
