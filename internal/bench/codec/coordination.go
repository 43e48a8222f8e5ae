package codec

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Contender is a decoded coordinationpb.Contender. Its Token is 0 if it is absent.
type Contender struct {
	Key                       []byte
	Token, ModRevision, State int64
}

// Job is a decoded coordinationpb.Job. Its slices alias the message.
type Job struct {
	ID, Value             []byte
	Attempt, ItemRevision int64
}

// AppendAcquire appends an AcquireRequest with checks_loss_revision, or the identically encoded ClaimRequest.
func AppendAcquire(buffer []byte, name string, leaseID int64, epoch uint64, value []byte) []byte {
	return AppendEnrollment(appendName(buffer, name), leaseID, epoch, value)
}

// AppendEnrollment appends the fields that AcquireRequest, AcquireAnyRequest and ClaimRequest have in common.
func AppendEnrollment(buffer []byte, leaseID int64, epoch uint64, value []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, 2, leaseID), 3, int64(epoch))
	return appendInteger(appendBytes(buffer, 4, value), 6, 1)
}

// AppendShare appends a share of weight 1 to an AcquireRequest.
func AppendShare(buffer []byte, capacity int) []byte {
	buffer, start := beginMessage(buffer, 7)
	return endMessage(appendInteger(buffer, 1, int64(capacity)), start)
}

// AppendNames appends names to an AcquireAnyRequest.
func AppendNames(buffer []byte, names []string) []byte {
	for _, name := range names {
		buffer = appendName(buffer, name)
	}
	return buffer
}

// AppendSetID appends the result of ComputeSetID to an AcquireAnyRequest.
func AppendSetID(buffer, setID []byte) []byte {
	return appendBytes(buffer, 7, setID)
}

// ComputeSetID returns the set_id of sortedNames, which must be distinct.
func ComputeSetID(sortedNames []string) []byte {
	var encoded []byte
	for _, name := range sortedNames {
		encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(name))), name...)
	}
	setID := sha256.Sum256(encoded)
	return setID[:]
}

func appendName(buffer []byte, name string) []byte {
	return protowire.AppendString(protowire.AppendTag(buffer, 1, protowire.BytesType), name)
}

// AppendRelease appends a ReleaseRequest.
func AppendRelease(buffer, key []byte, leaseID int64, epoch uint64, token int64) []byte {
	buffer = appendInteger(appendBytes(buffer, 1, key), 2, leaseID)
	return appendInteger(appendInteger(buffer, 3, int64(epoch)), 4, token)
}

// AppendCompletion appends the fields that make a CompleteRequest of a ReleaseRequest.
func AppendCompletion(buffer []byte, itemRevision int64, claimsNext bool) []byte {
	return appendInteger(appendInteger(buffer, 5, itemRevision), 8, int64(protowire.EncodeBool(claimsNext)))
}

// AppendListContenders appends a ListContendersRequest with omit_values.
func AppendListContenders(buffer, name []byte, leaseID int64) []byte {
	return appendInteger(appendInteger(appendBytes(buffer, 1, name), 2, leaseID), 5, 1)
}

// AppendSubmit appends a SubmitRequest without items.
func AppendSubmit(buffer []byte, name string, sinceRevision int64) []byte {
	return appendInteger(appendName(buffer, name), 5, sinceRevision)
}

// AppendItem appends an item to a SubmitRequest.
func AppendItem(buffer, id, value []byte) []byte {
	buffer, start := beginMessage(buffer, 2)
	return endMessage(appendBytes(appendBytes(buffer, 1, id), 2, value), start)
}

// AppendArrive appends an ArriveRequest.
func AppendArrive(buffer []byte, name string, generation int64, participant []byte, participantCount int) []byte {
	buffer = appendInteger(appendName(buffer, name), 2, generation)
	return appendInteger(appendBytes(buffer, 3, participant), 4, int64(participantCount))
}

// AppendAdd appends an AddRequest.
func AppendAdd(buffer, key []byte, delta int64) []byte {
	return appendInteger(appendBytes(buffer, 1, key), 2, delta)
}

// DecodeAcquire decodes an AcquireResponse or an AcquireAnyResponse.
func (r *Response) DecodeAcquire(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		switch field.number {
		case 2:
			field.readContender(&r.Contender)
		case 3:
			field.readContender(&r.Holder)
		}
	})
}

// DecodeClaim decodes a ClaimResponse or a CompleteResponse.
func (r *Response) DecodeClaim(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		switch field.number {
		case 2:
			field.readContender(&r.Contender)
		case 3:
			r.Job = field.bytes
		}
	})
}

// DecodeRelease decodes a ReleaseResponse. Contender.State is its previous_state.
func (r *Response) DecodeRelease(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number == 2 {
			r.Contender.State = field.integer
		}
	})
}

// DecodeSubmit decodes a SubmitResponse. Count is the number of its duplicates, each of which takes one byte.
func (r *Response) DecodeSubmit(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number == 2 {
			r.Count += int64(max(len(field.bytes), 1))
		}
	})
}

// DecodeArrive decodes an ArriveResponse. Count is its arrived_count.
func (r *Response) DecodeArrive(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		switch field.number {
		case 2:
			r.IsOpen = field.integer != 0
		case 3:
			r.Count = field.integer
		}
	})
}

// DecodeAdd decodes an AddResponse. Count is its value.
func (r *Response) DecodeAdd(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number == 2 {
			r.Count = field.integer
		}
	})
}

func (f *fieldReader) readContender(contender *Contender) {
	nested := fieldReader{rest: f.bytes}
	for nested.readField() {
		switch nested.number {
		case 2:
			contender.Key = nested.bytes
		case 4:
			contender.Token = nested.integer
		case 5:
			contender.ModRevision = nested.integer
		case 7:
			contender.State = nested.integer
		}
	}
	f.inheritError(&nested)
}

// Decode overwrites j with message.
func (j *Job) Decode(message []byte) error {
	*j = Job{}
	field := fieldReader{rest: message}
	for field.readField() {
		switch field.number {
		case 1:
			j.readItem(&field)
		case 2:
			j.Attempt = field.integer
		case 3:
			j.ItemRevision = field.integer
		}
	}
	return field.err
}

func (j *Job) readItem(parent *fieldReader) {
	item := fieldReader{rest: parent.bytes}
	for item.readField() {
		switch item.number {
		case 1:
			j.ID = item.bytes
		case 2:
			j.Value = item.bytes
		}
	}
	parent.inheritError(&item)
}
