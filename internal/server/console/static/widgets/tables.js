// The tables and links that several pages share.

import {createBadge, createIdText, createLink, createNotice, createTable} from '../dom.js';
import {formatAmount, formatDuration, formatList, formatMoney, formatTime, getEnumName} from '../format.js';
import {describeRefusalReason} from '../reasons.js';
import {isParticipant, session} from '../session.js';
import {describeHeldCash, getLegAmount, listAwaitedLedgers} from './held-cash.js';

/** @import {Account, Child, Cycle, ListResponse, Obligation, Responses, Tone} from '../types.js' */

/** @type {Record<string, Tone>} */
const TONES = {
  SETTLED: 'good', CLAIMED: 'good',
  PENDING: 'info', OPEN: 'info', QUEUED: 'info', RESERVED: 'info', LOCKED: 'info',
  REFUSED: 'warning', REFUNDED: 'warning',
  IN_DOUBT: 'bad', PARTIAL: 'bad', OVERDUE: 'bad',
};

/** @param {string} stateName A state or status without its prefix. */
export function getTone(stateName) {
  return TONES[stateName] ?? 'neutral';
}

/** @param {string} state An enum value of a cycle, leg or obligation. */
export function createStateBadge(state) {
  return createBadge(getTone(getEnumName(state)), getEnumName(state));
}

/** Returns false unless obligation is open and its value date is yet to start. @param {Obligation} obligation */
export function createNotDueBadge({state, dueAtMs}) {
  return state === 'OBLIGATION_STATE_OPEN' && dueAtMs > Date.now() && createBadge('neutral', 'not yet due');
}

/** @param {Obligation} obligation @returns {Child[]} */
export function createTermBadges({urgent, deadlineMissed, confirmation}) {
  return [urgent && createBadge('info', 'urgent'), deadlineMissed && createBadge('bad', 'deadline missed'),
    confirmation ? createBadge('good', 'confirmed') : false];
}

/** A closed obligation keeps its flags, but nobody holds it. @param {Obligation} obligation */
export function listHolders({state, heldByDebtor, heldByCreditor}) {
  return state === 'OBLIGATION_STATE_OPEN' ? [heldByDebtor && 'debtor', heldByCreditor && 'creditor'].filter(Boolean) : [];
}

/** Links only to a participant whose page the token can read. @param {string} id */
export function createParticipantLink(id) {
  const text = createIdText(id);
  return !isParticipant() || id === session.identity.subject ? createLink('participant', {id}, text) : text;
}

/** @param {string} id A submission ID. */
export function createCycleLink(id) {
  return createLink('cycle', {id}, createIdText(id));
}

/** @param {number} ledger @param {string} debtor @param {string} id */
export function createObligationLink(ledger, debtor, id) {
  return createLink('obligation', {ledger: String(ledger), debtor, id}, createIdText(id));
}

/** Returns undefined if no leg, and so no currency, is known. @param {Cycle} cycle */
export function formatCycleAmount(cycle) {
  const legs = cycle.legs.filter(({ledger}) => ledger !== 0);
  const amounts = new Set(legs.map(({ledger}) => formatMoney(ledger, getLegAmount(cycle, ledger))));
  return [...amounts].join(' for ') || undefined;
}

/** Says what a partial list lacks. @param {ListResponse} response */
export function createPartialNotice({unreachableLedgers = [], unreachableShards = [], truncated, isSearchUnfinished}) {
  const causes = [
    unreachableLedgers.length > 0 && `${formatList('ledger', unreachableLedgers)} did not answer`,
    unreachableShards.length > 0 && `${formatList('coordinator shard', unreachableShards)} did not answer`,
    truncated && 'only the first items of each ledger are shown',
    isSearchUnfinished && 'only a part of the history has been searched so far',
  ].filter(Boolean);
  return causes.length > 0 && createNotice('warning', `Incomplete: ${causes.join('; ')}.`);
}

/** @param {ListResponse} response */
export function isIncomplete(response) {
  return createPartialNotice(response) !== false;
}

/** @param {ListResponse} response @param {string} completeText The text of a list that is known to be empty. */
export function getEmptyText(response, completeText = 'None.') {
  return isIncomplete(response) ? 'Unknown: none in the part that could be read.' : completeText;
}

/** Returns the amount that is still owed, including the part in flight. @param {Obligation} obligation */
export function getRemainder({amount, settled}) {
  return BigInt(amount) - BigInt(settled);
}

/**
 * Returns what amendments have added, so that posted + increase - settled - cancelled is the remainder.
 * @param {Obligation} obligation
 */
export function getIncrease({amount, cancelled, postedAmount}) {
  return BigInt(amount) + BigInt(cancelled) - BigInt(postedAmount);
}

/** @param {Cycle} cycle */
function describeCycleReason(cycle) {
  const ledgers = listAwaitedLedgers(cycle);
  return ledgers.length > 0 ? `awaits ${formatList('ledger', ledgers)}` : describeRefusalReason(cycle.reason);
}

