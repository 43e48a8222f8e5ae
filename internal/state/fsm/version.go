package fsm

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// Version is a cluster version. It selects how entries apply, the state hash, the disk formats
// and the peer messages that may be sent. Nothing that a released version selects may change:
// test/upgrade replays each version's recorded log. See journal/cluster-version.md.
type Version uint32

const (
	// VersionInitial applies to a log until an entry raises the version.
	// Versions 1 to 3 are only replayed, and never served.
	VersionInitial Version = 1
	// VersionSessions adds write sessions, and limits on the cost of a write and on the keys of a lease.
	VersionSessions Version = 2
	// VersionQuotas adds prefix quotas, revoked certificates, and sessions that only their own users can end.
	VersionQuotas Version = 3
	// VersionContenders decides at a key's creation whether it is a lock's contender, and hashes every change.
	VersionContenders Version = 4
	// VersionCoordination grants locks in apply, and adds lease epochs, unrenewable leases and the rules of a restore.
	VersionCoordination Version = 5
	// VersionTenures fences each holder of a transferred lock separately, and bounds the memory that apply allocates.
	VersionTenures Version = 6
	// NewestVersion is the highest version that this release supports, and that of a new cluster.
	NewestVersion = VersionTenures
)

// GetVersion returns the cluster version at the applied index. Any goroutine may call it.
// After a restart it is that of the snapshot until the log has been replayed.
func (m *Machine) GetVersion() Version { return Version(m.version.Load()) }

// GetVersion6Revision returns the revision at which the version became VersionTenures, or 0. Any goroutine may call it.
func (m *Machine) GetVersion6Revision() int64 { return m.version6Revision.Load() }

// RaiseVersion sets the cluster version, unless it is already as high. Every replica must call it at
// the same position in the log. It panics if version is above NewestVersion, because later entries would diverge.
func (m *Machine) RaiseVersion(version Version) {
	if version > NewestVersion {
		panic(fmt.Sprintf("cluster version is %d, but this release supports at most %d: run a newer release", version, NewestVersion))
	}
	if m.GetVersion() < VersionContenders && version >= VersionContenders {
		m.version4Revision = m.store.GetRevision()
	}
	if m.GetVersion() < VersionTenures && version >= VersionTenures {
		m.version6Revision.Store(m.store.GetRevision())
	}
	m.version.Store(uint32(max(version, m.GetVersion())))
}

// BuildVersionCommand returns the command that raises the cluster version. Its proposer has
// authorized the caller, and has every member's promise to support version.
func BuildVersionCommand(version Version) []byte {
	return command.Append(nil, command.KindRaiseVersion, auth.Identity{}, binary.AppendUvarint(nil, uint64(version)))
}

func (m *Machine) applyRaiseVersion(request []byte) error {
	version, size := binary.Uvarint(request)
	if size <= 0 {
		return wire.ErrMalformed
	}
	previous := m.GetVersion()
	if previous < VersionContenders && Version(version) >= VersionContenders {
		// Readers rely on the status as soon as they see the version.
		m.retainContenders(m.findMovedContenders())
	}
	if previous < VersionCoordination && Version(version) >= VersionCoordination {
		m.retainChosenContenders(request[size:])
		// An archive may hold the secrets of these sessions.
		m.sessions.RemoveAll()
	}
	if m.RaiseVersion(Version(version)); previous < VersionContenders && m.GetVersion() >= VersionContenders {
		m.authState.Store(m.GetAuthState().MarkTokensUntraceable())
		m.markLargeLeases()
	}
	return nil
}
