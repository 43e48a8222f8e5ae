package wire

import "quorate/api/coordinationpb"

// FindEventState returns the state in the unknown fields of a watch event's KeyValue, as etcd's stubs decode it.
func FindEventState(unknownFields []byte) coordinationpb.ContenderState {
	return coordinationpb.ContenderState(findVarint(unknownFields, coordinationpb.ContenderStateField))
}
