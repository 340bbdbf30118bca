# The record of operators' actions omitted approvals and faults, and exchanged a trade's parties

**Found by** an independent test of the console.

**Symptom.** The filter of a participant omitted approvals. An approved write that failed was a plain "approve". A trade that was posted for the second party named the first. Injected faults were missing.

**Cause.** An approval's event is stored without parties, so that no member's stream has it. A trade's event does not say who acted.

**Fix.** The query takes the parties from the approval, so it also finds stored ones, and members still see none. From `VersionActionDetails` on, an operator's trade record has the acting party first. The gateway records a fault in the registry.

**Cost.** On a ledger with pending or retained approvals, the filter of a participant reads every entry of an operator, in bounded pages. A match or a cancellation that version 7 has stored still names the first party. A gateway that dies before the registry answers loses its record of a fault.

**Test.** `TestApprovalSaysWhatItApproves`, `TestOperatorActionNamesThePartyThatHasMatchedATrade`, `TestCertainRefusalIsNoUnknownResult`.
