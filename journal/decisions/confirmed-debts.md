# A confirmation stores bounds

## Problem

A debtor alone could lower a debt from 50 to 5, postpone it to 2099 and cancel it. The creditor's only protection was a hold, which also stops netting.

## Design

`ConfirmObligation` names the present total and value date, and fails with `TERMS_MISMATCH` if an amendment has overtaken it. It names the total and not the
remainder, so that a cycle which pays a part meanwhile does not make it fail. It stores two bounds, `min_amount` and `latest_value_date`, which default to those terms.
Consent to a change is another confirmation with wider bounds, and the debtor then uses the existing amendment or cancellation.

- A cancellation compares `min_amount` with the settled part only, because a pending part is written off too if its leg is released.
- The debtor may raise the debt and lower it again to the bound, so a typing error needs no consent.
- A debtor's hold would be a postponement without a limit, so a new one is refused. An earlier one stays, and the confirmation's result shows it. Refusing the
  confirmation instead would let a debtor prevent it for good.
- An operator is bound too. It can make both writes, which then appear as two actions. With an exemption, every program that posts for its members with an operator's
  token would bypass all confirmations by default.
- A suspended creditor can confirm, but only an operator can widen its bounds, as only an operator can write off a suspended debtor's debts.
- A member with an open debt or claim cannot be removed, so a confirmation never outlives its creditor.

My first rule compared a new value date only if it lay in the future. A date that has begun can still move a debt out of the close of an earlier date, so every date is compared.

## Options

| Option | Result |
|---|---|
| The debtor's amendment becomes a proposal that the creditor accepts | An existing program would take the acknowledged cancellation for done, although it was the creditor that opted in. It also needs a second stored state and a second write. Not built. |
| The creditor withdraws its confirmation, and the debtor then changes the debt | The creditor consents to every change instead of one. It is the special case `min_amount=0`. |
| A version number instead of the terms | A creditor confirms what its own books say, without reading the debt first. |

## Storage

Urgency, the deadline and the confirmation are `wire.Extension`: the encoding of those fields of `Obligation`, after the debt's other attributes. A bit in the encoded value date
announces it, so an ordinary post keeps its bytes in the log, the table, the journal and the snapshot. The renderer appends it to an event without decoding it.
Fields from 30 on are left out when a repeated post is compared.
