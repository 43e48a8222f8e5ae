package auth

import "quorate/internal/platform/cacheline"

// PrefetchPermissions starts to load the intervals at which each user's permission checks begin.
func PrefetchPermissions(users []*User) {
	visitIntervals := func(visit func(*interval)) {
		for _, user := range users {
			for _, set := range [...]intervalSet{user.readable.copied, user.writable.copied} {
				if len(set) > 0 {
					visit(&set[len(set)/2])
				}
			}
		}
	}
	visitIntervals(cacheline.PrefetchValue)
	visitIntervals(func(first *interval) {
		cacheline.PrefetchBytes(first.begin, 1)
		cacheline.PrefetchBytes(first.end, 1)
	})
}
