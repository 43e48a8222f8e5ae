package wire

import (
	"encoding/binary"
	"slices"
)

// Registration requests a write session for a proxy. The layout, which is part of the log format, is
//
//	SocketName | Secret (8 bytes) | AddressName | FirstSessionID (8 bytes)
//
// and ends after Secret unless HasRun. Cluster version 2 answers the long form with ErrMalformed.
type Registration struct {
	// SocketName differs between all running proxies, but also between two containers that run one after the other.
	SocketName [16]byte
	Secret     uint64
	HasRun     bool
	// AddressName is the same after any restart on one machine, but also for two containers with the same listen address.
	AddressName [16]byte
	// FirstSessionID is the ID of the process's first session, or 0 if it has had none.
	FirstSessionID uint64
}

// Encode returns the encoding of r.
func (r *Registration) Encode() []byte {
	data := binary.LittleEndian.AppendUint64(slices.Clone(r.SocketName[:]), r.Secret)
	if r.HasRun {
		data = binary.LittleEndian.AppendUint64(append(data, r.AddressName[:]...), r.FirstSessionID)
	}
	return data
}

// DecodeRegistration is the inverse of Encode. Unless HasRun, AddressName equals SocketName.
func DecodeRegistration(data []byte) (Registration, error) {
	const nameBytes, halfBytes = 16, 24
	if len(data) != halfBytes && len(data) != 2*halfBytes {
		return Registration{}, ErrMalformed
	}
	r := Registration{SocketName: [nameBytes]byte(data), Secret: binary.LittleEndian.Uint64(data[nameBytes:]), AddressName: [nameBytes]byte(data)}
	if run := data[halfBytes:]; len(run) > 0 {
		r.HasRun, r.AddressName, r.FirstSessionID = true, [nameBytes]byte(run), binary.LittleEndian.Uint64(run[nameBytes:])
	}
	return r, nil
}
