/*
 * One submission of a cyclic hash-time-locked swap. README.md lists the
 * parameters, the properties and the abstractions.
 *
 * There are no channels. A command is enabled from the moment that its sender
 * could have sent it, and stays enabled. That covers every loss, delay,
 * duplication and reordering of messages, and every crash, pause and failover
 * of a sender.
 */
#include "state.pml"
#include "properties.pml"
#include "ledger.pml"

/* The shard's log. A decision is committed before anything acts on it (S2). */
proctype coordinator() {
end:
  do
  :: d_step { phase == UNDECIDED && ALL_LEGS(WAS_LOCKED, attempt) -> phase = REVEALED; check_properties() }
  :: d_step { phase == UNDECIDED -> phase = ABORTED; check_properties() }
  :: d_step { phase == UNDECIDED && attempt + 1 < ATTEMPT_COUNT -> attempt++ }
  od
}

/* The commands for one leg of one attempt. They may arrive after any decision. */
proctype leg_commands(byte a; byte leg) {
end:
  do
  :: d_step { a <= attempt && STATE(a, leg) == ABSENT && !has_marker[ledger_of[leg]] -> reserve(a, leg) }
  :: d_step { STATE(a, leg) == RESERVED -> STATE(a, leg) = LOCKED; check_properties() }
  od
}

/* The clock of one ledger and the commands that address all of its legs. */
proctype ledger_commands(byte ledger) {
end:
  do
  :: d_step { clock[ledger] < TIMEOUT(0) && MAY_TICK(ledger) -> clock[ledger]++; report_locks(ledger); expire_legs(ledger) }
  :: d_step { attempt > 0 -> cancel(ledger, 0, true) }
  :: d_step { phase == ABORTED || (FLAW == CANCEL_WITHOUT_ABORT && phase == REVEALED) -> cancel(ledger, attempt, false) }
  :: d_step { ABANDON -> abandon(ledger) }
  /* The reveal (S3). With the guard it goes to any ledgers at once, and each copy has not_after and is relayed. */
  :: d_step {
       phase == REVEALED && (IS_LAST_LEDGER(ledger) || GUARD || FLAW == UNGUARDED_REVEAL_ANYWHERE) ->
       claim(ledger, FLAW != NO_NOT_AFTER && (FLAW != PARALLEL_REVEAL_WITHOUT_NOT_AFTER || IS_LAST_LEDGER(ledger)),
             FLAW == REVEAL_NOT_RELAYED || (FLAW == PARALLEL_REVEAL_NOT_RELAYED && !IS_LAST_LEDGER(ledger)))
     }
  /* The reveal's answer EXPIRED, and the cancellation once no ledger can make the first claim (S2). */
  :: d_step {
       GUARD && phase == REVEALED && clock[ledger] >= FIRST_TIMEOUT && !ANY_LEG(IS_CLAIMED_ON, ledger) ->
       expired_ledgers = expired_ledgers | (1 << ledger)
     }
  :: d_step {
       (expired_ledgers & (1 << ledger)) &&
       (expired_ledgers == (1 << ledger_count) - 1 || ANY_LEG(IS_REFUNDED, attempt) || FLAW == CANCEL_AFTER_ONE_EXPIRY) ->
       cancel(ledger, attempt, false)
     }
  /* The coordinator's follow-up claim, or a secret that a watcher's inquiry has read from any ledger's claim. */
  :: d_step { ANY_LEG(IS_CLAIMED, attempt) -> claim(ledger, false, true) }
  /* Any participant's claim, at any time after the secret has become public. */
  :: d_step { ANY_LEG(IS_CLAIMED, attempt) || is_secret_leaked -> claim(ledger, false, false) }
  od
}

/* The watcher of destination. Its ranges end before the source's present time. */
proctype watcher(byte source; byte destination) {
end:
  do
  :: d_step { reveal_time[source] < clock[source] -> relay(source, destination, false) }
  :: d_step { GUARD && clock[source] >= FIRST_TIMEOUT -> relay(source, destination, true) }
  od
}

/* One ledger's answers to the inquiries about an attempt, and its refund once they exclude every ledger. */
proctype inquiry(byte ledger; byte a) {
end:
  do
  :: d_step {
       GUARD && a <= attempt && (clock[ledger] >= FIRST_TIMEOUT || FLAW == ANSWER_BEFORE_FIRST_TIMEOUT) &&
       (!ANY_LEG(IS_CLAIMED_HERE, a) || FLAW == ANSWER_WITHOUT_HISTORY) -> answer_inquiry(ledger, a)
     }
  :: d_step { excluded_ledgers[a] == ALL_LEDGERS && clock[ledger] >= FIRST_TIMEOUT -> refund_held_legs(ledger, a) }
  od
}

/*
 * Chooses any assignment of legs to ledgers, up to renaming, that
 * swap.ArrangeLegs can return: consecutive legs of one ledger never wrap around
 * the end, unless the cycle has only one ledger.
 */
inline choose_layout() {
  ledger_count = 1;
  for (index : 1 .. LEG_COUNT - 1) {
    if
    :: ledger_of[index] = 0
    :: ledger_count > 1 -> ledger_of[index] = 1
    :: ledger_count > 2 -> ledger_of[index] = 2
    :: ledger_count < MAX_LEDGER_COUNT -> ledger_of[index] = ledger_count; ledger_count++
    fi
  }
  if
  :: has_set_off = false
  :: ANY_LEG(FOLLOWS_SAME_LEDGER, 0) -> has_set_off = true
  fi
}

init {
  byte index, other;
  atomic {
    choose_layout();
    if
    :: ledger_count == 1 || ledger_of[LEG_COUNT - 1] != ledger_of[0] ->
       run coordinator();
       for (index : 0 .. ATTEMPT_COUNT * LEG_COUNT - 1) {
         run leg_commands(index / LEG_COUNT, index % LEG_COUNT)
       }
       for (index : 0 .. ledger_count - 1) {
         run ledger_commands(index);
         for (other : 0 .. ledger_count - 1) {
           if
           :: other != index -> run watcher(other, index)
           :: else
           fi
         }
         for (other : 0 .. ATTEMPT_COUNT - 1) {
           run inquiry(index, other)
         }
       }
    :: else
    fi
  }
}
