# A snapshot never reached the log archive over a slow link

**Found by** an independent test on separate machines.

**Symptom.** At 500 Mbit/s, 12 of 15 groups were still detached after 849 cancelled uploads, and `cluster status` mostly exited with 0.

**Cause.** The upload delayed the pings on its own connection. The leader then changed the route, which cancelled the upload.

**Fix.** The upload has its own connection, and outlasts a change of the route. `cluster status` exits with 1 if a group stays detached for 3 s. At 50 Mbit/s, a ledger whose files had 76 MB attached after 14 s, and one with 101 MB after 13 s.

**Cost.** One handshake for each snapshot.

**Tests.** `TestUploadOutlastsAChangeOfTheRoute`, `TestStatusFailsWhileAGroupIsDetachedFromAReadyArchive`.
