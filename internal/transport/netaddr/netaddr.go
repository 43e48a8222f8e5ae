// Package netaddr parses network addresses as people type them.
package netaddr

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"
)

// DefaultClientPort is the port of an endpoint that names none.
const DefaultClientPort = "2379"

// SplitList returns the elements of a list whose separators are commas or white space.
func SplitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

// StripScheme returns the HOST:PORT part of an address that may have the form SCHEME://HOST:PORT/.
func StripScheme(address string) string {
	if _, hostPort, hasScheme := strings.Cut(address, "://"); hasScheme {
		return strings.TrimSuffix(hostPort, "/")
	}
	return address
}

// ValidateAddress checks that other machines could dial the HOST:PORT address.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("address %q has no port between 1 and 65535", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("address %q names no host", address)
	}
	return nil
}

// ParseEndpoints returns the HOST:PORT and unix:PATH addresses in list, and whether they have the https scheme.
func ParseEndpoints(list string) (addresses []string, isHTTPS bool, err error) {
	hasHTTP := false
	for _, endpoint := range SplitList(list) {
		if path, isUnix := strings.CutPrefix(endpoint, "unix:"); isUnix && path != "" {
			addresses = append(addresses, "unix:"+strings.TrimPrefix(path, "//"))
			continue
		}
		address := endpoint
		if scheme, remainder, hasScheme := strings.Cut(strings.ToLower(endpoint), "://"); hasScheme {
			if scheme != "http" && scheme != "https" {
				return nil, false, fmt.Errorf("endpoint %q has scheme %q, expected http, https or none", endpoint, scheme)
			}
			isHTTPS, hasHTTP = isHTTPS || scheme == "https", hasHTTP || scheme == "http"
			address = remainder
		}
		address = strings.TrimSuffix(address, "/")
		if !strings.Contains(address, ":") || strings.HasSuffix(address, "]") {
			address += ":" + DefaultClientPort
		}
		host, port, splitErr := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); errors.Join(splitErr, err) != nil || host == "" || strings.Contains(host, "/") {
			return nil, false, fmt.Errorf("endpoint %q is invalid, expected HOST:PORT", endpoint)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, false, errors.New("--endpoints is empty, expected HOST:PORT[,HOST:PORT...]")
	}
	if isHTTPS && hasHTTP {
		return nil, false, fmt.Errorf("--endpoints %q mixes http and https", list)
	}
	return addresses, isHTTPS, nil
}
