// One cycle: its outcome or what it waits for, its ring and its timeouts.

import {callApi, ignoreMissing} from '../api.js';
import {createBadge, createCard, createElement, createFieldList, createHeading, createMutedText, createNotice, createTable} from '../dom.js';
import {formatAmount, formatDuration, formatList, formatTime, getEnumName} from '../format.js';
import {describeRefusalReason} from '../reasons.js';
import {isParticipant} from '../session.js';
import {countCashLegs, formatLegTotal} from '../widgets/held-cash.js';
import {drawPayments, drawTimeline, isDerived, listLegViews} from '../widgets/legs.js';
import {
  createObligationLink, createObligationTable, createParticipantLink, createStateBadge, formatCycleAmount, getTone,
} from '../widgets/tables.js';

/** @import {Cycle, Leg, Page} from '../types.js' */
/** @import {LegView} from '../widgets/legs.js' */

/** Looks id up as a submission ID and, if it has that form, as a cycle ID. @param {string} id */
export async function findCycle(id) {
  const byCycleId = /^[0-9a-f]{64}$/i.test(id) ? await ignoreMissing(callApi('GetCycle', {cycleId: id})) : undefined;
  return byCycleId ?? ignoreMissing(callApi('GetCycle', {submissionId: id}));
}

/** @param {LegView} view */
function describeLeg({index, leg}) {
  return leg ? `leg ${index} (${leg.payer} to ${leg.payee} on ledger ${leg.ledger})` : `leg ${index}`;
}

/** @param {Cycle} cycle @param {LegView[]} views */
function describePendingStep(cycle, views) {
  const queued = views.find(({stateName}) => stateName === 'QUEUED');
  const unsigned = views.find(({status}) => status?.awaitsPayer);
  const unlocked = views.find(({stateName}) => stateName === '' || stateName === 'RESERVED');
  if (views.some(({stateName}) => stateName === 'CLAIMED')) {
    return 'The secret is revealed. Waits for the remaining claims.';
  }
  if (views.some(({stateName}) => ['REFUNDED', 'RELEASED', 'REFUSED'].includes(stateName))) {
    return 'This attempt cannot settle. Waits for its remaining legs to be released.';
  }
  if (queued) {
    return `Waits for funds that other cycles hold, at ${describeLeg(queued)}.`;
  }
  if (unsigned) {
    return `Waits for the payer's own agent to lock ${describeLeg(unsigned)}.`;
  }
  const blocking = views[cycle.blockingLegIndex ?? -1] ?? unlocked;
  return blocking
    ? `Waits for ${describeLeg(blocking)} to be locked.`
    : 'Every leg is locked. Waits for the coordinator to reveal the secret; otherwise each leg is refunded at its timeout.';
}

/** Names the parties that a ledger found suspended when it refused their leg. @param {LegView[]} views */
function describeSuspension(views) {
  const names = views.flatMap(({leg, status}) =>
    [status?.payerSuspended && leg?.payer, status?.payeeSuspended && leg?.payee]).filter(Boolean);
  return names.length > 0 ? ` Suspended at the time: ${[...new Set(names)].join(', ')}.` : '';
}

/**
 * Says where a cycle that did not settle still holds money, or may.
 * @param {Cycle} cycle
 * @param {LegView[]} views
 * @param {string} releasedText Applies if it holds none.
 */
function describeEscrows(cycle, views, releasedText) {
  const lockedLedgers = views.flatMap(({leg, status}) =>
    (leg && !leg.setOff && status?.state === 'LEG_STATE_LOCKED' ? [leg.ledger] : []));
  return [
    ...[...new Set(lockedLedgers)].map((ledger) =>
      `${formatLegTotal(cycle, ledger, lockedLedgers.filter((other) => other === ledger).length)} ` +
      `is still in escrow on ledger ${ledger}, until its refund.`),
    ...cycle.unconfirmedLedgers.map((ledger) => (countCashLegs(cycle, ledger) > 0
      ? `${formatLegTotal(cycle, ledger, countCashLegs(cycle, ledger))} may be in escrow on ledger ${ledger}, ` +
        'which cannot be reached. Any escrow there is refunded when it returns.'
      : `Ledger ${ledger} cannot be reached. It may hold debts for this cycle until it returns, but no cash` +
        `${isParticipant() ? ' of your legs' : ''}.`)),
  ].join(' ') || releasedText;
}

/** @param {Cycle} cycle @param {LegView[]} views */
function describeRefusal(cycle, views) {
  const [reason, blocking] = [describeRefusalReason(cycle.reason), views[cycle.blockingLegIndex ?? -1]];
  return `Refused${reason && `: ${reason}`}${blocking ? `, at ${describeLeg(blocking)}` : ''}.` +
    (cycle.isDerived ? ' That is final. Only the coordinator knows the reason, and it has not given one.' : '') +
    `${describeSuspension(views)} ${describeEscrows(cycle, views, 'No money has moved.')}`;
}

