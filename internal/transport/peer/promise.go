package peer

import (
	"errors"
	"fmt"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

// CollectPromises returns nil once every member has durably promised to support version.
// No member promises anything unless all of them answer and support it.
func (t *Transport) CollectPromises(membership raft.Membership, version uint32) error {
	err := t.checkMembers(membership, func(remote hello) error { return checkSupport(remote, version) })
	if err == nil {
		err = t.savePromise(version)
	}
	if err != nil {
		return err
	}
	return t.checkMembers(membership, func(remote hello) error {
		if remote.PromisedVersion < version {
			return fmt.Errorf("%q did not promise to support cluster version %d: %s", remote.Name, version, remote.Refusal)
		}
		return nil
	})
}

// checkMembers exchanges hellos with every other member, and returns the errors of the exchanges and of check.
func (t *Transport) checkMembers(membership raft.Membership, check func(remote hello) error) error {
	local, o := t.buildHello(), newObservations()
	t.queryMembers(o, membership)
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

func (t *Transport) getPromisedVersion() uint32 {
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
	if local.ClusterID == 0 || remote.ClusterID != local.ClusterID {
		return nil
	}
	if err := errors.Join(checkSupport(remote, local.PromisedVersion), checkSupport(local, remote.PromisedVersion)); err != nil {
		return err
	}
	return t.savePromise(remote.PromisedVersion)
}

func (t *Transport) savePromise(version uint32) error {
	t.promiseMutex.Lock()
	defer t.promiseMutex.Unlock()
	t.mutex.Lock()
	identity := t.identity
	t.mutex.Unlock()
	// Every release supports version 1.
	if version <= max(identity.PromisedVersion, 1) {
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
	t.identity, t.callers = identity, nil
	return nil
}
