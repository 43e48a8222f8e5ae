# `member replace` did not mention that the replacement was still a learner

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With four voters, one of them dead, `member replace` failed with `remove failed members first`. After that removal, its repetition printed `nothing to replace`, and the new member stayed a learner.

**Cause.** Without the old member, the membership equals that after the complete replacement of a learner, whose repetition must succeed and promote nothing.

**Change.** The command cannot decide between the two, so it says that the member is a learner, and prints the `member promote` command. The exit code is still 0.

**Test.** `TestReplaceWithoutPredecessorNamesPromotionOfLearner` failed before.

## It still exited with 0

A script that repeated the command went on with two voters. The membership does not record the role of a removed predecessor, so the command cannot know whether to promote: promoting would turn a replaced learner into a voter.
It now fails, unless `--learner` says that a learner is intended. `TestReplaceWithoutPredecessorFailsWhileReplacementIsLearner` shows it, and the test of a repeated replacement of a learner passes that flag.
