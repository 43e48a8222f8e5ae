package gateway

import (
	"encoding/base64"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// The functions below produce what marshaler does, without its reflection and its optional spaces:
// fields in declaration order, no zero values, 64-bit integers as strings, and bytes as base64.

// appendResponse appends the JSON form of response.
func appendResponse(buffer []byte, response proto.Message) ([]byte, error) {
	switch typed := response.(type) {
	case *etcdserverpb.RangeResponse:
		buffer = appendHeader(append(buffer, '{'), typed.Header)
		if len(typed.Kvs) > 0 {
			buffer = append(appendName(buffer, "kvs"), '[')
			for _, keyValue := range typed.Kvs {
				buffer = appendKeyValue(appendSeparator(buffer), keyValue)
			}
			buffer = append(buffer, ']')
		}
		if typed.More {
			buffer = append(appendName(buffer, "more"), "true"...)
		}
		return append(appendInt(buffer, "count", typed.Count), '}'), nil
	case *etcdserverpb.PutResponse:
		buffer = appendHeader(append(buffer, '{'), typed.Header)
		if typed.PrevKv != nil {
			buffer = appendKeyValue(appendName(buffer, "prev_kv"), typed.PrevKv)
		}
		return append(buffer, '}'), nil
	}
	return marshaler.MarshalAppend(buffer, response)
}

func appendHeader(buffer []byte, header *etcdserverpb.ResponseHeader) []byte {
	if header == nil {
		return buffer
	}
	buffer = append(appendName(buffer, "header"), '{')
	buffer = appendUint(buffer, "cluster_id", header.ClusterId)
	buffer = appendUint(buffer, "member_id", header.MemberId)
	buffer = appendInt(buffer, "revision", header.Revision)
	return append(appendUint(buffer, "raft_term", header.RaftTerm), '}')
}

func appendKeyValue(buffer []byte, keyValue *mvccpb.KeyValue) []byte {
	buffer = appendBytes(append(buffer, '{'), "key", keyValue.Key)
	buffer = appendInt(buffer, "create_revision", keyValue.CreateRevision)
	buffer = appendInt(buffer, "mod_revision", keyValue.ModRevision)
	buffer = appendInt(buffer, "version", keyValue.Version)
	buffer = appendBytes(buffer, "value", keyValue.Value)
	return append(appendInt(buffer, "lease", keyValue.Lease), '}')
}

// appendSeparator appends a comma, unless buffer ends with the start of an object or array.
func appendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '{' || last == '[' {
		return buffer
	}
	return append(buffer, ',')
}

func appendName(buffer []byte, name string) []byte {
	return append(append(append(appendSeparator(buffer), '"'), name...), '"', ':')
}

func appendInt(buffer []byte, name string, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return append(strconv.AppendInt(append(appendName(buffer, name), '"'), value, 10), '"')
}

func appendUint(buffer []byte, name string, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return append(strconv.AppendUint(append(appendName(buffer, name), '"'), value, 10), '"')
}

func appendBytes(buffer []byte, name string, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(base64.StdEncoding.AppendEncode(append(appendName(buffer, name), '"'), value), '"')
}
