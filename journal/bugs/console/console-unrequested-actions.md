# The console acted without being asked, or on another target than it had shown

## Found

An independent test of the console in Chromium, on real clusters:

1. A payment without a reply was sent again when its debt was opened after a sign-out. The member had paid from another
   tab meanwhile, and so paid twice. No page showed the pending request.
2. After a reload, the same fault target was accepted again, which killed a second replica.
3. Back restored the focus to Kill but reset its target, so Enter killed the coordinator's leader.
4. A refresh that changed the list of ledgers reset the chosen one, so another ledger's statement was downloaded.

## Cause

The panel's constructor resumed a stored write, and retries had no end. Faults were remembered only in memory. The focus
was restored to any control, although a new page resets its inputs. A `select` was patched option by option.

A later attempt's `UNKNOWN_LEDGER`, or an error without an API code, also ended a write as refused after an earlier
attempt had applied.

## Fix

Only a click starts to send a write. Retries end after 2 minutes, with the token, or on request. The write then shows as
unknown on every page until the user repeats or discards it, or a read finds its payment. It is not offered again once
its ID may have expired. After an attempt that may have applied, only a verdict counts as a refusal, as in the SDK.

Faults are kept in `localStorage`, for all tabs of the browser. The focus is restored only to links, filters and Refresh.
A patched `select` keeps its value, and an unreachable ledger stays among the choices.

## Cost

A write that is interrupted by a reload or by an outage of over 2 minutes needs a click.

## Tests

`TestConsoleWritesOnlyOnRequest`, `TestConsoleActsOnTheShownTarget`.
