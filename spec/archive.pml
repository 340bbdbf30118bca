/* One group and its log archive, under reboots, disk rollbacks, partitions and restarts of the archive.
 *
 * A round elects a leader among any reachable majority, appends one entry and writes it to any subset, in one step. The
 * archive's append, the confirmation and the rebuild of one replica are separate steps. A log is the bit set of its entries. */

#define REPLICA_COUNT 3
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 3
#endif
/* 0: a leader confirms without waiting for the archive. */
#ifndef WAITS_FOR_ARCHIVE
#define WAITS_FOR_ARCHIVE 1
#endif
/* 0: the archive takes entries from a leader of an earlier term. */
#ifndef CHECKS_TERM
#define CHECKS_TERM 1
#endif
/* 0: a leader counts an acknowledgement that covers no entry of its own term. */
#ifndef NEEDS_OWN_TERM
#define NEEDS_OWN_TERM 1
#endif
/* 0: a fenced replica loads any copy that is later than its log. */
#ifndef LOAD_NEEDS_EVIDENCE
#define LOAD_NEEDS_EVIDENCE 1
#endif
/* 0: only the archive can show a rollback. Otherwise a witness knows every confirmed entry. */
#ifndef HAS_WITNESS
#define HAS_WITNESS 1
#endif
/* 0: a group that has lost every disk and witness serves from any copy. */
#ifndef NEEDS_PROOF
#define NEEDS_PROOF 1
#endif
/* 0: a running archive receives no request of a detached group, as in a partition. */
#ifndef SEES_DETACHMENT
#define SEES_DETACHMENT 1
#endif
/* 1: a rebooted replica continues without a silent one if the leader's log has all of a proven copy. That is not built. */
#ifndef RESUMES_FROM_PROOF
#define RESUMES_FROM_PROOF 0
#endif
/* 0: a group confirms nothing without the archive. That is not built. */
#ifndef MAY_DETACH
#define MAY_DETACH 1
#endif

#define ALL_REPLICAS 7
#define has_bit(set, index) (((set) >> (index)) & 1)
#define count_bits(set) (has_bit(set, 0) + has_bit(set, 1) + has_bit(set, 2) + has_bit(set, 3) + has_bit(set, 4))
#define is_majority(set) (count_bits(set) >= 2)
#define is_prefix(left, right) ((entry_log[left] & entry_log[right]) == entry_log[left])
#define get_position(entry) (entry_term[entry] * 8 + count_bits(entry_log[entry]))
#define is_later(left, right) (get_position(left) > get_position(right))
#define lacks_commit(entry) (!is_prefix((HAS_WITNESS -> confirmed_entry : archived_entry), entry))
#define is_latest(index) (!is_later(last_entry[0], last_entry[index]) && !is_later(last_entry[1], last_entry[index]) && \
	!is_later(last_entry[2], last_entry[index]))
#define shows_loss(index) (is_majority(fenced_set) && is_latest(index) && lacks_commit(last_entry[index]))
#define has_loss (shows_loss(0) || shows_loss(1) || shows_loss(2))
#define may_load(index) (has_bit(fenced_set, index) && is_later(archived_entry, last_entry[index]) && \
	(!LOAD_NEEDS_EVIDENCE || has_loss && lacks_commit(last_entry[index])))

/* Entries are numbered from 1. A log is named by its last entry, and 0 is the empty log. */
byte entry_log[ENTRY_COUNT + 1], entry_term[ENTRY_COUNT + 1], entry_count;
byte last_entry[REPLICA_COUNT], term[REPLICA_COUNT];
/* The last log that a replica has had as a leader, and the part of it that the archive has acknowledged. */
byte led_entry[REPLICA_COUNT], acknowledged_entry[REPLICA_COUNT];
byte committed_set, fenced_set;
byte archived_entry, archive_term, confirmed_entry;
/* True once the group has confirmed an entry while it was detached, or has reused a term after a rollback. */
bool was_detached, has_reused_term;
/* True from an attachment until the archive restarts, pauses or sees a detachment. */
bool is_copy_proven;
bool is_rebuild_complete = true, is_history_kept = true, is_loss_explained = true, is_never_rebuilt = true;

/* Scratch variables, which are zero between steps. */
byte replica, index, reachable_set, written_set, entry, new_term;
bool may_lead, is_partial;

