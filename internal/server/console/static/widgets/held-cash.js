// The cash that cycles may hold on the ledgers that they await.

import {formatMoney} from '../format.js';

/** @import {Cycle} from '../types.js' */

/** @param {Cycle} cycle */
export function listAwaitedLedgers({awaitedLedgers, unconfirmedLedgers}) {
  return [...new Set([...awaitedLedgers, ...unconfirmedLedgers])];
}

/** A set-off leg holds no cash, and a member's token sees only its own legs. @param {Cycle} cycle @param {number} ledger */
export function countCashLegs(cycle, ledger) {
  return cycle.legs.filter((leg) => leg.ledger === ledger && !leg.setOff).length;
}

/** The two legs of a trade have different amounts. @param {Cycle} cycle @param {number} ledger */
export function getLegAmount(cycle, ledger) {
  const allocation = cycle.legs.find((leg) => leg.ledger === ledger)?.allocations[0];
  return BigInt(allocation?.purpose ? allocation.amount : cycle.amount);
}

/** Returns the amount of legCount legs of cycle, which has a leg on ledger. @param {Cycle} cycle @param {number} ledger @param {number} legCount */
export function formatLegTotal(cycle, ledger, legCount) {
  return formatMoney(ledger, getLegAmount(cycle, ledger) * BigInt(legCount));
}

/** Returns the cash that cycle may hold on each ledger that it awaits, or undefined if it awaits none. @param {Cycle} cycle */
export function describeHeldCash(cycle) {
  const ledgers = listAwaitedLedgers(cycle);
  const amounts = ledgers.filter((ledger) => countCashLegs(cycle, ledger) > 0).map((ledger) =>
    formatLegTotal(cycle, ledger, countCashLegs(cycle, ledger)) + (ledgers.length > 1 ? ` on ledger ${ledger}` : ''));
  return ledgers.length > 0 ? amounts.join(', ') || 'none' : undefined;
}

/** Sums the cash of cycles for each ledger that one of them awaits, in ledger order. @param {Cycle[]} cycles */
export function sumHeldCash(cycles) {
  const ledgers = [...new Set(cycles.flatMap(listAwaitedLedgers))].sort((left, right) => left - right);
  return ledgers.map((ledger) => {
    const total = {ledger, amount: 0n, cashLegCount: 0, cashCycleCount: 0, cashlessCycleCount: 0};
    for (const cycle of cycles.filter((candidate) => listAwaitedLedgers(candidate).includes(ledger))) {
      const legCount = countCashLegs(cycle, ledger);
      total.amount += getLegAmount(cycle, ledger) * BigInt(legCount);
      total.cashLegCount += legCount;
      total[legCount > 0 ? 'cashCycleCount' : 'cashlessCycleCount']++;
    }
    return total;
  });
}
