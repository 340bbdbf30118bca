/* One submission ID that is used with two contents. Content 0 has legs on ledgers 0 and 1. Content 1 has legs on the
 * same, on overlapping or on disjoint ledgers. Any number of gateways read the ledgers and write markers at any time.
 * The first timeout is one global step, and the refund guard, which swap.pml checks, is perfect. */

/* 1: the shard may stop for good. */
#ifndef SHARD_STOPS
#define SHARD_STOPS 0
#endif
/* 1: the shard may lose its data once, after a ledger has got one of its commands. 2: at any time. */
#ifndef SHARD_LOSES_DATA
#define SHARD_LOSES_DATA 0
#endif
/* 0: a gateway without the shard reaches only one of a content's ledgers. */
#ifndef REACHES_OWN_LEDGERS
#define REACHES_OWN_LEDGERS 1
#endif
/* 1: REFUSED and ID_CONFLICT may follow each other, so that the search continues past that known limit. */
#ifndef EQUATES_REJECTIONS
#define EQUATES_REJECTIONS 0
#endif

/* Each of these rules is removed by a negative control. */
#ifndef COMMAND_HAS_DIGEST
#define COMMAND_HAS_DIGEST 1
#endif
#ifndef MARKER_FOR_EACH_CONTENT
#define MARKER_FOR_EACH_CONTENT 1
#endif
#ifndef MARKS_ONLY_UNSEEN
#define MARKS_ONLY_UNSEEN 1
#endif
#ifndef ONLY_SHARD_GIVES_REASON
#define ONLY_SHARD_GIVES_REASON 1
#endif
#ifndef CONFLICT_NEEDS_SHARD_COMMAND
#define CONFLICT_NEEDS_SHARD_COMMAND 1
#endif
#ifndef CONFLICT_READS_OWN_LEDGERS
#define CONFLICT_READS_OWN_LEDGERS 1
#endif
#ifndef RECORDS_CONFLICT
#define RECORDS_CONFLICT 1
#endif
#ifndef ABORT_NEEDS_MARKER
#define ABORT_NEEDS_MARKER 1
#endif
#ifndef READS_EARLIER_USE
#define READS_EARLIER_USE 1
#endif
#ifndef GATEWAY_DERIVES
#define GATEWAY_DERIVES 1
#endif

#define LEDGER_COUNT 4
#define NO_CONTENT 2
/* The shard has found that it has lost the first use of the ID. */
#define LOST_CONTENT 3

mtype = {BARRED, LOCKED, CLAIMED, RETURNED, ADMITTED, UNMARKED, REVEALED, ABORTED,
	SETTLED, REFUNDED, REFUSED, ID_CONFLICT, SHARD_REASON, GATEWAY_REASON};

/* A ledger has the leg of at most one content. BARRED is a leg that was refused or cancelled under a marker. */
mtype leg_state[LEDGER_COUNT];
byte leg_content[LEDGER_COUNT] = NO_CONTENT;
/* A gateway's markers, indexed by 2 * ledger + content. */
bool marker[2 * LEDGER_COUNT];
/* The conflict records, indexed by 2 * content + leg. */
bool conflict[4];

mtype phase, last_answer[2], first_reason[2];
byte second_offset, shard_content = NO_CONTENT;
bool is_expired, has_stopped, has_lost_data;
bool is_answer_stable = true, is_reason_stable = true, is_answer_true = true, is_answered = true;

#define get_ledger(content, leg) ((content) * second_offset + (leg))
#define is_marked(ledger) (marker[2 * (ledger)] || marker[2 * (ledger) + 1])
/* What a reader of a ledger takes for the leg of content. */
#define read_leg(content, leg) (leg_content[get_ledger(content, leg)] == (content) || !COMMAND_HAS_DIGEST -> \
	leg_state[get_ledger(content, leg)] : 0)
