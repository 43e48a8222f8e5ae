package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
)

// revisionKeyBytes is the length of a key of etcd's "key" bucket: revision (8, big-endian) | '_' | index
// within the revision (8). A deletion's key has one more byte. See etcd's server/storage/schema.
const revisionKeyBytes = 17

// readEtcdSnapshot closes file, which holds a bbolt database.
func readEtcdSnapshot(file *os.File, choice fsm.AmbiguousChoice) (*fsm.Machine, error) {
	openFile := func(string, int, os.FileMode) (*os.File, error) { return file, nil }
	database, err := bbolt.Open(file.Name(), 0, &bbolt.Options{ReadOnly: true, OpenFile: openFile})
	if err != nil {
		return nil, fmt.Errorf("%w; if the source is Quorate, use `quorate snapshot save` and `restore`", err)
	}
	defer database.Close()
	machine := fsm.New()
	return machine, database.View(func(transaction *bbolt.Tx) error {
		// Auth is last, because the leases are granted without credentials.
		err := errors.Join(importKeys(transaction, machine.GetStore(), choice),
			importLeases(transaction, machine), importAuth(transaction, machine))
		if err != nil {
			return err
		}
		machine.AttachImportedKeys()
		return importItems(transaction, machine)
	})
}

// visitMessages calls visit with each value of a bucket, in descending order of the keys.
func visitMessages[Message proto.Message](transaction *bbolt.Tx, bucketName string, message Message, visit func(key []byte, message Message) error) error {
	bucket := transaction.Bucket([]byte(bucketName))
	if bucket == nil {
		return fmt.Errorf("bucket %q is missing", bucketName)
	}
	cursor := bucket.Cursor()
	for key, value := cursor.Last(); key != nil; key, value = cursor.Prev() {
		err := proto.Unmarshal(value, message)
		if err == nil {
			err = visit(key, message)
		}
		if err != nil {
			return fmt.Errorf("key %x of bucket %q: %w", key, bucketName, err)
		}
	}
	return nil
}

// readValue returns nil if the bucket or the key is missing.
func readValue(transaction *bbolt.Tx, bucketName, key string) []byte {
	if bucket := transaction.Bucket([]byte(bucketName)); bucket != nil {
		return bucket.Get([]byte(key))
	}
	return nil
}

// decodeRevision returns the first revision if encoded is absent.
func decodeRevision(encoded []byte) int64 {
	if len(encoded) < 8 {
		return 1
	}
	return int64(binary.BigEndian.Uint64(encoded))
}

func importKeys(transaction *bbolt.Tx, store *mvcc.Store, choice fsm.AmbiguousChoice) error {
	// A compaction can remove the deletion that has the newest revision.
	revision := decodeRevision(readValue(transaction, "meta", "scheduledCompactRev"))
	isVisited := map[string]bool{}
	// undecided holds the create revision of each key that may be a contender, until its creation is visited.
	undecided := map[string]int64{}
	// guards holds the keys that look like both the guard of their own lock and a contender of its parent.
	var guards []kv.KeyValue
	hasLease := func(leaseID int64) bool {
		return readValue(transaction, "lease", string(binary.BigEndian.AppendUint64(nil, uint64(leaseID)))) != nil
	}
	err := visitMessages(transaction, "key", &mvccpb.KeyValue{}, func(revisionKey []byte, stored *mvccpb.KeyValue) error {
		revision = max(revision, decodeRevision(revisionKey))
		// `etcdutl snapshot restore --bump-revision` marks its revision with a record that has no key.
		if len(stored.Key) > 0 && !isVisited[string(stored.Key)] && len(revisionKey) == revisionKeyBytes {
			// etcd keeps such a key forever, but a replica would refuse to load it.
			if stored.Lease != 0 && !hasLease(stored.Lease) {
				return fmt.Errorf("%q has the lease %x, which etcd has lost: delete that key or write it again, and repeat the import", stored.Key, stored.Lease)
			}
			latest := mvcc.KeyValue{
				Key: stored.Key, Value: stored.Value, Lease: stored.Lease,
				CreateRevision: stored.CreateRevision, ModRevision: stored.ModRevision, Version: stored.Version,
			}
			store.Import(latest)
			if latest.IsContender(kv.GetQueuePrefix(latest.Key)) && bytes.Equal(coord.ParseName(latest.Value), latest.Key) {
				guards = append(guards, latest)
			}
			if fsm.HasContenderName(&latest) && fsm.MayHaveHolder(&latest, hasLease) {
				undecided[string(latest.Key)] = latest.CreateRevision
			}
		} else if prefix := kv.GetQueuePrefix(stored.Key); len(prefix) > 0 && kv.IsContenderKey(prefix, stored.Key, stored.Lease) {
			retainContender(store, stored)
		}
		if stored.Version == 1 && undecided[string(stored.Key)] == stored.CreateRevision {
			delete(undecided, string(stored.Key))
		}
		isVisited[string(stored.Key)] = true
		return nil
	})
	if err == nil {
		err = resolveAmbiguousKeys(store, slices.Sorted(maps.Keys(undecided)), choice)
	}
	for _, guard := range guards {
		excludeGuard(store, guard)
	}
	store.AdvanceRevision(revision)
	return err
}

