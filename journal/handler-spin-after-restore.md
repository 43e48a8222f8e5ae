# A Go handler spun for ever after a restore

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** `Submit` and `Barrier.Wait` under the context of a handler never returned, and used a whole core.

**Cause.** That context ends with `ErrClusterChanged`, but is bound to no cluster. The calls took its cause for a reason to start again in the new cluster.

**Fix.** They start again only while their context has not ended. Python's calls have no such context.

**Cost.** None.

**Test.** `TestCallsEndWithContextWhoseCauseIsClusterChange`.
