package wire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// MaxTxnOperations limits the compares and each branch of a transaction. A nested
	// transaction gets what its parent's longest list leaves, which also limits the depth.
	MaxTxnOperations = 128
	// maxTxnElements limits the compares and operations of all nesting levels together.
	maxTxnElements = MaxTxnOperations * MaxTxnOperations
)

// Compare is etcdserverpb.Compare.
type Compare struct {
	Key, End []byte
	Result   pb.Compare_CompareResult
	Target   pb.Compare_CompareTarget
	// Value and Number hold the operand. Both are zero unless the operand's field matches Target.
	Value  []byte
	Number int64
	// MaxModRevision is that of a coordinationpb.Fence, and 0 in any other compare.
	MaxModRevision int64
	// hasOperandOfOtherTarget means that the request has a nonzero operand in the field of another target.
	hasOperandOfOtherTarget bool
}

func (c *Compare) decodeFields(message []byte) error {
	// The operand fields have consecutive numbers, in the order of the targets.
	const firstOperandField = 4
	*c = Compare{}
	var operandField uint64
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | VarintType:
			c.Result = pb.Compare_CompareResult(reader.Varint)
		case 2<<3 | VarintType:
			c.Target = pb.Compare_CompareTarget(reader.Varint)
		case 3<<3 | BytesType:
			c.Key = reader.Bytes
		case 4<<3 | VarintType, 5<<3 | VarintType, 6<<3 | VarintType, 8<<3 | VarintType:
			operandField, c.Number, c.Value = reader.Tag>>3, int64(reader.Varint), nil
		case 7<<3 | BytesType:
			operandField, c.Number, c.Value = reader.Tag>>3, 0, reader.Bytes
		case 64<<3 | BytesType:
			c.End = reader.Bytes
		}
	}
	if operandField != firstOperandField+uint64(c.Target) {
		c.hasOperandOfOtherTarget = operandField != 0 && (c.Number != 0 || len(c.Value) > 0)
		c.Value, c.Number = nil, 0
	}
	return reader.GetError()
}

// CompareUnchangedSince is a result of a compare of one key's mod_revision. In a write, it holds if the key was neither written nor deleted
// after that revision, and fails the transaction as compacted if the history cannot tell. CheckCompares refuses it elsewhere.
const CompareUnchangedSince pb.Compare_CompareResult = 20841

// OperationKind is the field number of an operation in both RequestOp and ResponseOp.
type OperationKind byte

// The zero OperationKind is an empty RequestOp.
const (
	OperationRange OperationKind = iota + 1
	OperationPut
	OperationDelete
	OperationTxn
)

// Operation is etcdserverpb.RequestOp. Only the field that Kind selects is meaningful.
type Operation struct {
	Kind   OperationKind
	Range  RangeRequest
	Put    PutRequest
	Delete DeleteRequest
	Txn    *TxnRequest
}

// txnDecoder is the state of one decoding across its nesting levels.
type txnDecoder struct {
	elementCount int
	// extraOperationCount raises MaxTxnOperations for a transaction without nested ones.
	extraOperationCount int
	hasNestedTxn        bool
	// isVersion1 selects the behavior of DecodeVersion1.
	isVersion1 bool
	// isIrregular is set where DecodeVersion1 and Decode may differ.
	isIrregular            bool
	hasRangeOrIgnoredValue bool
}

func (d *txnDecoder) decodeOperation(o *Operation, message []byte, depth int) error {
	o.Kind, o.Txn = 0, nil
	reader := NewReader(message)
	for reader.Next() {
		if reader.Tag&7 != BytesType || reader.Tag>>3 > uint64(OperationTxn) {
			continue
		}
		if kind := OperationKind(reader.Tag >> 3); kind != o.Kind || d.isVersion1 {
			o.selectKind(kind)
		} else {
			d.isIrregular = true
		}
		var err error
		switch o.Kind {
		case OperationRange:
			err = o.Range.mergeFields(reader.Bytes)
			d.hasRangeOrIgnoredValue = d.hasRangeOrIgnoredValue || len(o.Range.End) > 0
		case OperationPut:
			err = o.Put.mergeFields(reader.Bytes)
			d.hasRangeOrIgnoredValue = d.hasRangeOrIgnoredValue || o.Put.IgnoresValue
		case OperationDelete:
			err = o.Delete.mergeFields(reader.Bytes)
			d.hasRangeOrIgnoredValue = d.hasRangeOrIgnoredValue || len(o.Delete.End) > 0
		case OperationTxn:
			d.hasNestedTxn = true
			err = d.mergeTxn(o.Txn, reader.Bytes, depth+1)
		}
		if err != nil {
			return err
		}
	}
	return reader.GetError()
}

// selectKind makes o an empty operation of kind.
func (o *Operation) selectKind(kind OperationKind) {
	switch o.Kind = kind; kind {
	case OperationRange:
		o.Range = RangeRequest{}
	case OperationPut:
		o.Put = PutRequest{}
	case OperationDelete:
		o.Delete = DeleteRequest{}
	case OperationTxn:
		if o.Txn == nil {
			o.Txn = new(TxnRequest)
		}
		*o.Txn = TxnRequest{}
	}
}

// TxnRequest is etcdserverpb.TxnRequest. Decoding into a reused value allocates only for nested transactions.
type TxnRequest struct {
	Compares         []Compare
	Success, Failure []Operation
	// IsIrregular means that Decode merged an operation or skipped an unknown field,
	// so that DecodeVersion1 may give another result.
	IsIrregular bool
	// HasRangeOrIgnoredValue is false if the work of the transaction, at any depth, is proportional to its length.
	HasRangeOrIgnoredValue bool
	// ElementCount is the number of compares and operations at any depth.
	ElementCount int
}