#define has_any(content, state) (read_leg(content, 0) == state || read_leg(content, 1) == state)
#define has_all(content, state) (read_leg(content, 0) == state && read_leg(content, 1) == state)
#define has_own_marker(content) (marker[2 * get_ledger(content, 0) + content] || marker[2 * get_ledger(content, 1) + content])
#define has_command(content) (leg_content[get_ledger(content, 0)] == (content) || leg_content[get_ledger(content, 1)] == (content))
#define has_paid(content) (leg_content[get_ledger(content, 0)] == (content) && leg_state[get_ledger(content, 0)] == CLAIMED || \
	leg_content[get_ledger(content, 1)] == (content) && leg_state[get_ledger(content, 1)] == CLAIMED)
#define matches_ledgers(content) (last_answer[content] == 0 || (last_answer[content] == SETTLED) == has_paid(content))
#define is_running(content) (shard_content == content && phase != UNMARKED)

#define is_refused(content) (has_own_marker(content) || has_any(content, BARRED) || \
	is_expired && has_command(content) && has_any(content, 0) || \
	!MARKER_FOR_EACH_CONTENT && !has_command(content) && \
	(is_marked(get_ledger(content, 0)) || is_marked(get_ledger(content, 1))))
/* Before it reports a conflict, a gateway looks for a status on the content's own ledgers. */
#define may_report_conflict(content) (!CONFLICT_READS_OWN_LEDGERS || \
	!has_command(content) && (RECORDS_CONFLICT -> has_conflict(content) : !has_own_marker(content)))
#define has_conflict(content) (conflict[2 * (content)] || conflict[2 * (content) + 1])
#define has_marker_first(content, leg) (marker[2 * get_ledger(content, leg) + content] && !conflict[2 * (content) + (leg)])
/* A gateway reports a refusal by markers once it has marked each ledger that it reaches, and has read it again. */
#define may_report_refusal(content) (!RECORDS_CONFLICT || !MARKER_FOR_EACH_CONTENT || has_command(content) || \
	(REACHES_OWN_LEDGERS -> !has_conflict(content) && is_closed(content, 0) && is_closed(content, 1) : \
		has_marker_first(content, 0) || has_marker_first(content, 1)))
#define is_closed(content, leg) marker[2 * get_ledger(content, leg) + content]
#define knows_conflict(content) (!has_stopped && (shard_content == 1 - content || shard_content == LOST_CONTENT) || \
	GATEWAY_DERIVES && (has_command(1 - content) || !CONFLICT_NEEDS_SHARD_COMMAND && has_own_marker(1 - content)))

/* A step that would only repeat the last answer is disabled, so that every run ends. */
#define is_new(answer, reason) (last_answer[content] != answer || reason != 0 && first_reason[content] != reason)
#define is_rejection(answer) ((answer) == REFUSED || (answer) == ID_CONFLICT)
#define DERIVED_REASON (ONLY_SHARD_GIVES_REASON -> 0 : GATEWAY_REASON)

inline publish_answer(answer, reason) {
	is_answer_stable = last_answer[content] == 0 || last_answer[content] == answer ||
		EQUATES_REJECTIONS && is_rejection(last_answer[content]) && is_rejection(answer);
	is_reason_stable = first_reason[content] == 0 || reason == 0 || first_reason[content] == reason;
	assert(is_answer_stable);
	assert(is_reason_stable);
	last_answer[content] = answer;
	first_reason[content] = (first_reason[content] == 0 -> reason : first_reason[content])
}

