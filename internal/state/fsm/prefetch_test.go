package fsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

func TestPrefetchChangesNoResult(t *testing.T) {
	plain, prefetching := buildFleetMachine(t, fleetLeaseCount, true), buildFleetMachine(t, fleetLeaseCount, true)
	commands := slices.Concat(plain.generateCommands("locks")[:4000], plain.generateCommands("puts")[:40000])
	// These transactions are decoded in advance, and refused before apply uses the result.
	plain.caller = auth.Identity{Name: "carol"}
	for index := 0; index < len(commands); index += 7 {
		commands[index] = plain.buildCommand(buildTxn(buildPut("a", 0)))
	}
	// Each group reuses the memory of the previous one, as decompressed entries do.
	var buffers [MaxDecodedCommands][]byte
	for group := range slices.Chunk(commands, len(buffers)) {
		for index, command := range group {
			buffers[index] = append(buffers[index][:0], command...)
		}
		prefetching.decodePackedCommands(buffers[:len(group)])
		for _, command := range group {
			var expected, actual Result
			plain.Apply(command, &expected)
			prefetching.ApplyDecoded(1, func(result *Result) { actual = *result })
			if !bytes.Equal(actual.Response, expected.Response) || actual.Revision != expected.Revision {
				t.Fatalf("result of %q is %+v, expected %+v", command, actual, expected)
			}
		}
	}
	if actual, expected := prefetching.GetHash(), plain.GetHash(); actual != expected {
		t.Fatalf("hash is %x, expected %x", actual, expected)
	}
}

// The state on which a command depends may change between its decoding and its execution.
func TestBatchesMatchSingleCommandsAcrossAuthAndSessionChanges(t *testing.T) {
	random, longPrefix := rand.New(rand.NewPCG(5, 6)), strings.Repeat("host.", 8)
	names := []string{"alice", "alicia", longPrefix + "1", longPrefix + "2"}
	single, batching := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{single, batching} {
		m.enableAuth()
		m.changeAuth(auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte("0"), End: []byte("8")}})
	}
	generateCommand := func() (encodedCommand []byte) {
		name, number := names[random.IntN(len(names))], wire.WriteNumber{SessionID: 1 + random.Uint64N(20), Secret: random.Uint64N(2)}
		switch choice := random.IntN(1000); {
		case choice == 0:
			return BuildVersionCommand(VersionSessions)
		case choice < 4:
			return command.Append(nil, command.KindRegisterSession, auth.Identity{Name: auth.RootName}, binary.LittleEndian.AppendUint64(bytes.Repeat([]byte{byte(choice)}, 16), number.Secret))
		case choice < 40:
			operations := []auth.Operation{auth.AddUser, auth.AddUser, auth.GrantRole, auth.GrantRole, auth.GrantRole, auth.RevokeRole, auth.DeleteUser}
			change := auth.Change{Operation: operations[choice%len(operations)], User: name, Role: "jobs"}
			return command.Append(nil, command.KindAuthChange, auth.Identity{Name: auth.RootName}, change.Encode())
		}
		if owner := single.sessions.FindSession(number); owner != nil {
			number.Sequence = max(owner.GetNextSequence()+random.Uint64N(3), 1) - 1
			encodedCommand = command.AppendWriteNumber(nil, number)
		}
		single.caller = auth.Identity{Name: name, CredentialVersion: single.GetAuthState().Version - random.Uint64N(4)}
		return append(encodedCommand, single.buildCommand(generateWrite(random))...)
	}
	formatResult := func(result *Result) string {
		result.Deferred.Close()
		return fmt.Sprintf("%x at revision %d with error %v", result.Response, result.Revision, result.Err)
	}
	for range 600 {
		var commands [][]byte
		var expected, actual []string
		for range 1 + random.IntN(MaxDecodedCommands) {
			encodedCommand, result := generateCommand(), new(Result)
			single.Apply(encodedCommand, result)
			commands, expected = append(commands, encodedCommand), append(expected, formatResult(result))
		}
		batching.decodePackedCommands(commands)
		batching.ApplyDecoded(len(commands), func(result *Result) { actual = append(actual, formatResult(result)) })
		if !slices.Equal(actual, expected) || batching.GetHash() != single.GetHash() {
			t.Fatalf("results are %q with hash %x, expected %q with %x", actual, batching.GetHash(), expected, single.GetHash())
		}
	}
	if revision := single.store.GetRevision(); revision < 1000 {
		t.Fatalf("revision is %d, expected at least 1000", revision)
	}
}

func TestCallerSlotHintOfAnotherUserGrantsNothing(t *testing.T) {
	for _, prefix := range []string{"host", strings.Repeat("host.", 8)} {
		m := newTestMachine(t)
		m.enableAuth()
		m.changeAuth(auth.Change{Operation: auth.AddUser, User: prefix + "1"})
		for _, name := range []string{prefix + "1", prefix + "2", prefix, prefix + "1\x00"} {
			if _, _, err := m.callers.resolveCaller(m.GetAuthState(), &command.Decoded{Name: []byte(name)}); (err == nil) != (name == prefix+"1") {
				t.Errorf("resolving %q returned %v, expected success only for %q", name, err, prefix+"1")
			}
		}
	}
}
