# A repeated `backup enable` reset the retention, or replaced the key

**Found by** an independent test of users' reports, and an independent test of the operator's tools.

**Symptom.** New credentials without `--retention` shortened 90 days to 7. In an older copy of the operator's directory, the command created another key, which stopped the backup.

**Cause.** The command saved its flags' defaults, and took an absent key file for a cluster without a key. It could not check a directory on another machine.

**Fix.** Omitted options keep their values, and the output names them. The location records its retention, which thereby outlasts `backup disable`. No key is created while the machines have one, and `archive-1` checks a directory for the command.

**Cost.** For a directory on separate machines, `archive-1` must run during the command.

**Tests.** `TestRepeatedEnableKeepsTheOmittedOptions`, `TestLocationKeepsItsRetentionUnlessAClaimNamesOne`, `TestOperatorsDirectoryWithoutTheBackupsKeyCreatesNoOther`.
