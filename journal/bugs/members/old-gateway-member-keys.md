# A member that was added during an upgrade kept its old look-alike keys

**Found by** an independent test of [an earlier fix](compatibility-lookalikes.md), in a rolling upgrade from release 0.3.0.

**Symptom.** After the first gateway's upgrade, the second added `Apple` with U+2160 for its l. After the upgrade, `Apple` was added too.

**Cause.** Only the first upgraded gateway gave the stored members the new keys.

**Fix.** The registry's record of that import ends with its member count. At its start, each gateway updates the keys of the later members
outside ASCII, and advances the count.

**Cost.** A start reads the later members once more, after the gateway is ready. A look-alike that is added before the last gateway's
upgrade stays a member.

**Test.** `TestMemberThatAnOldGatewayAddsAfterTheImportGetsTheNewKeys`.

## The addition itself

`TestKnownIssueOldGatewayAddsNoLookalikeDuringAnUpgrade` shows the addition. The registry computes no keys, so it cannot refuse the name.
Not tried: report the pair when a gateway updates the keys.

**Fix.** From version 7, each command names the version of its sender's rules, and the registry refuses an addition with an older version than
it has seen. An upgraded gateway sends a command before it reads the members, so its import misses none. The member count in the import's record
and the second import are gone. Release 0.4.0 has the same rules as version 7, so the upgrade between them needs neither.

**Tests.** `TestAdditionWithOlderLookalikeRulesIsRefused` and `TestGatewayWithOlderLookalikeRulesAddsNoMember`.
