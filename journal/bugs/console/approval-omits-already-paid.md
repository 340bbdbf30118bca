# The console's approval did not say that a withdrawal is already paid

**Found by** an independent test of the console's descriptions of approvals.

**Symptom.** A withdrawal with `is_already_paid` read like an ordinary one. Its approval debited the member, and nobody paid it out.

**Cause.** One change replaced the raw details with a sentence from known fields, while another added a field.

**Fix.** The sentence states the flag and its effect. Any field that a describer has not read is appended, so a later one cannot be hidden.

**Cost.** None.

**Test.** `TestApprovalSaysThatAWithdrawalIsAlreadyPaid`.
