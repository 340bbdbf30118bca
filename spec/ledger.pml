/* The ledger's commands, as in internal/settlement/ledger. Each runs as one atomic step. */

/* Scratch variables, which are not part of the state. */
hidden byte leg_index, attempt_index, claimed_legs, debit_count, credit_count;
hidden byte is_cash_conserved;

#define IS_BEFORE(time, deadline) ((time) < (deadline) || (FLAW == INCLUSIVE_DEADLINES && (time) == (deadline)))
#define IS_LOCKED(a, leg) (STATE(a, leg) == LOCKED)
#define IS_PAID(leg) ((claimed_legs >> ((leg) % LEG_COUNT)) & 1)

/* A reservation that is refused or still queued is the same as one that has not arrived. */
inline reserve(a, leg) {
  STATE(a, leg) = RESERVED;
  knows_submission[ledger_of[leg]] = ABANDON;
  check_properties()
}

inline release_leg(a, leg) {
  if
  :: STATE(a, leg) == ABSENT || STATE(a, leg) == RESERVED -> STATE(a, leg) = RELEASED
  :: STATE(a, leg) == LOCKED -> STATE(a, leg) = REFUNDED
  :: else
  fi
}

#define IS_ELSEWHERE_OR_LOCKED(a, leg) (ledger_of[leg] != ledger || IS_LOCKED(a, leg))

inline report_locks(ledger) {
  for (attempt_index : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: clock[ledger] == FIRST_TIMEOUT && !has_marker[ledger] && ALL_LEGS(IS_ELSEWHERE_OR_LOCKED, attempt_index) ->
       lock_reports[ledger] = lock_reports[ledger] | (1 << attempt_index)
    :: else
    fi
  }
}

/* The guard's proof that no secret was revealed needs no later time than the first timeout. */
#define IS_REFUND_DUE(ledger, leg) \
  (clock[ledger] >= (GUARD -> FIRST_TIMEOUT : TIMEOUT(leg)) || FLAW == REFUND_WITHOUT_OWN_CLOCK)

inline expire_legs(ledger) {
  for (attempt_index : 0 .. ATTEMPT_COUNT - 1) {
    for (leg_index : 0 .. LEG_COUNT - 1) {
      if
      :: ledger_of[leg_index] == ledger &&
         (IS_LOCKED(attempt_index, leg_index) ->
            IS_REFUND_DUE(ledger, leg_index) && !ANY_LEDGER(IS_AWAITED, ledger) :
            clock[ledger] >= FIRST_TIMEOUT && FLAW != NO_LEASE) ->
         release_leg(attempt_index, leg_index)
      :: else
      fi
    }
  }
  check_properties()
}

/* Sets claimed_legs to the legs of ledger that a secret revealed at time pays. */
inline select_claimed_legs(ledger, time) {
  claimed_legs = 0;
  for (leg_index : 0 .. LEG_COUNT - 1) {
    if
    :: ledger_of[leg_index] != ledger || !IS_LOCKED(attempt, leg_index)
    :: else ->
       if
       :: !IS_SET_OFF(leg_index) || FLAW == SET_OFF_HAS_OWN_TIMEOUT ->
          claimed_legs = claimed_legs | (IS_BEFORE(time, TIMEOUT(leg_index)) << leg_index)
       :: else ->
          if
          :: leg_index > 0 -> claimed_legs = claimed_legs | (IS_PAID(leg_index - 1) << leg_index)
          :: else -> claimed_legs = (IS_BEFORE(time, FIRST_TIMEOUT) && ALL_LEGS(IS_LOCKED, attempt))
          fi
       fi
    fi
  }
}

/* A set-off leg has no escrow: the cash of the leg that funds it goes to its payee. */
inline claim_legs(ledger, time) {
  select_claimed_legs(ledger, time);
  debit_count = 0;
  credit_count = 0;
  for (leg_index : 0 .. LEG_COUNT - 1) {
    if
    :: IS_PAID(leg_index) ->
       STATE(attempt, leg_index) = CLAIMED;
       debit_count = debit_count + !IS_SET_OFF(leg_index);
       credit_count = credit_count + !(IS_PAID(leg_index + 1) && IS_SET_OFF((leg_index + 1) % LEG_COUNT))
    :: else
    fi
  }
  is_cash_conserved = (debit_count == credit_count);
  assert(is_cash_conserved)
}

inline claim(ledger, has_not_after, is_follow_up) {
  claimed_legs = 0;
  if
  :: !(has_not_after) || IS_BEFORE(clock[ledger], FIRST_TIMEOUT) ->
     /* A follow-up proves a reveal before the first timeout. */
     claim_legs(ledger, (GUARD && is_follow_up && !(has_not_after) -> 0 : clock[ledger]))
  :: else
  fi;
  if
  :: claimed_legs != 0 && !(is_follow_up) && reveal_time[ledger] == NEVER -> reveal_time[ledger] = clock[ledger]
  :: claimed_legs == 0 && FLAW == REJECTED_CLAIM_LEAKS -> is_secret_leaked = true
  :: else
  fi;
  check_properties()
}

/*
 * A relay either carries the source's reveal, or moves the watermark to the
 * first timeout and carries the reveal if that was earlier (S5).
 */
inline relay(source, destination, reaches_first_timeout) {
  if
  :: !reaches_first_timeout || (reveal_time[source] < FIRST_TIMEOUT && FLAW != WATERMARK_BEFORE_REVEALS) ->
     claim_legs(destination, reveal_time[source])
  :: else
  fi;
  reached_sources[destination] = reached_sources[destination] | (reaches_first_timeout << source);
  expire_legs(destination)
}

#define IS_CLAIMED_ON(ledger, leg) (ledger_of[leg] == ledger && IS_CLAIMED(attempt, leg))

#define ALL_LEDGERS ((1 << ledger_count) - 1)
#define IS_CLAIMED_HERE(a, leg) (ledger_of[leg] == ledger && IS_CLAIMED(a, leg))

/* A ledger without a claim answers an inquiry. Unless it holds all its legs, no ledger can have claimed. */
inline answer_inquiry(ledger, a) {
  if
  :: ALL_LEGS(IS_ELSEWHERE_OR_LOCKED, a) && !has_marker[ledger] && FLAW != ANSWER_IGNORES_WATERMARKS ->
     excluded_ledgers[a] = (excluded_ledgers[a] | reached_sources[ledger] | (1 << ledger)) & ALL_LEDGERS
  :: else -> excluded_ledgers[a] = ALL_LEDGERS
  fi
}

/* It writes no marker, and leaves the lock reports as they are. */
inline refund_held_legs(ledger, a) {
  for (leg_index : 0 .. LEG_COUNT - 1) {
    if
    :: ledger_of[leg_index] == ledger && IS_LOCKED(a, leg_index) -> release_leg(a, leg_index)
    :: else
    fi
  }
  check_properties()
}

inline cancel(ledger, a, is_superseded) {
  if
  :: a == attempt && ANY_LEG(IS_CLAIMED_ON, ledger)
  :: else ->
     for (leg_index : 0 .. LEG_COUNT - 1) {
       if
       :: ledger_of[leg_index] == ledger -> release_leg(a, leg_index)
       :: else
       fi
     }
     has_marker[ledger] = has_marker[ledger] ||
       (!is_superseded && (clock[ledger] < FIRST_TIMEOUT || FLAW == MARKER_AFTER_FIRST_TIMEOUT))
  fi;
  check_properties()
}

inline abandon(ledger) {
  has_marker[ledger] = has_marker[ledger] || !knows_submission[ledger] || FLAW == ABANDON_KNOWN_SUBMISSION;
  check_properties()
}
