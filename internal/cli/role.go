package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/authpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// unboundedRangeEnd, as the end of a range, includes every later key.
const unboundedRangeEnd = "\x00"

func newRoleCommand() *cobra.Command {
	group := newAuthCommandGroup("role", "List and change the roles")
	group.addSubcommand("add ROLE", "Add a role without permissions", addRole)
	group.addSubcommand("delete ROLE", "Delete a role, and take it from its users", deleteRole)
	group.addSubcommand("get ROLE", "List the permissions of a role", listPermissions)
	group.addSubcommand("list", "List the roles", listRoles)

	var keys permissionRange
	grant := group.addSubcommand("grant-permission ROLE read|write|readwrite KEY [END]",
		"Permit a role to use a key, a prefix, or the keys from KEY up to but excluding END", keys.grantPermission)
	grant.Long = grant.Short + ".\n\nIt replaces the role's permission for the same keys, so use readwrite for both."
	grant.Example = "  quorate role grant-permission workers readwrite jobs/ --prefix"
	revoke := group.addSubcommand("revoke-permission ROLE KEY [END]",
		"Remove the permission that was granted with the same KEY, END and --prefix", keys.revokePermission)
	for _, command := range []*cobra.Command{grant, revoke} {
		command.Flags().BoolVar(&keys.isPrefix, "prefix", false, "the permission covers every key that starts with KEY")
	}
	return group.command
}

// permissionRange holds the flag that selects how a permission's arguments are parsed.
type permissionRange struct{ isPrefix bool }

// parseArguments converts KEY [END].
func (r *permissionRange) parseArguments(arguments []string) (key, end string, err error) {
	key = arguments[0]
	switch hasEnd := len(arguments) > 1; {
	case hasEnd && r.isPrefix:
		return "", "", errors.New("END and --prefix exclude each other")
	case r.isPrefix && key == "":
		return "\x00", unboundedRangeEnd, nil
	case r.isPrefix:
		return key, clientv3.GetPrefixRangeEnd(key), nil
	case key == "":
		return "", "", errors.New("KEY is empty: add --prefix to cover all keys")
	case hasEnd && arguments[1] <= key:
		return "", "", fmt.Errorf("END is %q, expected a key after KEY %q", arguments[1], key)
	case hasEnd:
		return key, arguments[1], nil
	}
	return key, "", nil
}

func (r *permissionRange) grantPermission(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	permissionType, err := clientv3.StrToPermissionType(arguments[1])
	if err != nil {
		return nil, fmt.Errorf("permission type is %q, expected read, write or readwrite", arguments[1])
	}
	key, end, err := r.parseArguments(arguments[2:])
	if err != nil {
		return nil, err
	}
	previous, err := client.RoleGet(ctx, arguments[0])
	if err != nil {
		return nil, err
	}
	change := authChange{Change: "permission granted", Role: arguments[0]}
	for _, permission := range previous.Perm {
		isOtherType := permission.PermType != authpb.Permission_Type(permissionType)
		if isOtherType && string(permission.Key) == key && string(permission.RangeEnd) == end {
			change.ReplacedType = convertPermission(permission).Type
		}
	}
	_, err = client.RoleGrantPermission(ctx, arguments[0], key, end, permissionType)
	return change, err
}

func (r *permissionRange) revokePermission(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	key, end, err := r.parseArguments(arguments[1:])
	if err == nil {
		_, err = client.RoleRevokePermission(ctx, arguments[0], key, end)
	}
	return authChange{Change: "permission revoked", Role: arguments[0]}, err
}

func addRole(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	_, err := client.RoleAdd(ctx, arguments[0])
	return authChange{Change: "added", Role: arguments[0]}, err
}

func deleteRole(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	_, err := client.RoleDelete(ctx, arguments[0])
	return authChange{Change: "deleted", Role: arguments[0]}, err
}

func listRoles(ctx context.Context, client clientv3.Auth, _ []string) (authOutput, error) {
	response, err := client.RoleList(ctx)
	if err != nil {
		return nil, err
	}
	return newNameList(response.Roles), nil
}

// permissionJSON has the arguments of grant-permission. Bytes that are not UTF-8 go in the base64 fields.
type permissionJSON struct {
	Type      string  `json:"type"`
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
	End       *string `json:"end,omitempty"`
	EndBase64 []byte  `json:"end_base64,omitempty"`
	IsPrefix  bool    `json:"prefix"`
	// description is the text form of the range.
	description string
}

func convertPermission(permission *authpb.Permission) permissionJSON {
	converted := permissionJSON{Type: strings.ToLower(permission.PermType.String())}
	key, end := permission.Key, permission.RangeEnd
	switch {
	case string(key) <= "\x00" && string(end) == unboundedRangeEnd:
		key = nil
		converted.IsPrefix = true
		converted.description = "all keys"
	case len(end) == 0:
		converted.description = "key " + quoteUnprintable(key)
	case string(end) == clientv3.GetPrefixRangeEnd(string(key)):
		converted.IsPrefix = true
		converted.description = "prefix " + quoteUnprintable(key)
	default:
		converted.End, converted.EndBase64 = selectEncoding(end)
		converted.description = fmt.Sprintf("range [%s, %s)", quoteUnprintable(key), quoteUnprintable(end))
	}
	converted.Key, converted.KeyBase64 = selectEncoding(key)
	return converted
}

type permissionList []permissionJSON

func (l permissionList) printText(output io.Writer) error {
	table := newTableWriter(output)
	for _, permission := range l {
		fmt.Fprintf(table, "%s\t%s\n", permission.Type, permission.description)
	}
	return table.Flush()
}

func listPermissions(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	response, err := client.RoleGet(ctx, arguments[0])
	if err != nil {
		return nil, err
	}
	permissions := make(permissionList, len(response.Perm))
	for index, permission := range response.Perm {
		permissions[index] = convertPermission(permission)
	}
	return permissions, nil
}
