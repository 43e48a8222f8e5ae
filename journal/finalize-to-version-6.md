# Two mistakes of `upgrade finalize` that a sixth version exposed

**Found by** a tester (a model) that wrote none of the code, on the commit that added cluster version 6.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an import by 0.5, the command listed data as ambiguous, and then ignored the choice `locks` | It listed keys below the newest version, but apply uses the choice only below version 5 | It lists none from version 5, at which every key has been decided | `TestFinalizeAsksNothingAboutKeysThatVersion5HasDecided` |
| With replicas of 0.5 and 0.6 at version 4, the command failed, but had raised the version to 5 | It checked the release with one call, and finalized with a second, which reached another replica | One call of a method that earlier releases lack, with the expected version | `TestRefusedFinalizeLeavesVersionOfMixedCluster` |
