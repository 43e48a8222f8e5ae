package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

// CollectPromises returns nil once every member has durably promised to support version.
// No member promises anything unless all of them answer, support it and have just written to their disks.
func (t *Transport) CollectPromises(ctx context.Context, membership raft.Membership, version uint32) error {
	err := t.checkMembers(membership, purposeDiscovery, func(remote hello) error { return checkSupport(remote, version) })
	if err == nil {
		err = errors.Join(t.checkDisk(), t.checkMembers(membership, purposeDiskCheck, func(remote hello) error {
			if remote.Refusal != "" {
				return fmt.Errorf("%q cannot save a promise: %s", remote.Name, remote.Refusal)
			}
			return nil
		}))
	}
	// A caller that has given up expects that a rollback is still possible.
	if err = cmp.Or(err, ctx.Err()); err == nil {
		err = t.savePromise(version)
	}
	if err == nil {
		err = t.checkMembers(membership, purposeDiscovery, func(remote hello) error {
			if remote.PromisedVersion < version {
				return fmt.Errorf("%q did not promise to support cluster version %d: %s", remote.Name, version, remote.Refusal)
			}
			return nil
		})
	}
	if err != nil && t.GetPromisedVersion() >= version {
		return fmt.Errorf("%w; members have already promised cluster version %d, so no rollback is possible: repair the member and run the command again", err, version)
	}
	return err
}

// checkDisk makes the write of savePromise, without a change.
func (t *Transport) checkDisk() error {
	t.promiseMutex.Lock()
	defer t.promiseMutex.Unlock()
	t.mutex.Lock()
	identity := t.identity
	t.mutex.Unlock()
	if identity.ClusterID == 0 {
		return errNotStarted
	}
	return t.options.SaveIdentity(identity)
}

// checkMembers exchanges hellos with every other member, and returns the errors of the exchanges and of check.
func (t *Transport) checkMembers(membership raft.Membership, purpose purpose, check func(remote hello) error) error {
	local, o := t.buildHello(), t.queryMembers(membership, purpose)
	var errs []error
	for _, member := range membership {
		address := netaddr.StripScheme(member.PeerAddress)
		switch remote := o.responses[address]; {
		case member.ID == local.MemberID:
		case o.failures[address] != nil:
			errs = append(errs, fmt.Errorf("member %q at %s does not answer: %w", member.Name, address, o.failures[address]))
		case remote.ClusterID != local.ClusterID || remote.MemberID != member.ID:
			errs = append(errs, fmt.Errorf("the replica at %s is member %x, expected %x", address, remote.MemberID, member.ID))
		default:
			errs = append(errs, check(remote))
		}
	}
	return errors.Join(errs...)
}

// GetPromisedVersion returns the cluster version that a release needs to open this member's data directory.
func (t *Transport) GetPromisedVersion() uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.identity.PromisedVersion
}

func checkSupport(sender hello, version uint32) error {
	if sender.SupportedVersion < version {
		return fmt.Errorf("%q runs a release that supports cluster version %d, expected %d: upgrade it", sender.Name, sender.SupportedVersion, version)
	}
	return nil
}

// adoptPromise saves the promise of a member of the same cluster as this replica's own, so a promise
// reaches every member that the promising one talks to. It fails if either release cannot keep the promise.
func (t *Transport) adoptPromise(remote hello) error {
	local := t.buildHello()
	if err := checkRelease(remote); err != nil {
		return err
	}
	if local.ClusterID == 0 || remote.ClusterID != local.ClusterID {
		return nil
	}
	err := errors.Join(checkFinalized(local, remote),
		checkSupport(remote, local.PromisedVersion), checkSupport(local, remote.PromisedVersion))
	if err != nil {
		return err
	}
	t.recordSupportedVersion(remote)
	// The peer may send the entry that raises older data to MinClusterVersion.
	return t.savePromise(max(remote.PromisedVersion, MinClusterVersion))
}

func (t *Transport) recordSupportedVersion(remote hello) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.supportedVersions[remote.MemberID] = remote.SupportedVersion
}

// HasNewerPeer reports whether the latest hello of some member supported a later cluster version than this release.
func (t *Transport) HasNewerPeer(membership raft.Membership) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(membership, func(member raft.Member) bool {
		return t.supportedVersions[member.ID] > t.options.SupportedVersion
	})
}

func (t *Transport) savePromise(version uint32) error {
	t.promiseMutex.Lock()
	defer t.promiseMutex.Unlock()
	t.mutex.Lock()
	identity := t.identity
	t.mutex.Unlock()
	if version <= identity.PromisedVersion {
		return nil
	}
	identity.PromisedVersion = version
	if err := t.saveIdentity(identity); err != nil {
		return fmt.Errorf("save the promise of cluster version %d: %w", version, err)
	}
	t.options.Logger.Info("promised to support a cluster version; earlier releases now refuse the data directory", "version", version)
	return nil
}

// saveIdentity makes identity durable before peers can see it.
func (t *Transport) saveIdentity(identity raft.Identity) error {
	if err := t.options.SaveIdentity(identity); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.identity = identity
	return nil
}