proctype run_leg(byte content; byte ledger) {
end:
	do
	/* A shard's command can arrive after any later decision, and after the shard has stopped. */
	:: atomic { is_running(content) && !is_expired && leg_content[ledger] == NO_CONTENT ->
		leg_content[ledger] = content; leg_state[ledger] = (is_marked(ledger) -> BARRED : LOCKED) }
	:: atomic { is_running(content) && phase == ABORTED && !is_expired && leg_content[ledger] != 1 - content &&
		leg_state[ledger] != BARRED -> leg_content[ledger] = content; leg_state[ledger] = BARRED }
	/* The first claim needs the secret, and a watcher relays it. */
	:: atomic { leg_content[ledger] == content && leg_state[ledger] == LOCKED &&
		(is_running(content) && phase == REVEALED && !is_expired || has_paid(content)) -> leg_state[ledger] = CLAIMED }
	:: atomic { leg_content[ledger] == content && leg_state[ledger] == LOCKED && is_expired && !has_paid(content) ->
		leg_state[ledger] = RETURNED }
	:: atomic { RECORDS_CONFLICT && knows_conflict(content) && !has_command(content) && !marker[2 * ledger + content] &&
		!conflict[2 * content + ledger - get_ledger(content, 0)] -> conflict[2 * content + ledger - get_ledger(content, 0)] = true }
	/* Abandon. */
	:: atomic { GATEWAY_DERIVES && !marker[2 * ledger + content] && (MARKER_FOR_EACH_CONTENT || !is_marked(ledger)) &&
		(leg_content[ledger] == NO_CONTENT || !MARKS_ONLY_UNSEEN) -> marker[2 * ledger + content] = true }
	od
}

proctype answer_content(byte content) {
end:
	do
	/* The shard. After its loss it reads every ledger before it starts a cycle. */
	:: atomic { !has_stopped && shard_content == NO_CONTENT ->
		if
		:: has_lost_data && READS_EARLIER_USE && (has_command(0) || has_command(1) || has_own_marker(1 - content)) ->
			shard_content = LOST_CONTENT
		:: else ->
			shard_content = content;
			if
			:: phase = ADMITTED
			/* A refusal at admission that reaches none of its ledgers. */
			:: phase = UNMARKED
			fi;
			/* A new cycle has a new first timeout. */
			is_expired = is_expired && (has_command(0) || has_command(1))
		fi }
	:: atomic { !has_stopped && shard_content == content && phase == ADMITTED && has_all(content, LOCKED) -> phase = REVEALED }
	:: atomic { !has_stopped && shard_content == content && phase == ADMITTED -> phase = ABORTED }
	:: atomic { !has_stopped && shard_content == content && is_new(REFUSED, SHARD_REASON) &&
		(phase == UNMARKED || phase == ABORTED && (!ABORT_NEEDS_MARKER || has_any(content, BARRED))) ->
		publish_answer(REFUSED, SHARD_REASON) }
	/* Any gateway, from the ledgers. */
	:: atomic { GATEWAY_DERIVES && is_refused(content) && may_report_refusal(content) && is_new(REFUSED, DERIVED_REASON) ->
		publish_answer(REFUSED, DERIVED_REASON) }
	:: atomic { has_all(content, CLAIMED) && is_new(SETTLED, 0) -> publish_answer(SETTLED, 0) }
	:: atomic { has_all(content, RETURNED) && is_new(REFUNDED, 0) -> publish_answer(REFUNDED, 0) }
	:: atomic { (knows_conflict(content) || has_conflict(content) && has_own_marker(content)) &&
		may_report_conflict(content) && is_new(ID_CONFLICT, 0) -> publish_answer(ID_CONFLICT, 0) }
	od
}

init {
	atomic {
		select (second_offset : 0 .. 2);
		run run_leg(0, 0); run run_leg(0, 1); run run_leg(1, second_offset); run run_leg(1, second_offset + 1);
		run answer_content(0); run answer_content(1)
	}
	do
	:: atomic { !is_expired && (shard_content != NO_CONTENT || has_lost_data) -> is_expired = true }
	:: atomic { SHARD_STOPS && !has_stopped -> has_stopped = true }
	:: atomic { !has_lost_data && (SHARD_LOSES_DATA == 2 || SHARD_LOSES_DATA && (has_command(0) || has_command(1))) ->
		has_lost_data = true; shard_content = NO_CONTENT; phase = 0 }
	:: atomic { !matches_ledgers(0) || !matches_ledgers(1) -> is_answer_true = false; assert(is_answer_true) }
	:: atomic { timeout -> is_answered = last_answer[0] != 0 && last_answer[1] != 0; assert(is_answered) }; break
	od
}