/** @param {Responses['ListCycles']} response */
export function createCycleTable(response) {
  const hasAwaitedLedgers = response.cycles.some((cycle) => listAwaitedLedgers(cycle).length > 0);
  return createTable([
    {title: 'Submission', getCell: (cycle) => createCycleLink(cycle.submissionId)},
    {title: 'Status', getCell: (cycle) => createStateBadge(cycle.status)},
    {title: 'Reason', getCell: describeCycleReason},
    ...hasAwaitedLedgers ? [{title: 'Cash that may be held there', isNumeric: true, getCell: describeHeldCash}] : [],
    {title: 'Amount', isNumeric: true, getCell: formatCycleAmount},
    {title: 'Hops', isNumeric: true, getCell: (cycle) => cycle.hopCount},
    {title: 'Submitted', isNumeric: true, getCell: (cycle) => formatTime(cycle.submittedAtMs)},
    {title: 'Duration', isNumeric: true, getCell: ({submittedAtMs, finishedAtMs}) =>
      (submittedAtMs && finishedAtMs ? formatDuration(finishedAtMs - submittedAtMs) : undefined)},
  ], response.cycles, getEmptyText(response));
}

/** @param {Responses['ListObligations']} response */
export function createObligationTable(response) {
  return createTable([
    {title: 'Obligation', getCell: ({ledger, debtor, id}) => createObligationLink(ledger, debtor, id)},
    {title: 'Ledger', getCell: ({ledger}) => ledger},
    {title: 'Debtor', getCell: ({debtor}) => createParticipantLink(debtor)},
    {title: 'Creditor', getCell: ({creditor}) => createParticipantLink(creditor)},
    {title: 'State', getCell: (obligation) => [createStateBadge(obligation.state),
      listHolders(obligation).length > 0 && createBadge('warning', 'held'),
      createNotDueBadge(obligation), ...createTermBadges(obligation)]},
    {title: 'Posted amount', isNumeric: true, getCell: ({ledger, postedAmount}) => formatMoney(ledger, postedAmount)},
    {title: 'Raised by', isNumeric: true, getCell: (obligation) =>
      formatAmount(obligation.ledger, getIncrease(obligation))},
    {title: 'Settled', isNumeric: true, getCell: ({ledger, settled}) => formatAmount(ledger, settled)},
    {title: 'Cancelled', isNumeric: true, getCell: ({ledger, cancelled}) => formatAmount(ledger, cancelled)},
    {title: 'Remainder', isNumeric: true, getCell: (obligation) =>
      formatAmount(obligation.ledger, getRemainder(obligation))},
    {title: 'Posted (UTC)', isNumeric: true, getCell: ({postedAtMs}) => formatTime(postedAtMs).slice(0, 16)},
  ], response.obligations, getEmptyText(response));
}

/** Returns undefined for an account with the default settings. @param {Account} account */
export function describeSettings({ledger, settings}) {
  const {intradayPayments, cashReserve = '0', automaticMoves, providerLimit = '0'} = settings ?? {};
  return [
    intradayPayments && 'intraday payments',
    cashReserve !== '0' && `cash reserve ${formatMoney(ledger, cashReserve)}`,
    automaticMoves === 'AUTOMATIC_MOVES_ALWAYS' && 'automatic moves',
    automaticMoves === 'AUTOMATIC_MOVES_AT_CLOSE' && 'automatic moves at the close',
    providerLimit !== '0' && `provider limit ${formatMoney(ledger, providerLimit)}`,
  ].filter(Boolean).join(', ') || undefined;
}

/** @param {Responses['ListAccounts']} response */
export function createAccountTable(response) {
  return createTable([
    {title: 'Participant', getCell: ({participant}) => createParticipantLink(participant)},
    {title: 'Ledger', getCell: ({ledger}) => ledger},
    {title: 'State', getCell: ({suspended}) =>
      (suspended ? createBadge('warning', 'suspended') : createBadge('good', 'active'))},
    {title: 'Legs locked by', getCell: ({selfLocking}) => (selfLocking ? 'its agent' : 'mandate')},
    {title: 'Balance', isNumeric: true, getCell: ({ledger, balance}) => formatMoney(ledger, balance)},
    {title: 'Reserved', isNumeric: true, getCell: ({ledger, reserved}) => formatAmount(ledger, reserved)},
    {title: 'In escrow', isNumeric: true, getCell: ({ledger, escrowed}) => formatAmount(ledger, escrowed)},
    {title: 'Escrow cap', isNumeric: true, getCell: ({ledger, escrowCap}) =>
      (escrowCap === '0' ? undefined : formatAmount(ledger, escrowCap))},
    ...response.accounts.some(({settings}) => settings) ? [{title: 'Settings', getCell: describeSettings}] : [],
  ], response.accounts, getEmptyText(response));
}

/** @param {Responses['ListOpenLegs']} response */
export function createOpenLegTable(response) {
  return createTable([
    {title: 'Submission', getCell: ({terms}) => createCycleLink(terms.submissionId)},
    {title: 'Leg', getCell: ({status}) => status.legIndex},
    {title: 'Ledger', getCell: ({leg}) => leg.ledger},
    {title: 'Payer', getCell: ({leg}) => createParticipantLink(leg.payer)},
    {title: 'Payee', getCell: ({leg}) => createParticipantLink(leg.payee)},
    {title: 'State', getCell: ({status}) => (status.awaitedLedgers.length > 0
      ? [createBadge('bad', 'OVERDUE'), ` awaits ${formatList('ledger', status.awaitedLedgers)}`]
      : createStateBadge(status.state))},
    {title: 'Funded by', getCell: ({leg}) => (leg.setOff ? 'set-off, no escrow' : 'cash')},
    {title: 'Amount', isNumeric: true, getCell: ({leg, terms}) => formatMoney(leg.ledger, terms.amount)},
    {title: 'Timeout', isNumeric: true, getCell: ({timeoutMs}) => formatTime(timeoutMs)},
  ], response.legs, getEmptyText(response));
}
