# A command failed after its write had applied, and named no ID

**Found by** an independent test of the clients.

**Symptom.** `account deposit` with a full disk behind its standard output exited 1 with "no space left on device". With a closed
pipe it died without a message. Both deposits had applied under a random ID, so a repetition would have paid again.

**Cause.** Only the write's own error got the advice to repeat it with its ID. `day close`, `day schedule`, `participant remove`,
`participant import` and `token revoke` lacked even that, and `day schedule` could fail in the read after its write.

**Fix.** These commands, like the others, report an error without a verdict as uncertain. Whatever follows a single write runs in
`reportAppliedWrite`, which catches SIGPIPE and adds the verdict and the ID to any failure. The imports need no ID: their file is one.

Exit status 0 was rejected, because a script would then parse output that is missing.

**Cost.** None. A command that SIGKILL ends still names no ID, so a script should pass its own.

**Tests.** `TestAppliedWriteNamesItsIDWhenOutputFails`, `TestWriteWithoutAVerdictIsReportedAsUncertain`.
