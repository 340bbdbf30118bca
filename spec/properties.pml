/*
 * The properties, checked after every step. Each assertion names one variable,
 * so that check.sh can tell which property a negative control breaks.
 */

#define OUTCOME_SETTLED 1
#define OUTCOME_REFUSED 2
#define OUTCOME_REFUNDED 3
#define OUTCOME_PARTIAL 4

/* The facts that swap.DeriveCycle reads from a ledger that is past the first timeout with no leg open. */
#define FACT_CLOSED 1
#define FACT_MARKER 2
#define FACT_CLAIMED 4
#define FACT_REFUNDED 16

/* The first outcome that anyone could have been told, and each ledger's first closed answer. */
byte outcome;
byte first_facts[3];

hidden byte checked_ledger, checked_leg, checked_attempt, facts, joined_facts, closed_count, is_open;
hidden byte is_atomic, is_outcome_stable, are_facts_stable, is_resolved, is_outcome_allowed;

inline report_outcome(reported) {
  is_outcome_stable = (outcome == 0 || outcome == reported);
  assert(is_outcome_stable);
  is_outcome_allowed = (reported != FORBIDDEN_OUTCOME);
  assert(is_outcome_allowed);
  outcome = reported
}

inline collect_facts(ledger) {
  is_open = (clock[ledger] < FIRST_TIMEOUT);
  facts = FACT_CLOSED | has_marker[ledger] * FACT_MARKER;
  for (checked_attempt : 0 .. ATTEMPT_COUNT - 1) {
    for (checked_leg : 0 .. LEG_COUNT - 1) {
      if
      :: ledger_of[checked_leg] == ledger ->
         is_open = is_open || IS_OPEN(checked_attempt, checked_leg);
         facts = facts | IS_REFUNDED(checked_attempt, checked_leg) * FACT_REFUNDED;
         facts = facts | IS_CLAIMED(checked_attempt, checked_leg) * FACT_CLAIMED
      :: else
      fi
    }
  }
  facts = (is_open -> 0 : facts)
}

/*
 * A gateway reads the ledgers at different moments. Apart from a marker, which
 * reports REFUSED by itself, a closed answer never changes, so the first ones
 * stand for every combination of later ones.
 */
inline join_closed_answers() {
  joined_facts = 0;
  closed_count = 0;
  for (checked_ledger : 0 .. ledger_count - 1) {
    collect_facts(checked_ledger);
    first_facts[checked_ledger] = (first_facts[checked_ledger] == 0 -> facts : first_facts[checked_ledger]);
    are_facts_stable = ((first_facts[checked_ledger] & ~FACT_MARKER) == (facts & ~FACT_MARKER));
    assert(are_facts_stable);
    joined_facts = joined_facts | first_facts[checked_ledger];
    closed_count = closed_count + (facts != 0);
    /* State space reduction: the later clock and watermarks of a closed ledger affect nothing. */
    if
    :: facts != 0 && !BOUNDED_DELAY && FLAW == 0 -> clock[checked_ledger] = TIMEOUT(0); reached_sources[checked_ledger] = 7
    :: else
    fi
  }
}

#define HAS_MARKER(unused, ledger) has_marker[ledger]
#define LACKS_LOCK_REPORT(a, ledger) (!(lock_reports[ledger] & (1 << (a))))
#define HAS_LOCK_REPORTS(a) (!ANY_LEDGER(LACKS_LOCK_REPORT, a))
#define WAS_FULLY_LOCKED (HAS_LOCK_REPORTS(0) || HAS_LOCK_REPORTS(ATTEMPT_COUNT - 1) || \
  (FLAW == REFUNDED_IF_ANY_LOCKED && (joined_facts & FACT_REFUNDED)))

/* A ledger disproves an attempt by its own legs, or, once the guard has let one be refunded, by a missing report. */
#define IS_CLAIMED_THERE(ledger, leg) (ledger_of[leg] == ledger && IS_CLAIMED(attempt, leg))
#define DISPROVES(a, ledger) (clock[ledger] >= FIRST_TIMEOUT && LACKS_LOCK_REPORT(a, ledger) && \
  (!ANY_LEG(IS_CLAIMED_THERE, ledger) || (GUARD && ANY_LEG(IS_REFUNDED, a))))

/* The reports that need only some of the ledgers. */
inline report_proven_outcomes() {
  if
  :: ANY_LEDGER(DISPROVES, 0) && ANY_LEDGER(DISPROVES, ATTEMPT_COUNT - 1) -> report_outcome(OUTCOME_REFUSED)
  :: else
  fi;
  for (checked_attempt : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: GUARD && ANY_LEG(IS_REFUNDED, checked_attempt) &&
       (checked_attempt == ATTEMPT_COUNT - 1 || ANY_LEDGER(DISPROVES, ATTEMPT_COUNT - 1)) &&
       (HAS_LOCK_REPORTS(checked_attempt) || FLAW == REFUNDED_WITHOUT_LOCK_REPORTS) -> report_outcome(OUTCOME_REFUNDED)
    :: else
    fi
  }
}

/* Makes every report that the shard or a gateway could make now. */
inline report_outcomes() {
  if
  :: ANY_LEDGER(HAS_MARKER, 0) || (FLAW == ABORT_REPORTED_WITHOUT_MARKER && phase == ABORTED) ->
     report_outcome(OUTCOME_REFUSED)
  :: else
  fi;
  if
  :: ALL_LEGS(IS_CLAIMED, attempt) -> report_outcome(OUTCOME_SETTLED)
  :: phase == REVEALED && (GUARD -> ANY_LEG(IS_REFUNDED, attempt) : ALL_LEGS(IS_REFUNDED, attempt)) ->
     report_outcome(OUTCOME_REFUNDED)
  :: else
  fi;
  report_proven_outcomes();
  join_closed_answers();
  if
  :: closed_count < ledger_count || (joined_facts & FACT_MARKER) || ALL_LEGS(IS_CLAIMED, attempt)
  :: else ->
     report_outcome(((joined_facts & FACT_CLAIMED) -> OUTCOME_PARTIAL : (WAS_FULLY_LOCKED -> OUTCOME_REFUNDED : OUTCOME_REFUSED)))
  fi
}

#define IS_LOCKED_OR_CLAIMED(a, leg) (STATE(a, leg) == LOCKED || IS_CLAIMED(a, leg))
#define MAY_STILL_HOLD(unused, ledger) (clock[ledger] < (GUARD -> FIRST_TIMEOUT : TIMEOUT(0)) || \
  IS_AWAITED(ledger, 0) || (ledger_count > 1 && IS_AWAITED(ledger, 1)) || (ledger_count > 2 && IS_AWAITED(ledger, 2)))

inline check_properties() {
  /* Once a leg is claimed, every other leg of its attempt is claimed or still in escrow. */
  is_atomic = (!ANY_LEG(IS_CLAIMED, attempt) || ALL_LEGS(IS_LOCKED_OR_CLAIMED, attempt));
  assert(is_atomic);
  report_outcomes();
  /* Clocks and watchers alone end every leg and yield an outcome. */
  is_resolved = (ANY_LEDGER(MAY_STILL_HOLD, 0) || (closed_count == ledger_count && outcome != 0));
  assert(is_resolved)
}
