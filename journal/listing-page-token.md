# Page tokens revealed the keys of unreadable locks

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A user who may read only `/jobs/` listed a lease of that prefix with page tokens of its own choice. A binary search of 372 calls gave the key and the fencing token of a lock under `/payroll/` on the same lease.

**Cause.** `ListContenders` checked only the contenders of the page, so `PermissionDenied` meant that an unreadable one follows the token's position.

**Fix.** A listing by lease alone checks all contenders of the lease, whatever the page. A listing with a name already needs the permission for the whole queue.

**Rejected.** If unreadable contenders were skipped, a client that has lost a permission would take its locks for deleted. A check of the token's key alone still reveals fencing tokens. `AreKeysCovered` is faster, but only apply may call it.

**Cost.** Each page reads all keys of the lease, at most 50,000, outside the lease table's mutex and within the read's budget. Users who may read everything are exempt. It was not measured.

**Tests.** `TestListingOfLeaseWithUnreadableContenderFailsOnEveryPage`, `TestListingOfLeaseIgnoresUnreadableData`.
