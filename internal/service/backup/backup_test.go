package backup

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
)

func TestChooseRevisionRefusesClockThatIsBehind(t *testing.T) {
	now := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
	first, err := ChooseRevision(1000, now)
	if err != nil {
		t.Fatal(err)
	}
	// The first cluster issues 999,999 revisions in the second before the next restore.
	if second, err := ChooseRevision(1000, now.Add(time.Second)); err != nil || second <= first+999_999 {
		t.Errorf("second revision is %d, %v; expected more than %d", second, err, first+999_999)
	}
	for savedRevision, clock := range map[int64]time.Time{first: now, 1000: time.Unix(3600, 0)} {
		if revision, err := ChooseRevision(savedRevision, clock); err == nil {
			t.Errorf("revision after %d at %v is %d, expected an error", savedRevision, clock, revision)
		}
	}
}

func TestVerifyTrailerRefusesTruncatedDownload(t *testing.T) {
	var stream bytes.Buffer
	if err := snapshot.Write(&stream, &snapshot.Snapshot{Image: kv.Image{Metadata: []byte("metadata")}}); err != nil {
		t.Fatal(err)
	}
	for size := range stream.Len() + 1 {
		verifier := NewTrailerVerifier()
		for part := range slices.Chunk(stream.Bytes()[:size], 7) {
			verifier.AddBytes(part)
		}
		err := verifier.VerifyTrailer()
		if errors.Is(err, snapshot.ErrDamaged) != (size < stream.Len()) {
			t.Fatalf("%d of %d bytes gave the error %v", size, stream.Len(), err)
		}
	}
}

func TestKnownIssueSecondRestoreWithEarlierClockRepeatsTokens(t *testing.T) {
	testutil.ExpectFailure(t)
	now := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
	first := testutil.RequireResult(ChooseRevision(1000, now))(t)
	if second, err := ChooseRevision(1000, now.Add(-time.Hour)); err == nil && second <= first {
		t.Errorf("the second restore starts at %d, expected an error or a revision above %d", second, first)
	}
}
