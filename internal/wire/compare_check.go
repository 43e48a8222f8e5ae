package wire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// CheckCompares refuses the compares, at any depth, whose evaluation would ignore a part of the request. etcd evaluates
// them, so that a malformed fence lets its write pass. Log entries of earlier releases may hold them, so Decode accepts them.
func (t *TxnRequest) CheckCompares(hasWrites bool) error {
	for index := range t.Compares {
		if err := t.Compares[index].checkFields(hasWrites); err != nil {
			return err
		}
	}
	for _, branch := range t.GetBranches() {
		for index := range branch {
			if branch[index].Kind != OperationTxn {
				continue
			}
			if err := branch[index].Txn.CheckCompares(hasWrites); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Compare) checkFields(isInWrite bool) error {
	isKnownResult := c.Result >= pb.Compare_EQUAL && c.Result <= pb.Compare_NOT_EQUAL
	if c.Result == CompareUnchangedSince {
		isKnownResult = isInWrite && c.Target == pb.Compare_MOD && len(c.End) == 0
	}
	switch {
	case !isKnownResult:
		return status.Errorf(codes.InvalidArgument, "quorate: the compare of key %.256q has the unknown result %d", c.Key, c.Result)
	case c.Target < pb.Compare_VERSION || c.Target > pb.Compare_LEASE:
		return status.Errorf(codes.InvalidArgument, "quorate: the compare of key %.256q has the unknown target %d", c.Key, c.Target)
	case c.hasOperandOfOtherTarget:
		return status.Errorf(codes.InvalidArgument,
			"quorate: the compare of key %.256q has the target %v, but the operand of another target", c.Key, c.Target)
	}
	return nil
}
