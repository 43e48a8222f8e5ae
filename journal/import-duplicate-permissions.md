# A revocation left an imported permission in place

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `import`, `role revoke-permission` succeeded, and the role's user could still write.

**Cause.** etcd can store one range twice in a role, and its revocation removes every copy. The import copied both, and Quorate, which never creates a second copy, removes the first.

**Fix.** The import merges the permissions of one range into their union.

**Cost.** None. A cluster that an earlier release imported keeps its copies: from cluster version 4, a revocation or a grant replaces them all (`TestPermissionChangeReplacesDuplicateRangesFromVersion4`).

**Test.** e2e: `TestImportedRoleHasOnePermissionPerRange`.
