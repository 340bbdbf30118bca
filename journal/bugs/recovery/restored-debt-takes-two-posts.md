# A restored debt's ID took posts of two amounts

**Found by** an independent check of a record, with accepted losses.

**Symptom.** A lost debt of 100 was restored as paid, and its repeated post was a duplicate. A later post of that ID with 700 opened a remainder of 600, instead of getting `ID_CONFLICT`.

**Cause.** A restored debt knows only its paid part, so any amount fits it. Only a post that opened a remainder bound the ID, and only against larger amounts.

**Fix.** The first accepted post binds the ID to its amount.

**Cost.** One used ID for each restored debt. A member that first repeats a wrong amount must raise the debt.

**Test.** `TestRestoredDebtTakesOnlyOneRepeatedPost`.
