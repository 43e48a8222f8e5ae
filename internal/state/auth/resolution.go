package auth

// Resolution is a verified caller. Its User is valid for as long as State.Version equals StateVersion.
type Resolution struct {
	// Claims has no Expiry for a certificate.
	Claims
	User         *User
	StateVersion uint64
}