// excludeGuard keeps guard out of the queue of its parent, if its value is the key of a contender with the same lease.
func excludeGuard(store *mvcc.Store, guard kv.KeyValue) {
	if holder, _ := store.Begin().Get(guard.Value); holder.Lease == guard.Lease && holder.IsContender(kv.GetQueuePrefix(holder.Key)) {
		guard.ContenderStatus = kv.ContenderExcluded
		store.Import(guard)
	}
}

// resolveAmbiguousKeys applies choice to the keys whose creation is compacted,
// except those that a later version shows to be contenders.
func resolveAmbiguousKeys(store *mvcc.Store, keys []string, choice fsm.AmbiguousChoice) error {
	var ambiguous []kv.KeyValue
	for _, key := range keys {
		if latest, _ := store.Begin().Get([]byte(key)); fsm.HasContenderName(&latest) {
			ambiguous = append(ambiguous, latest)
		}
	}
	contenders, err := choice.SelectContenders(ambiguous)
	for _, contender := range contenders {
		contender.ContenderStatus = kv.ContenderRetained
		store.Import(contender)
	}
	return err
}

// retainContender keeps an imported key in its lock's queue, as etcd does, if earlier is a version of it that was a contender.
func retainContender(store *mvcc.Store, earlier *mvccpb.KeyValue) {
	if latest, _ := store.Begin().Get(earlier.Key); latest.CreateRevision == earlier.CreateRevision && latest.MayBeMovedContender() {
		latest.ContenderStatus = kv.ContenderRetained
		store.Import(latest)
	}
}

// importLeases grants each lease its full TTL, so that none ends early.
func importLeases(transaction *bbolt.Tx, machine *fsm.Machine) error {
	return visitMessages(transaction, "lease", &leasepb.Lease{}, func(_ []byte, stored *leasepb.Lease) error {
		grant, err := proto.Marshal(&pb.LeaseGrantRequest{ID: stored.ID, TTL: stored.TTL})
		var result fsm.Result
		machine.Apply(command.Append(nil, command.KindLeaseGrant, auth.Identity{}, grant), &result)
		return errors.Join(err, result.Err)
	})
}

func importAuth(transaction *bbolt.Tx, machine *fsm.Machine) error {
	users, roles := map[string]*auth.User{}, map[string]*auth.Role{}
	userErr := visitMessages(transaction, "authUsers", &authpb.User{}, func(name []byte, stored *authpb.User) error {
		users[string(name)] = &auth.User{
			Name: string(name), PasswordHash: stored.Password, HasNoPassword: stored.GetOptions().GetNoPassword(),
			Roles: slices.Sorted(slices.Values(stored.Roles)), PasswordVersion: 1,
		}
		return nil
	})
	roleErr := visitMessages(transaction, "authRoles", &authpb.Role{}, func(name []byte, stored *authpb.Role) error {
		role := &auth.Role{Name: string(name)}
		for _, permission := range stored.KeyPermission {
			role.Permissions = mergePermission(role.Permissions, auth.Permission{Type: permission.PermType, Key: permission.Key, End: permission.RangeEnd})
		}
		roles[role.Name] = role
		return nil
	})
	// A token needs a version above 0, which marks a certificate.
	machine.ReplaceAuthState(auth.BuildState(auth.Settings{
		IsEnabled: bytes.Equal(readValue(transaction, "auth", "authEnabled"), []byte{1}),
		Revision:  uint64(decodeRevision(readValue(transaction, "auth", "authRevision"))),
		Version:   1,
	}, users, roles))
	return errors.Join(userErr, roleErr)
}

// mergePermission keeps one permission per range, as a revocation requires. etcd can store several, and grants their union.
func mergePermission(permissions []auth.Permission, added auth.Permission) []auth.Permission {
	index := slices.IndexFunc(permissions, func(other auth.Permission) bool {
		return bytes.Equal(other.Key, added.Key) && bytes.Equal(other.End, added.End)
	})
	if index < 0 {
		return append(permissions, added)
	}
	if permissions[index].Type != added.Type {
		permissions[index].Type = authpb.Permission_READWRITE
	}
	return permissions
}