inline run_round() {
	select (reachable_set : 1 .. ALL_REPLICAS);
	select (written_set : 1 .. ALL_REPLICAS);
	is_partial = (reachable_set & fenced_set) != 0 && reachable_set != ALL_REPLICAS;
	may_lead = is_majority(reachable_set) && has_bit(written_set, replica) && (written_set & reachable_set) == written_set &&
		(!is_partial || RESUMES_FROM_PROOF && is_copy_proven && is_prefix(archived_entry, last_entry[replica]));
	/* A resumption jumps above every term, as an accepted loss does. */
	new_term = (is_partial -> ENTRY_COUNT + entry_count + 1 : 0);
	for (index : 0 .. REPLICA_COUNT - 1) {
		if
		:: has_bit(reachable_set, index) ->
			may_lead = may_lead && !is_later(last_entry[index], last_entry[replica]);
			new_term = (term[index] >= new_term -> term[index] + 1 : new_term)
		:: else
		fi
	}
	if
	:: may_lead ->
		has_reused_term = has_reused_term || new_term <= entry_term[entry_count];
		entry_count++;
		entry_log[entry_count] = entry_log[last_entry[replica]] | 1 << entry_count;
		entry_term[entry_count] = new_term;
		for (index : 0 .. REPLICA_COUNT - 1) {
			term[index] = (has_bit(reachable_set, index) -> new_term : term[index]);
			last_entry[index] = (has_bit(written_set, index) -> entry_count : last_entry[index])
		}
		/* The archive then refuses the silent replica, which may still lead. */
		archived_entry = (is_partial -> entry_count : archived_entry);
		archive_term = (is_partial -> new_term : archive_term);
		led_entry[replica] = entry_count;
		acknowledged_entry[replica] = 0;
		committed_set = committed_set & ~(1 << replica) | is_majority(written_set) << replica;
		fenced_set = (is_majority(written_set) -> fenced_set & ~written_set : fenced_set)
	:: else
	fi
}

/* The leader need not have committed entry, and may have been deposed. */
inline append_to_archive() {
	select (entry : 1 .. ENTRY_COUNT);
	if
	:: entry <= entry_count && is_prefix(entry, led_entry[replica]) &&
			(!CHECKS_TERM || entry_term[led_entry[replica]] >= archive_term) ->
		archive_term = entry_term[led_entry[replica]];
		archived_entry = (is_prefix(entry, archived_entry) -> archived_entry : entry);
		acknowledged_entry[replica] = (!NEEDS_OWN_TERM || entry == led_entry[replica] -> entry : 0);
		/* lease.pml shows that the archive has every applied entry at an attachment. */
		is_copy_proven = is_copy_proven || entry == led_entry[replica] && has_bit(committed_set, replica) && is_prefix(confirmed_entry, entry)
	:: else
	fi
}

inline confirm_entry() {
	if
	:: entry = acknowledged_entry[replica]
	:: MAY_DETACH -> entry = led_entry[replica]; was_detached = was_detached || WAITS_FOR_ARCHIVE;
		is_copy_proven = is_copy_proven && !SEES_DETACHMENT
	fi;
	is_history_kept = is_prefix(confirmed_entry, entry) || is_prefix(entry, confirmed_entry);
	confirmed_entry = (is_prefix(confirmed_entry, entry) -> entry : confirmed_entry)
}

inline reboot_replica() {
	fenced_set = fenced_set | 1 << replica;
	committed_set = committed_set & ~(1 << replica);
	led_entry[replica] = 0;
	acknowledged_entry[replica] = 0;
	select (entry : 0 .. ENTRY_COUNT);
	if
	:: entry <= entry_count && is_prefix(entry, last_entry[replica]) ->
		last_entry[replica] = entry;
		term[replica] = entry_term[entry]
	:: skip
	fi
}

inline load_copy() {
	is_never_rebuilt = !(confirmed_entry != 0 && last_entry[0] + last_entry[1] + last_entry[2] == 0);
	/* A load never discards the only log with every commit. */
	is_history_kept = lacks_commit(last_entry[replica]) || !lacks_commit(archived_entry);
	last_entry[replica] = archived_entry;
	term[replica] = entry_term[archived_entry]
}

active proctype run_group() {
	do
	:: atomic {
		select (replica : 0 .. REPLICA_COUNT - 1);
		if
		:: entry_count < ENTRY_COUNT && !has_loss -> run_round()
		:: led_entry[replica] != 0 -> append_to_archive()
		:: has_bit(committed_set, replica) -> confirm_entry()
		:: reboot_replica()
		:: may_load(replica) -> load_copy()
		/* A restarted archive knows only the terms of its entries. */
		:: archive_term = entry_term[archived_entry]; is_copy_proven = false
		fi;
#ifdef CHECK_PROOF
		/* The result of losing every disk and witness in this state. An unproven copy waits for the operator. */
		is_rebuild_complete = NEEDS_PROOF && !is_copy_proven || has_reused_term || is_prefix(confirmed_entry, archived_entry);
		assert(is_rebuild_complete);
#else
		is_copy_proven = is_copy_proven && RESUMES_FROM_PROOF;
#endif
		is_loss_explained = was_detached || has_reused_term || !HAS_WITNESS || !has_loss || may_load(0) || may_load(1) || may_load(2);
		replica = 0; index = 0; reachable_set = 0; written_set = 0; entry = 0; new_term = 0; may_lead = false; is_partial = false;
		assert(is_history_kept);
		assert(is_loss_explained);
#ifdef FIND_REBUILD
		assert(is_never_rebuilt);
#endif
		is_never_rebuilt = true
	}
	od
}
