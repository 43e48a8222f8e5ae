package peer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/raft"
)

// Identity names a replica and its cluster. It is part of the disk and peer formats.
type Identity struct {
	ClusterID uint64        `json:"clusterID"`
	MemberID  raft.MemberID `json:"memberID"`
	Name      string        `json:"name"`
	// Membership is a committed membership. The replica uses it until its log holds one.
	Membership raft.Membership `json:"membership"`
}

// ParseSeeds parses NAME=HOST:PORT entries into members without IDs, sorted by name.
func ParseSeeds(entries []string) (raft.Membership, error) {
	var seeds raft.Membership
	for _, entry := range entries {
		name, address, _ := strings.Cut(entry, "=")
		address = StripScheme(address)
		if err := ValidateAddress(address); name == "" || err != nil {
			return nil, fmt.Errorf("cluster entry is %q, expected NAME=HOST:PORT", entry)
		}
		if slices.ContainsFunc(seeds, func(seed raft.Member) bool { return seed.Name == name || seed.PeerAddress == address }) {
			return nil, fmt.Errorf("cluster entry %q repeats a name or an address", entry)
		}
		seeds = append(seeds, raft.Member{Name: name, PeerAddress: address})
	}
	slices.SortFunc(seeds, func(a, b raft.Member) int { return strings.Compare(a.Name, b.Name) })
	return seeds, nil
}

// ValidateAddress checks that other machines could dial the HOST:PORT address.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("address %q has no port between 1 and 65535", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("address %q names no host", address)
	}
	return nil
}

// FormatSeeds is the inverse of ParseSeeds, with commas between the entries.
func FormatSeeds(members raft.Membership) string {
	entries := make([]string, len(members))
	for index, member := range members {
		entries[index] = member.Name + "=" + StripScheme(member.PeerAddress)
	}
	return strings.Join(entries, ",")
}

// DeriveIdentity returns the identity of the seed called name in a new cluster.
// Equal arguments give equal member IDs on every replica.
func DeriveIdentity(clusterID uint64, seeds raft.Membership, name string) Identity {
	identity := Identity{ClusterID: clusterID, Name: name, Membership: slices.Clone(seeds)}
	for index := range identity.Membership {
		member := &identity.Membership[index]
		member.ID = raft.MemberID(deriveID(fmt.Sprintf("%x/%s", clusterID, member.Name)))
		if member.Name == name {
			identity.MemberID = member.ID
		}
	}
	return identity
}

// deriveID hashes text to a nonzero ID.
func deriveID(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}
