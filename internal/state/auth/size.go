package auth

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// entryOverheadBytes and elementOverheadBytes estimate the memory of a user or role, and of one element of its lists.
	entryOverheadBytes   = 256
	elementOverheadBytes = 64
	// maxEntryBytes bounds the time that a change of one user or role takes in apply, which hashes all of it.
	maxEntryBytes = 4 << 20
)

var errEntryTooLarge = status.Errorf(codes.InvalidArgument, "quorate: the user or role has reached the limit of %d MiB", maxEntryBytes>>20)

// GetBytes returns the size of all users and roles, which counts toward the quota.
func (s *State) GetBytes() int64 { return s.byteCount }

// GetChangedBytes returns a running total whose growth is proportional to the work of ApplyChange.
func (s *State) GetChangedBytes() int64 { return s.changedBytes }

// EstimateChangedBytes returns the size of the existing users and roles that change would process. It may stop counting at maxBytes.
func (s *State) EstimateChangedBytes(change Change, maxBytes int64) (byteCount int64) {
	if role := s.Roles.Find(change.Role); role != nil {
		byteCount = role.getBytes()
	}
	if change.Operation == DeleteRole || change.Operation == GrantPermission || change.Operation == RevokePermission {
		s.grants.AscendRange(roleGrant{role: change.Role}, roleGrant{role: change.Role + "\x00"}, func(grant roleGrant) bool {
			byteCount += s.Users.Find(grant.user).getBytes()
			return byteCount < maxBytes
		})
	} else if user := s.Users.Find(change.User); user != nil {
		byteCount += user.getBytes()
	}
	return byteCount
}

func (u *User) getBytes() int64 {
	byteCount := entryOverheadBytes + len(u.Name) + len(u.PasswordHash) + len(u.copied) + len(u.Roles)*elementOverheadBytes
	for _, role := range u.Roles {
		byteCount += len(role)
	}
	return int64(byteCount)
}

func (r *Role) getBytes() int64 {
	// A permission is also in up to two compiled sets.
	const copyCount = 3
	byteCount := entryOverheadBytes + len(r.Name)
	for _, permission := range r.Permissions {
		byteCount += copyCount * (elementOverheadBytes + len(permission.Key) + len(permission.End))
	}
	return int64(byteCount)
}

// CheckGrowth reports whether change adds data. It returns an error if that would go to a user or role that is full.
// Only the proposer calls it, so the limit does not affect how a log applies.
func (s *State) CheckGrowth(change Change) (addsData bool, err error) {
	switch user, role := s.Users.Find(change.User), s.Roles.Find(change.Role); change.Operation {
	case GrantRole:
		if user != nil && user.getBytes() >= maxEntryBytes {
			return true, errEntryTooLarge
		}
	case GrantPermission:
		if role != nil && role.getBytes() >= maxEntryBytes {
			return true, errEntryTooLarge
		}
	case ChangePassword:
		return user != nil && len(change.PasswordHash) > len(user.PasswordHash), nil
	default:
		return change.Operation == AddUser || change.Operation == AddRole, nil
	}
	return true, nil
}