/** @param {Cycle} cycle @param {LegView[]} views */
function describeStatus(cycle, views) {
  if (cycle.awaitedLedgers.length > 0) {
    return `Waits for ${formatList('ledger', cycle.awaitedLedgers)}, on which the outcome depends. Escrows stay held until it is heard.`;
  }
  switch (getEnumName(cycle.status)) {
    case 'SETTLED':
      return 'Every leg is claimed.';
    case 'REFUSED':
      return describeRefusal(cycle, views);
    case 'REFUNDED':
      return `The secret was not revealed in time. ${describeEscrows(cycle, views, 'Every leg is refunded.')}`;
    case 'PARTIAL':
      return 'Some legs are claimed and others refunded, which is possible only without the refund guard.';
    default:
      return describePendingStep(cycle, views);
  }
}

/** @param {Cycle} cycle @param {Leg} leg Has no allocations. */
function describeMissingDebts({candidateDebts}, leg) {
  const hasCandidate = candidateDebts.some(({ledger, debtor, creditor}) =>
    ledger === leg.ledger && debtor === leg.payer && creditor === leg.payee);
  return hasCandidate ? 'see below' : 'unknown';
}

/** @param {{tradeId: string}} purpose */
function describePurpose({tradeId}) {
  return tradeId === '' ? 'move:' : `trade ${tradeId}:`;
}

/** @param {Cycle} cycle @param {LegView[]} views */
function createLegTable(cycle, views) {
  return createTable([
    {title: 'Leg', getCell: ({index}) => index},
    {title: 'Ledger', getCell: ({leg}) => leg?.ledger},
    {title: 'Payer', getCell: ({leg}) => leg && createParticipantLink(leg.payer)},
    {title: 'Payee', getCell: ({leg}) => leg && createParticipantLink(leg.payee)},
    {title: 'Obligations', getCell: ({leg}) => leg && createElement('div', {},
      leg.allocations.length === 0 && createMutedText(describeMissingDebts(cycle, leg)),
      ...leg.allocations.map(({obligationId, amount, purpose}) => createElement('div', {},
        purpose ? describePurpose(purpose) : createObligationLink(leg.ledger, leg.payer, obligationId),
        ` ${formatAmount(leg.ledger, amount)}`)))},
    {title: 'Funded by', getCell: ({leg}) => leg && (leg.setOff ? 'set-off' : 'cash')},
    {title: 'State', getCell: ({stateName}) =>
      (stateName === '' ? undefined : createBadge(getTone(stateName), stateName))},
    {title: 'Held for', isNumeric: true, getCell: ({status}) =>
      (status?.lockedAtMs && status.releasedAtMs ? formatDuration(status.releasedAtMs - status.lockedAtMs)
        : undefined)},
    {title: 'Timeout', isNumeric: true, getCell: ({timeoutMs}) => formatTime(timeoutMs)},
  ], views);
}

/** @param {Cycle} cycle */
function renderCycle(cycle) {
  const views = listLegViews(cycle);
  const amountText = formatCycleAmount(cycle) ?? '';
  const fields = createFieldList([
    ['Cycle ID', cycle.cycleId && createElement('code', {}, cycle.cycleId)],
    ['Amount of each leg', amountText],
    ['Submitted', isDerived(cycle) ? 'unknown without its coordinator shard' : formatTime(cycle.submittedAtMs)],
    [isDerived(cycle) ? 'Finished (ledger clock)' : 'Finished', formatTime(cycle.finishedAtMs)],
    ['Stagger', cycle.staggerMs && formatDuration(cycle.staggerMs)],
    ['Earlier attempts', cycle.supersededCycleIds.length > 0 &&
      createElement('code', {}, cycle.supersededCycleIds.join(' '))],
  ]);
  return [
    createHeading(`Cycle ${cycle.submissionId}`, createStateBadge(cycle.status)),
    createNotice(getTone(getEnumName(cycle.status)), describeStatus(cycle, views)),
    createElement('div', {class: 'columns'},
      views.length > 0 && createCard('Payments', createMutedText('dashed: set-off, needs no cash'),
        drawPayments(views, amountText)),
      createElement('div', {class: 'stack'},
        views.length > 0 && createCard('Timeline',
          createMutedText(`time from ${isDerived(cycle) ? 'its start' : 'submission'} · bar: claim window`),
          drawTimeline(cycle, views)),
        createCard('Details', null, fields))),
    createCard('Legs', null, createLegTable(cycle, views)),
    cycle.candidateDebts.length > 0 && createCard('Debts of the legs that reserved nothing', null,
      createObligationTable({obligations: cycle.candidateDebts})),
  ];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createCyclePage(parameters) {
  const id = parameters.get('id') ?? '';
  return {
    title: `Cycle ${id}`,
    sections: [async () => {
      const cycle = await findCycle(id);
      return cycle ? renderCycle(cycle) : [createNotice('warning',
        `No cycle that you may see has the ID “${id}”. It may have expired from the history.`)];
    }],
  };
}
