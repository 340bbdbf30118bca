// The deposits that would clear a member's debts.

import {callApi} from '../api.js';
import {createCard, createElement, createNotice, createTable} from '../dom.js';
import {formatClock, formatMoney} from '../format.js';
import {createPartialNotice, getEmptyText} from './tables.js';

/** @import {FundingAdvice, ListResponse} from '../types.js' */

/** All members share the finder's time for advice, so it is requested less often than other data. */
const ADVICE_INTERVAL_MS = 10_000;

/** @param {FundingAdvice} advice @param {ListResponse} coverage @param {number} timeMs */
function createAdviceCard({options, truncated, ageMs, dueDeposits}, coverage, timeMs) {
  return createCard('Funding advice', null, createPartialNotice(coverage),
    truncated && createNotice('warning', 'The search reached its work limit, so deposits may clear more than this shows.'),
    createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Deposit', isNumeric: true, getCell: ({ledger, deposit}) => formatMoney(ledger, deposit)},
      {title: 'Clears at least', isNumeric: true, getCell: ({ledger, cleared}) => formatMoney(ledger, cleared)},
      {title: 'Estimate', isNumeric: true, getCell: ({ledger, estimatedCleared}) => formatMoney(ledger, estimatedCleared)},
    ], options, getEmptyText(coverage, 'No deposit was found that lets a cycle clear more debts.')),
    options.length > 0 && createElement('p', {}, options.length > 1 && 'The rows are alternatives. ',
      `Estimated from the debts at ${formatClock(timeMs - ageMs)} UTC.`),
    dueDeposits.length > 0 && createElement('p', {}, 'These deposits together pay everything that is due, matched trades included, without any receipt:'),
    dueDeposits.length > 0 && createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Due', isNumeric: true, getCell: ({ledger, due}) => formatMoney(ledger, due)},
      {title: 'Deposit', isNumeric: true, getCell: ({ledger, deposit}) => formatMoney(ledger, deposit)},
      {title: 'After automatic moves', isNumeric: true, getCell: ({ledger, deposit, movable}) => formatMoney(ledger, String(BigInt(deposit) - BigInt(movable)))},
    ], dueDeposits));
}

/** @param {string} participant */
export function createAdviceSection(participant) {
  /** @type {{advice: FundingAdvice, coverage: ListResponse, timeMs: number} | undefined} */
  let latest;
  return async () => {
    const timeMs = Date.now();
    if (!latest || timeMs - latest.timeMs >= ADVICE_INTERVAL_MS) {
      // The advice leaves out the cycles through an unreachable ledger, which the gateway notices before the finder.
      const [advice, {unreachableLedgers}] = await Promise.all([
        callApi('GetFundingAdvice', {participant}), callApi('ListAccounts', {participant, allowPartial: true})]);
      latest = {advice, coverage: {unreachableLedgers}, timeMs};
    }
    return [createAdviceCard(latest.advice, latest.coverage, latest.timeMs)];
  };
}
