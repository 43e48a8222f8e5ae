package auth

import (
	"bytes"
	"strings"
	"unique"
	"unsafe"

	"go.etcd.io/etcd/api/v3/authpb"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
)

// accessSets is the list of the readable and the writable intervalSet, whose indexes are the values of authpb.Permission_Type.
type accessSets string

// rootSets is recognized by its length, which no list has.
const rootSets accessSets = "*"

func buildAccessSets(permissions []Permission) accessSets {
	return accessSets(encodeList([]byte(buildIntervalSet(permissions, authpb.Permission_READ)), []byte(buildIntervalSet(permissions, authpb.Permission_WRITE))))
}

func (s accessSets) getSet(access authpb.Permission_Type) intervalSet {
	return intervalSet(getListElement(string(s), int(access)))
}

// maxCopiedRoleBytes is the size above which the holders of a role share its sets. Copies would
// make the memory, and the time of a change of the role, the product of holders and permissions.
const maxCopiedRoleBytes = 3 << 10

func compileRole(role Role) *Role {
	if role.sharedSets = ""; role.getBytes() > maxCopiedRoleBytes {
		role.sharedSets = buildAccessSets(role.Permissions)
	}
	return &role
}

// Access is what a user may do. The zero value permits nothing.
type Access struct {
	// copied describes the user's small roles: the result of encodePrefixes, then their accessSets. shared has the other roles, or is nil.
	copied accessSets
	shared *[]accessSets
}

// encodePrefixes returns the first few permissions that are short key prefixes, which decide most checks with one comparison.
// Each is: length (1 byte) | authpb.Permission_Type (1 byte) | prefix. A length of 0 ends them.
func encodePrefixes(permissions []Permission) (encoded []byte) {
	const maxEncodedBytes = 2 * cacheline.Bytes
	for _, p := range permissions {
		last := len(p.Key) - 1
		if last >= 0 && len(encoded)+len(p.Key) < maxEncodedBytes && len(p.End) == len(p.Key) && bytes.HasPrefix(p.End, p.Key[:last]) && p.End[last] > p.Key[last] {
			if _, isKnownType := authpb.Permission_Type_name[int32(p.Type)]; isKnownType {
				encoded = append(append(encoded, byte(len(p.Key)), byte(p.Type)), p.Key...)
			}
		}
	}
	return append(encoded, 0)
}

// compileAccess sets the Access of user.
func (s *State) compileAccess(user *User) {
	if user.Access = (Access{}); user.HasRole(RootName) {
		user.copied = rootSets
		return
	}
	var permissions []Permission
	var shared []accessSets
	for _, name := range user.Roles {
		switch role := s.Roles.Find(name); {
		case role == nil:
		case role.sharedSets == "":
			permissions = append(permissions, role.Permissions...)
		default:
			shared, user.shared = append(shared, role.sharedSets), &shared
		}
	}
	user.internedSets = unique.Make(accessSets(encodePrefixes(permissions)) + buildAccessSets(permissions))
	user.copied = user.internedSets.Value()
}

// IsRoot reports whether the user may do everything.
func (a Access) IsRoot() bool { return len(a.copied) == len(rootSets) }

// CanRead reports whether the user may read the whole range.
func (a Access) CanRead(key, end []byte) bool {
	return a.containsRange(authpb.Permission_READ, key, end)
}

// CanWrite reports whether the user may write the whole range.
func (a Access) CanWrite(key, end []byte) bool {
	return a.containsRange(authpb.Permission_WRITE, key, end)
}

// containsRange takes a range in etcd's (key, end) convention.
func (a Access) containsRange(access authpb.Permission_Type, key, end []byte) bool {
	if len(a.copied) <= len(rootSets) {
		return a.IsRoot()
	}
	start, remaining := unsafe.String(unsafe.SliceData(key), len(key)), a.copied
	for remaining[0] != 0 {
		prefixEnd, granted := 2+int(remaining[0]), authpb.Permission_Type(remaining[1])
		prefix := string(remaining[2:prefixEnd])
		if (granted == authpb.Permission_READWRITE || granted == access) && strings.HasPrefix(start, prefix) &&
			(len(end) == 0 || !kv.IsUnbounded(end) && bytes.HasPrefix(end, key[:len(prefix)])) {
			return true
		}
		remaining = remaining[prefixEnd:]
	}
	for {
		limit, isFound := remaining[1:].getSet(access).findEnd(start)
		for index := 0; !isFound && a.shared != nil && index < len(*a.shared); index++ {
			limit, isFound = (*a.shared)[index].getSet(access).findEnd(start)
		}
		if !isFound || limit == "" || len(end) == 0 || (!kv.IsUnbounded(end) && string(end) <= limit) {
			return isFound
		}
		start = limit
	}
}

// PrefetchRanges starts to load what the checks read, if the ranges are few.
func (a Access) PrefetchRanges() { cacheline.PrefetchString(string(a.copied), 2*cacheline.Bytes) }
