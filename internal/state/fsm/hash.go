package fsm

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/status"

	"quorate/internal/wire"
)

// GetHash returns a hash of the keys and of all that GetPartialHash covers, without reading a key.
// It is equal on all replicas at one applied index. It completes a pending range delete first.
func (m *Machine) GetHash() uint64 {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return m.store.GetHash() ^ m.GetPartialHash()
}

// GetPartialHash returns a hash of the leases, auth state, sessions, quotas, cluster version and Machine.changeHash.
// It is equal on all replicas at one applied index, however far each has completed a range delete.
func (m *Machine) GetPartialHash() uint64 {
	return m.changeHash ^ bits.RotateLeft64(m.leases.GetHash(), 21) ^ bits.RotateLeft64(m.GetAuthState().GetHash(), 42) ^
		uint64(m.GetVersion()-VersionInitial) ^ m.sessions.GetHash() ^ m.hashQuotas() ^ uint64(m.costBuckets.expiry<<1^m.costBuckets.overrun<<32) ^
		m.hashRestoreState() ^ m.locks.GetHash() ^ m.queues.GetHash() ^ m.lockCalls.GetHash() ^ m.costBuckets.copies.getHash() ^
		bits.RotateLeft64(uint64(m.getOverloadEnd()), 13)
}

func (m *Machine) hashChange(first, second, third uint64) {
	if m.GetVersion() >= VersionContenders {
		var data [24]byte
		binary.LittleEndian.PutUint64(data[0:], first)
		binary.LittleEndian.PutUint64(data[8:], second)
		binary.LittleEndian.PutUint64(data[16:], third)
		m.changeHash += xxh3.Hash(data[:])
	}
}

// hashOutcome omits the response, which one replica may store in full and another as a DeferredResponse.
func (m *Machine) hashOutcome(number wire.WriteNumber, result *Result) {
	m.hashChange(number.SessionID, number.Sequence<<8|uint64(status.Code(result.Err)), uint64(result.Revision))
}
