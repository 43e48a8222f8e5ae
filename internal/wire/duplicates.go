package wire

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// branchWrite is a put or delete somewhere below one operation of a branch.
type branchWrite struct {
	key, end []byte
	isPut    bool
	// operationIndex is the index in the branch of the write or of the transaction that contains it.
	operationIndex int
	// rank orders the writes: a delete conflicts with a put of higher rank. Deletes in the branch
	// itself rank lowest, its puts highest, and nested transactions between them in order.
	rank int
}

// CheckDuplicateKeys returns etcd's error if one execution of t could put a key twice, or put
// and delete it. Like etcd, it accepts an overlap with a delete that has no upper bound, and
// with a delete in a later nested transaction; those writes apply in order.
func (t *TxnRequest) CheckDuplicateKeys() error {
	// Each write is sorted once per level above it.
	remainingCount := 2 * maxTxnElements
	return t.checkDuplicateKeys(&remainingCount)
}

func (t *TxnRequest) checkDuplicateKeys(remainingCount *int) error {
	for _, branch := range t.GetBranches() {
		for index := range branch {
			if branch[index].Kind != OperationTxn {
				continue
			}
			if err := branch[index].Txn.checkDuplicateKeys(remainingCount); err != nil {
				return err
			}
		}
		if len(branch) <= 1 {
			continue
		}
		writes := collectWrites(branch)
		if *remainingCount -= len(writes); *remainingCount < 0 {
			return rpctypes.ErrGRPCTooManyOps
		}
		if hasConflict(writes) {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	return nil
}

func collectWrites(branch []Operation) []branchWrite {
	writes := make([]branchWrite, 0, len(branch))
	add := func(operation *Operation, index, putRank, deleteRank int) {
		switch operation.Kind {
		case OperationPut:
			writes = append(writes, branchWrite{key: operation.Put.Key, isPut: true, operationIndex: index, rank: putRank})
		case OperationDelete:
			end := operation.Delete.End
			if len(end) == 0 {
				end = append(slices.Clip(operation.Delete.Key), 0)
			}
			writes = append(writes, branchWrite{key: operation.Delete.Key, end: end, operationIndex: index, rank: deleteRank})
		}
	}
	for index := range branch {
		if branch[index].Kind == OperationTxn {
			branch[index].Txn.visitOperations(func(nested *Operation) { add(nested, index, index+1, index+1) })
		} else {
			add(&branch[index], index, math.MaxInt, 0)
		}
	}
	return writes
}

// hasConflict iterates over writes in key order, with deletes before the puts of the same key.
func hasConflict(writes []branchWrite) bool {
	slices.SortFunc(writes, func(left, right branchWrite) int {
		return cmp.Or(bytes.Compare(left.key, right.key), len(right.end)-len(left.end))
	})
	var maxEndByRank [][]byte
	for index, write := range writes {
		if !write.isPut {
			for len(maxEndByRank) <= write.rank {
				maxEndByRank = append(maxEndByRank, nil)
			}
			if bytes.Compare(write.end, maxEndByRank[write.rank]) > 0 {
				maxEndByRank[write.rank] = write.end
			}
			continue
		}
		if index > 0 {
			previous := writes[index-1]
			if previous.isPut && previous.operationIndex != write.operationIndex && bytes.Equal(previous.key, write.key) {
				return true
			}
		}
		for _, end := range maxEndByRank[:min(write.rank, len(maxEndByRank))] {
			if bytes.Compare(write.key, end) < 0 {
				return true
			}
		}
	}
	return false
}
