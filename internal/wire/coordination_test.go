package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

func FuzzDecodeLockRequests(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x10\x07\x18\x02\x22\x01v\x28\x01\x30\x01"))
	f.Add([]byte("\x0a\x03a/7\x10\x07\x18\x02\x20\x09"))
	f.Add([]byte("\x0a\x09"))
	f.Add([]byte("\x0a\x01a\x3a\x02\x08\x05\x3a\x02\x10\x02"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var acquire AcquireRequest
		var release ReleaseRequest
		var expectedAcquire coordinationpb.AcquireRequest
		var expectedRelease coordinationpb.ReleaseRequest
		options := proto.UnmarshalOptions{DiscardUnknown: true}
		isValid := options.Unmarshal(message, &expectedAcquire) == nil
		isReleaseValid := options.Unmarshal(message, &expectedRelease) == nil
		if (acquire.Decode(message) == nil) != isValid || (release.Decode(message) == nil) != isReleaseValid {
			t.Fatalf("the decoders disagree with package proto, for which isValid is %t", isValid)
		}
		actualAcquire := &coordinationpb.AcquireRequest{
			Name: acquire.Name, Lease: acquire.Lease, Epoch: acquire.Epoch, Value: acquire.Value,
			OnlyIfFree: acquire.IsOnlyIfFree, ChecksLossRevision: acquire.ChecksLossRevision,
		}
		if acquire.HasShare {
			actualAcquire.Share = &coordinationpb.Share{Capacity: acquire.Capacity, Weight: acquire.Weight}
		}
		actualRelease := &coordinationpb.ReleaseRequest{
			Key: release.Key, Lease: release.Lease, Epoch: release.Epoch, Token: release.Token, IsUnused: release.IsUnused,
		}
		isEqual := proto.Equal(actualAcquire, &expectedAcquire) && proto.Equal(actualRelease, &expectedRelease)
		if isValid && !isEqual {
			t.Fatalf("decoded %v and %v, expected %v and %v", actualAcquire, actualRelease, &expectedAcquire,
				&expectedRelease)
		}
	})
}

func TestAcquiredContenderHasEncodingOfGeneratedMessage(t *testing.T) {
	key := bytes.Repeat([]byte("k"), 200)
	record := kv.KeyValue{Key: key, Lease: -7, CreateRevision: 8, ModRevision: 9, ContenderState: kv.ContenderBroken}
	expected, err := proto.Marshal(&coordinationpb.AcquireResponse{Contender: &coordinationpb.Contender{
		Key: key, Lease: -7, Token: 8, ModRevision: 9, State: coordinationpb.ContenderState_CONTENDER_STATE_BROKEN,
		Form: 1, Share: &coordinationpb.Share{Capacity: 5, Weight: 2},
	}})
	request := &AcquireRequest{HasShare: true, Capacity: 5, Weight: 2}
	if actual := AppendAcquiredContender(nil, &record, 1, request); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the encoding is %x, expected %x; error %v", actual, expected, err)
	}
}