// Decode replaces t with the content of message. It returns etcd's error for a request
// that is invalid in every state, except for what CheckCompares and CheckDuplicateKeys find.
func (t *TxnRequest) Decode(message []byte) error {
	return t.decodeWith(txnDecoder{}, message)
}

// DecodeWithLimit is Decode with maxOperationCount in place of MaxTxnOperations, unless the transaction has a nested
// one. CheckDuplicateKeys takes quadratic time in the number of those.
func (t *TxnRequest) DecodeWithLimit(message []byte, maxOperationCount int) error {
	return t.decodeWith(txnDecoder{extraOperationCount: maxOperationCount - MaxTxnOperations}, message)
}

// ExceedsDefaultLimit reports whether only DecodeWithLimit accepts t.
func (t *TxnRequest) ExceedsDefaultLimit() bool { return t.getLongestListLength() > MaxTxnOperations }

func (d *txnDecoder) getMaxListLength() int {
	if d.hasNestedTxn {
		return MaxTxnOperations
	}
	return MaxTxnOperations + d.extraOperationCount
}

func (t *TxnRequest) decodeWith(decoder txnDecoder, message []byte) error {
	t.Compares, t.Success, t.Failure = t.Compares[:0], t.Success[:0], t.Failure[:0]
	if err := decoder.mergeTxn(t, message, 0); err != nil {
		return err
	}
	t.IsIrregular, t.HasRangeOrIgnoredValue, t.ElementCount = decoder.isIrregular, decoder.hasRangeOrIgnoredValue, decoder.elementCount
	return t.validateFields(decoder.getMaxListLength())
}

func (d *txnDecoder) mergeTxn(t *TxnRequest, message []byte, depth int) error {
	if depth > MaxTxnOperations {
		return rpctypes.ErrGRPCTooManyOps
	}
	reader := NewReader(message)
	for reader.Next() {
		var err error
		switch reader.Tag {
		case 1<<3 | BytesType:
			compare := appendElement(&t.Compares)
			err = compare.decodeFields(reader.Bytes)
			d.hasRangeOrIgnoredValue = d.hasRangeOrIgnoredValue || len(compare.End) > 0
		case 2<<3 | BytesType:
			err = d.decodeOperation(appendElement(&t.Success), reader.Bytes, depth)
		case 3<<3 | BytesType:
			err = d.decodeOperation(appendElement(&t.Failure), reader.Bytes, depth)
		default:
			if d.isIrregular = true; !d.isVersion1 {
				continue
			}
		}
		if err != nil {
			return err
		}
		if d.elementCount++; d.elementCount > maxTxnElements || t.getLongestListLength() > d.getMaxListLength() {
			return rpctypes.ErrGRPCTooManyOps
		}
	}
	return reader.GetError()
}

// appendElement extends list by one element, which may hold an earlier request's content.
func appendElement[Element Compare | Operation](list *[]Element) *Element {
	length := len(*list)
	if length < cap(*list) {
		*list = (*list)[:length+1]
	} else {
		var zero Element
		*list = append(*list, zero)
	}
	return &(*list)[length]
}

func (t *TxnRequest) getLongestListLength() int {
	return max(len(t.Compares), len(t.Success), len(t.Failure))
}

// GetBranches returns the success and the failure branch.
func (t *TxnRequest) GetBranches() [2][]Operation {
	return [2][]Operation{t.Success, t.Failure}
}

func (t *TxnRequest) validateFields(maxOperations int) error {
	remainingOperations := maxOperations - t.getLongestListLength()
	if remainingOperations < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	for index := range t.Compares {
		if len(t.Compares[index].Key) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, branch := range t.GetBranches() {
		for index := range branch {
			if err := branch[index].validateFields(remainingOperations); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Operation) validateFields(maxOperations int) error {
	switch o.Kind {
	case OperationRange:
		return o.Range.validateFields()
	case OperationPut:
		return o.Put.validateFields()
	case OperationDelete:
		return o.Delete.validateFields()
	case OperationTxn:
		return o.Txn.validateFields(maxOperations)
	}
	return rpctypes.ErrGRPCKeyNotFound
}

// TxnSummary says what a transaction may do, in any branch and at any depth.
type TxnSummary struct {
	PutCount, DeleteCount int
	// IsSerializable is true if there are ranges and all of them are serializable.
	IsSerializable bool
}

// SummarizeOperations classifies the operations of t.
func (t *TxnRequest) SummarizeOperations() TxnSummary {
	var summary TxnSummary
	var hasLinearizableRange bool
	t.visitOperations(func(operation *Operation) {
		switch operation.Kind {
		case OperationPut:
			summary.PutCount++
		case OperationDelete:
			summary.DeleteCount++
		case OperationRange:
			hasLinearizableRange = hasLinearizableRange || !operation.Range.IsSerializable
			summary.IsSerializable = !hasLinearizableRange
		}
	})
	return summary
}

// visitOperations visits every range, put and delete of both branches, at any depth.
func (t *TxnRequest) visitOperations(visit func(*Operation)) {
	for _, branch := range t.GetBranches() {
		for index := range branch {
			if operation := &branch[index]; operation.Kind == OperationTxn {
				operation.Txn.visitOperations(visit)
			} else {
				visit(operation)
			}
		}
	}
}
