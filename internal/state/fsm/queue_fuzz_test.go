package fsm

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

// FuzzPrimitiveCommands applies any request to a queue with a claim. A snapshot of the result must have its hash.
func FuzzPrimitiveCommands(f *testing.F) {
	complete := buildComplete(&coordinationpb.Contender{Key: []byte("q/1"), Lease: 1, Token: 3}, 2)
	complete.Operations = []*coordinationpb.Operation{buildPutOperation("q/items/y")}
	complete.Fences = []*coordinationpb.Fence{{Key: complete.Key, Token: complete.Token}}
	complete.ClaimNext = true
	for index, request := range []proto.Message{
		buildSubmit("q", "x", "z"), buildClaim("q", 2), complete, buildArrive(0, "x", 1), buildAdd("q/1", 1),
	} {
		f.Add(uint8(index), marshalMessage(f, request))
	}
	f.Fuzz(func(t *testing.T, kindOffset uint8, message []byte) {
		m := newLockMachine(t)
		m.applyRequest(buildSubmit("q", "x", "y"))
		m.claimItem("q", 1)
		hash := m.GetHash()
		kind := command.KindSubmit + command.Kind(kindOffset)%(command.KindAdd-command.KindSubmit+1)
		_, validationErr := m.PrepareCoordination(kind, message)
		var result Result
		m.Apply(command.Append(nil, kind, auth.Identity{}, message), &result)
		if validationErr != nil || result.Err != nil {
			requireEqual(t, "the hash after a refused request", m.GetHash(), hash)
		}
		requireEqual(t, "the hash of a snapshot", m.restoreCopy().GetHash(), m.GetHash())
	})
}
