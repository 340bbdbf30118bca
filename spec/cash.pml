/*
 * The purposes of cash legs: one trade, or with MOVES=1 one provider, and three concurrent swaps that gateways have planned
 * from stale reads. swap.pml proves that each swap is claimed on all of its legs or on none, so a swap is that one decision here.
 * The rules follow internal/settlement/ledger/trade_legs.go and moves.go. Each negative control sets one parameter to 0.
 */
#ifndef MOVES
#define MOVES 0
#endif
#ifndef CHECKS_FIRST_SLICE
#define CHECKS_FIRST_SLICE 1
#endif
#ifndef COUNTS_PENDING
#define COUNTS_PENDING 1
#endif
#ifndef NEEDS_BOTH_POSTS
#define NEEDS_BOTH_POSTS 1
#endif
#ifndef NEEDS_BOTH_REQUESTS
#define NEEDS_BOTH_REQUESTS 1
#endif
#ifndef CANCELS_AFTER_SWAP
#define CANCELS_AFTER_SWAP 1
#endif
#ifndef NEEDS_BOTH_LOCKS
#define NEEDS_BOTH_LOCKS 1
#endif
#ifndef FORBIDS_SETTLEMENT
#define FORBIDS_SETTLEMENT 0
#endif

#define SWAP_COUNT 3
/* The number of slices, and the provider's limit. */
#define LIMIT 3

/* The first ledger's state. pending and settled count slices, or the provider's units. */
bool is_posted[2], requests_cancellation[2], is_closed;
byte pending, settled;
/* What each ledger has paid. */
byte paid[2];
byte ended_count;

#define IS_MATCHED (is_posted[0] && is_posted[1])
#define IS_CANCELLING \
  (IS_MATCHED && NEEDS_BOTH_REQUESTS -> requests_cancellation[0] && requests_cancellation[1] \
                                      : requests_cancellation[0] || requests_cancellation[1])

inline close_if_finished() {
  bool is_cancelled_by_both = true;
  if
  :: !is_closed && IS_CANCELLING && (pending == 0 || !CANCELS_AFTER_SWAP) ->
    is_closed = true;
    is_cancelled_by_both = !IS_MATCHED || requests_cancellation[0] && requests_cancellation[1]
  :: else -> is_closed = is_closed || !MOVES && settled == LIMIT
  fi;
  assert(is_cancelled_by_both)
}

proctype party(byte side) {
end:
  do
  :: d_step { !is_closed && !is_posted[side] -> is_posted[side] = true }
  :: d_step {
    !is_closed && (is_posted[0] || is_posted[1]) && !IS_CANCELLING ->
    requests_cancellation[side] = !requests_cancellation[side];
    close_if_finished()
  }
  od
}

proctype swap() {
  byte first_slice, size;
  bool is_locked[2], is_claimed, is_agreed, is_open, is_within_limit, is_paid_together, is_unsettled;
  /* A gateway may have read any earlier state. */
  atomic { select(first_slice : 0 .. settled); select(size : 1 .. LIMIT - 1) };
  /* The second ledger checks only funds. */
  if
  :: is_locked[1] = true
  :: skip
  fi;
  atomic {
    if
    :: MOVES && settled + pending * COUNTS_PENDING + size <= LIMIT ||
       !MOVES && !is_closed && (IS_MATCHED || !NEEDS_BOTH_POSTS) && !IS_CANCELLING && first_slice + size <= LIMIT &&
       (first_slice == settled || !CHECKS_FIRST_SLICE) && (pending == 0 || !COUNTS_PENDING) ->
      is_locked[0] = true; pending = pending + size
    :: skip
    fi
  };
  if
  :: is_locked[1] && (is_locked[0] || !NEEDS_BOTH_LOCKS) -> is_claimed = true; paid[1] = paid[1] + size
  :: skip
  fi;
  atomic {
    if
    :: is_locked[0] ->
      pending = pending - size;
      if
      :: is_claimed ->
        is_agreed = MOVES || IS_MATCHED; is_open = !is_closed;
        assert(is_agreed); assert(is_open);
        paid[0] = paid[0] + size;
        settled = (MOVES -> settled + size : first_slice + size)
      :: else
      fi;
      close_if_finished()
    :: else
    fi;
    ended_count++;
    is_within_limit = paid[0] <= LIMIT && paid[0] == settled;
    is_paid_together = ended_count < SWAP_COUNT || paid[0] == paid[1];
    is_unsettled = !FORBIDS_SETTLEMENT || settled < LIMIT;
    assert(is_within_limit); assert(is_paid_together); assert(is_unsettled)
  }
}

init {
  byte index;
  atomic {
    for (index : 1 .. SWAP_COUNT) { run swap() };
    if
    :: !MOVES -> run party(0); run party(1)
    :: else
    fi
  }
}
