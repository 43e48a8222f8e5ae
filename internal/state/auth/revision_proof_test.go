package auth

import (
	"slices"
	"testing"
)

func TestRevisionProofHoldsOnlyForItsClusterRevisionAndKey(t *testing.T) {
	const clusterID, revision = 3, 7
	state := BuildState(Settings{IsEnabled: true, SigningKey: []byte("key")}, nil, nil)
	proof := state.SignRevision(clusterID, revision)
	raised := slices.Clone(proof)
	raised[0]++
	actual := []int64{
		state.GetProvenRevision(clusterID, proof),
		state.GetProvenRevision(clusterID+1, proof),
		state.GetProvenRevision(clusterID, raised),
		state.GetProvenRevision(clusterID, proof[:8]),
		state.ReplaceSigningKey([]byte("other")).GetProvenRevision(clusterID, proof),
		NewState().GetProvenRevision(clusterID, proof),
	}
	if expected := []int64{revision, 0, 0, 0, 0, 0}; !slices.Equal(actual, expected) {
		t.Errorf("the proven revisions are %v, expected %v", actual, expected)
	}
}
