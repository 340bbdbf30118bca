# A reordered answer spread one wrong clock to a second member

**Found** by seed 11300056 of `TestInquiriesUnderFaults`.

**Symptom.** A ledger's time was 57 ms ahead during a start in which one member's wall clock was 47 minutes ahead, and the lead was growing.

**Cause.** That member answered once with its wall clock, and then with its steady clock. A starting peer received the answers in the
opposite order. It kept the steady answer for its survey, but the offset of the other, and set its own clock 47 minutes ahead. With two wrong
clocks, the median followed the first member's slew.

**Fix.** Once a process has answered with its steady clock, its answers with a wall clock are ignored.

**Cost.** None.

**Test.** `TestReorderedAnswerDoesNotInitializeTheClockFromAWrongWallClock`.
