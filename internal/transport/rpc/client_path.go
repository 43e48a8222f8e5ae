package rpc

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/platform/budget"
)

// ClientMetadataKey holds the result of FormatClientPath in a call that a proxy makes for one of its clients.
const ClientMetadataKey = "quorate-separate"

// GetClientPath returns the call's connection, followed by the IDs that its sender claims.
func GetClientPath(info CallInfo) budget.ClientPath {
	path, claimed := budget.ClientPath{info.GetConnectionID()}, info.GetMetadata(ClientMetadataKey)
	for level := 1; level < len(path); level++ {
		var id string
		id, claimed, _ = strings.Cut(claimed, "/")
		// Any value is as good as another, and parsing an empty string would allocate an error.
		path[level], _ = strconv.ParseUint(cmp.Or(id, "0"), 10, 64)
	}
	return path
}

// FormatClientPath omits the last level of path, because the receiver adds a first one.
func FormatClientPath(path budget.ClientPath) string { return fmt.Sprint(path[0], "/", path[1]) }
