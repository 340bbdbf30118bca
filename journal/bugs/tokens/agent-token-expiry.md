# An agent without a configured token stopped after 7 days

**Found by** the project's own review.

**Symptom.** `participant agent --cluster` without `--token` could not renew its token, which expired after 7 days and ended the agent.

**Cause.** It used the operator's token that every command signs for itself, and that token is not renewable.

**Fix.** The agent signs a token that is renewable for 366 days, like a participant's. It saves no renewal, because a restart signs a new token.

The `watch` commands [followed later](../clients/commands.md).

**Test.** `TestAgentWithoutAConfiguredTokenCanRenewItsToken`.
