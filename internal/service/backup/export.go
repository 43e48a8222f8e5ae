package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"os"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
)

// keysPerTransaction bounds the pages that bbolt holds in memory until a commit.
const keysPerTransaction = 1000

// ExportState writes machine's keys, leases, users and roles to path as a snapshot of etcd with a compacted history.
// It returns the revision at which etcd continues, which is at least revision.
// Unless keepsLocks is set, it ends the former locks as a restore does.
// etcd has no unrenewable leases, so each gets a new ID.
func ExportState(
	ctx context.Context, machine *fsm.Machine, revision int64, keepsLocks bool, path string,
) (int64, error) {
	if err := checkRevision(machine.GetStore(), revision, false); err != nil {
		return 0, err
	}
	if keepsLocks {
		machine.CreateAllGuards()
	} else {
		machine.PrepareNewCluster(revision, []byte(rand.Text()))
		machine.EndFormerLocks(0)
		revision = machine.GetStore().GetRevision()
	}
	leaseIDs := assignLeaseIDs(machine, keepsLocks)
	return revision, writeAtomically(path, func(file *os.File) error {
		database, err := bbolt.Open(file.Name(), 0, &bbolt.Options{NoSync: true})
		if err != nil {
			return err
		}
		keyErr := exportKeys(ctx, database, machine, leaseIDs)
		err = errors.Join(keyErr, database.Update(func(transaction *bbolt.Tx) error {
			writer := &bucketWriter{transaction: transaction}
			// etcd's revision is at least that of its last compaction.
			writer.putValue("meta", []byte("scheduledCompactRev"), encodeRevisionKey(revision, 0))
			writer.putValue("meta", []byte("finishedCompactRev"), encodeRevisionKey(revision, 0))
			machine.VisitLeases(func(granted *lease.Lease) bool {
				exported := &leasepb.Lease{ID: leaseIDs[granted.ID], TTL: granted.TTLSeconds}
				extendedSeconds := lease.GetExtendedTTLSeconds(granted.TTLSeconds)
				if keepsLocks && extendedSeconds > granted.TTLSeconds && machine.GetVersion() >= fsm.VersionTenures {
					// A holder relies on an extension, which it may have received after the backup.
					exported.RemainingTTL = extendedSeconds
				}
				writer.putMessage("lease", binary.BigEndian.AppendUint64(nil, uint64(exported.ID)), exported)
				return true
			})
			exportAuth(writer, machine.GetAuthState())
			return writer.err
		}), database.Close())
		if err != nil {
			return err
		}
		// A snapshot ends with the SHA-256 of the database.
		digest := sha256.New()
		if _, err = io.Copy(digest, file); err == nil {
			_, err = file.Write(digest.Sum(nil))
		}
		return err
	})
}

// assignLeaseIDs maps the ID of each lease to its ID in etcd.
func assignLeaseIDs(machine *fsm.Machine, keepsIDs bool) map[int64]int64 {
	exportedIDs := map[int64]int64{}
	nextID := mathrand.Int64N(1 << 62)
	machine.VisitLeases(func(granted *lease.Lease) bool {
		nextID++
		exportedIDs[granted.ID] = nextID
		if keepsIDs {
			exportedIDs[granted.ID] = granted.ID
		}
		return true
	})
	return exportedIDs
}

// bucketWriter keeps its first error.
type bucketWriter struct {
	transaction *bbolt.Tx
	err         error
}

func (w *bucketWriter) putValue(bucketName string, key, value []byte) {
	bucket, err := w.transaction.CreateBucketIfNotExists([]byte(bucketName))
	if err == nil {
		// etcd fills its pages alike. The default of a half would double what counts toward its quota.
		bucket.FillPercent = 0.9
		err = bucket.Put(key, value)
	}
	w.err = cmp.Or(w.err, err)
}

func (w *bucketWriter) putMessage(bucketName string, key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	w.err = cmp.Or(w.err, err)
	w.putValue(bucketName, key, value)
}

func encodeRevisionKey(revision int64, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_'), index)
}

// exportKeys writes the keys in the bucket's order, which is that of their revisions, so that bbolt only appends.
func exportKeys(ctx context.Context, database *bbolt.DB, machine *fsm.Machine, leaseIDs map[int64]int64) error {
	store := machine.GetStore()
	view, err := store.OpenView(store.GetRevision())
	if err != nil {
		return err
	}
	defer view.Close()
	type keyVersion struct {
		key      []byte
		revision int64
	}
	var versions []keyVersion
	view.Scan([]byte{0}, []byte{0}, func(stored mvcc.KeyValue) bool {
		versions = append(versions, keyVersion{bytes.Clone(stored.Key), stored.ModRevision})
		if stored.CreateRevision < stored.ModRevision && (stored.ContenderStatus == kv.ContenderRetained || machine.IsUnmarkedContender(&stored)) {
			versions = append(versions, keyVersion{bytes.Clone(stored.Key), stored.CreateRevision})
		}
		return true
	})
	slices.SortFunc(versions, func(left, right keyVersion) int { return cmp.Compare(left.revision, right.revision) })
	var keyCount uint64
	for chunk := range slices.Chunk(versions, keysPerTransaction) {
		err := database.Update(func(transaction *bbolt.Tx) error {
			writer := &bucketWriter{transaction: transaction, err: ctx.Err()}
			for _, version := range chunk {
				stored, _ := view.Get(version.key)
				writer.putItem(machine, encodeRevisionKey(version.revision, keyCount), &stored)
				stored.Lease = leaseIDs[stored.Lease]
				if version.revision != stored.ModRevision {
					// etcd has no contender status, so an import derives it from this version. It is compacted, so no client of etcd can read it.
					stored.ModRevision, stored.Version, stored.Lease, stored.Value = version.revision, stored.Version-1, kv.ParseContenderLease(stored.Key), nil
				}
				writer.putMessage("key", encodeRevisionKey(version.revision, keyCount), &mvccpb.KeyValue{
					Key: stored.Key, Value: stored.Value, Lease: stored.Lease,
					CreateRevision: stored.CreateRevision, ModRevision: stored.ModRevision, Version: stored.Version,
				})
				keyCount++
			}
			return writer.err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func exportAuth(writer *bucketWriter, state *auth.State) {
	for _, name := range state.Users.ListNames() {
		user := state.Users.Find(name)
		writer.putMessage("authUsers", []byte(name), &authpb.User{
			Name: []byte(name), Password: user.PasswordHash, Roles: user.Roles, Options: &authpb.UserAddOptions{NoPassword: user.HasNoPassword},
		})
	}
	for _, name := range state.Roles.ListNames() {
		role := &authpb.Role{Name: []byte(name)}
		for _, permission := range state.Roles.Find(name).Permissions {
			role.KeyPermission = append(role.KeyPermission, &authpb.Permission{PermType: permission.Type, Key: permission.Key, RangeEnd: permission.End})
		}
		writer.putMessage("authRoles", []byte(name), role)
	}
	if writer.putValue("auth", []byte("authRevision"), binary.BigEndian.AppendUint64(nil, state.Revision)); state.IsEnabled {
		writer.putValue("auth", []byte("authEnabled"), []byte{1})
	}
}
