package fsm

import (
	"time"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// While a server reports overload, a lease that is due may have a renewal that no server has read yet. So its expiry is
// deferred, and renewals extend leases by lease.GetExtendedTTLSeconds. See journal/leases-under-overload.md.
//
// These constants determine how entries of VersionTenures apply.
const (
	// OverloadDuration is the log time for which one report holds.
	OverloadDuration = 10 * time.Second
	// MaxExpiryDeferral is the log time after its deadline at which a lease expires under any overload.
	// A deferral does not change the deadline, so deferrals do not add up, and no worker gets a job during one.
	MaxExpiryDeferral = 20 * time.Second
)

// overloadEndField follows the fields of a copyBucket.
const overloadEndField = uncheckedBytesField + 1

// BuildOverloadCommand returns the command that reports overload. It returns nil below VersionTenures, and after a
// recent report. Any goroutine may call it.
func (m *Machine) BuildOverloadCommand() []byte {
	if m.GetVersion() < VersionTenures || m.getOverloadEnd()-m.GetLogTime() > OverloadDuration*4/5 {
		return nil
	}
	return command.Append(nil, command.KindReportOverload, auth.Identity{}, nil)
}

func (m *Machine) applyOverloadReport() error {
	if m.GetVersion() < VersionTenures {
		return wire.ErrMalformed
	}
	m.overloadEnd.Store(int64(m.GetLogTime() + OverloadDuration))
	return nil
}

func (m *Machine) getOverloadEnd() time.Duration { return time.Duration(m.overloadEnd.Load()) }

// IsOverloaded reports whether expiry is deferred and renewals are extended. Any goroutine may call it.
func (m *Machine) IsOverloaded() bool { return m.GetLogTime() < m.getOverloadEnd() }

// getExpiryDeferral returns the time for which a renewable lease currently outlasts its deadline.
func (m *Machine) getExpiryDeferral() time.Duration {
	if m.IsOverloaded() {
		return MaxExpiryDeferral
	}
	return 0
}
