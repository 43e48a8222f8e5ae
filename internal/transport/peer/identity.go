package peer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

// ParseSeeds parses NAME=HOST:PORT entries into members without IDs, sorted by name.
// An element of lists may hold several entries, separated by commas or spaces.
func ParseSeeds(lists []string) (raft.Membership, error) {
	var seeds raft.Membership
	for _, entry := range netaddr.SplitList(strings.Join(lists, ",")) {
		name, address, _ := strings.Cut(entry, "=")
		address = netaddr.StripScheme(address)
		if err := netaddr.ValidateAddress(address); ValidateName(name) != nil || err != nil {
			return nil, fmt.Errorf("entry is %q, expected NAME=HOST:PORT", entry)
		}
		if slices.ContainsFunc(seeds, func(seed raft.Member) bool { return seed.Name == name || seed.PeerAddress == address }) {
			return nil, fmt.Errorf("entry %q repeats a name or an address", entry)
		}
		seeds = append(seeds, raft.Member{Name: name, PeerAddress: address})
	}
	slices.SortFunc(seeds, func(a, b raft.Member) int { return strings.Compare(a.Name, b.Name) })
	return seeds, nil
}

// ValidateName checks that a member's name can be part of a list of seeds.
func ValidateName(name string) error {
	if name == "" || strings.ContainsFunc(name, func(r rune) bool { return strings.ContainsRune(",= ", r) || !unicode.IsPrint(r) }) {
		return fmt.Errorf("member name is %q, expected printable characters other than spaces, commas and equals signs", name)
	}
	return nil
}

// FormatSeeds is the inverse of ParseSeeds, with commas between the entries.
func FormatSeeds(members raft.Membership) string {
	entries := make([]string, len(members))
	for index, member := range members {
		entries[index] = member.Name + "=" + netaddr.StripScheme(member.PeerAddress)
	}
	return strings.Join(entries, ",")
}

// NewIdentity draws the IDs of a new cluster that starts at version, and returns the identity of the seed called name.
// They are random, so that a cluster that is recreated with the same flags accepts no disk of the former one.
func NewIdentity(seeds raft.Membership, name string, version uint32) raft.Identity {
	identity := raft.Identity{ClusterID: max(rand.Uint64(), 1), Name: name, Membership: slices.Clone(seeds), PromisedVersion: version}
	for index := range identity.Membership {
		member := &identity.Membership[index]
		member.ID, member.InitialVersion = NewMemberID(), version
		if member.Name == name {
			identity.MemberID = member.ID
		}
	}
	return identity
}

// NewMemberID returns a random ID that is not zero.
func NewMemberID() raft.MemberID { return raft.MemberID(max(rand.Uint64(), 1)) }

// nameHashMask selects the bits of a member ID that NewNamedMemberID derives from the name. The other 40 are random.
const nameHashMask = 0xffffff << 40

func hashName(name string) raft.MemberID {
	sum := sha256.Sum256([]byte(name))
	return raft.MemberID(binary.BigEndian.Uint64(sum[:])) & nameHashMask
}

// NewNamedMemberID returns an ID that is not zero, for a member that will publish name when it has started.
// The membership cannot hold name earlier: it may belong to the member to replace, and etcd's clients take a named member for started.
func NewNamedMemberID(name string) raft.MemberID { return NewIDWithSameName(hashName(name)) }

// NewIDWithSameName is NewNamedMemberID for the name, unknown to the caller, from which id was derived.
func NewIDWithSameName(id raft.MemberID) raft.MemberID {
	return id&nameHashMask | max(NewMemberID()&^nameHashMask, 1)
}

// HaveSameName reports whether left and right may be results of NewNamedMemberID for one name.
func HaveSameName(left, right raft.MemberID) bool { return (left^right)&nameHashMask == 0 }

// IsIDForName reports whether id may be a result of NewNamedMemberID(name). One in 16 million other IDs matches too.
func IsIDForName(id raft.MemberID, name string) bool { return HaveSameName(id, hashName(name)) }
