// One cycle: its outcome or what it waits for, its ring and its timeouts.

import {callApi, ignoreMissing} from '../api.js';
import {createBadge, createCard, createElement, createFieldList, createHeading, createMutedText, createNotice, createTable} from '../dom.js';
import {formatAmount, formatDuration, formatList, formatTime, getEnumName} from '../format.js';
import {describeRefusalReason} from '../reasons.js';
import {drawRing, drawTimeline, listLegViews} from '../widgets/legs.js';
import {createObligationLink, createParticipantLink, createStateBadge, formatCycleAmount, getTone} from '../widgets/tables.js';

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

/** A refusal does not record which party of leg was suspended, so their accounts are read. @param {Leg} leg */
async function describeSuspension({ledger, payer, payee}) {
  const accounts = await Promise.allSettled([payer, payee].map((participant) =>
    callApi('GetAccount', {ledger, participant})));
  const names = accounts.flatMap((result) =>
    (result.status === 'fulfilled' && result.value.suspended ? [result.value.participant] : []));
  return names.length > 0 ? `Suspended now: ${names.join(', ')}.` : `That was ${payer} or ${payee}.`;
}

/** @param {Cycle} cycle @param {LegView | undefined} blocking */
async function describeRefusal(cycle, blocking) {
  const reason = describeRefusalReason(cycle.reason);
  const suspension = getEnumName(cycle.reason) === 'PARTICIPANT_SUSPENDED' && blocking?.leg
    ? ` ${await describeSuspension(blocking.leg)}` : '';
  return `Refused${reason && `: ${reason}`}${blocking ? `, at ${describeLeg(blocking)}` : ''}.${suspension} No money has moved.`;
}

/** @param {Cycle} cycle @param {LegView[]} views */
async function describeStatus(cycle, views) {
  if (cycle.awaitedLedgers.length > 0) {
    return `Waits for ${formatList('ledger', cycle.awaitedLedgers)}, on which the outcome depends. Escrows stay held until it is heard.`;
  }
  switch (getEnumName(cycle.status)) {
    case 'SETTLED':
      return 'Every leg is claimed.';
    case 'REFUSED':
      return describeRefusal(cycle, views[cycle.blockingLegIndex ?? -1]);
    case 'REFUNDED':
      return 'The secret was not revealed in time, so every leg is refunded.';
    case 'PARTIAL':
      return 'Some legs are claimed and others refunded, which is possible only without the refund guard.';
    default:
      return describePendingStep(cycle, views);
  }
}

/** @param {LegView[]} views */
function createLegTable(views) {
  return createTable([
    {title: 'Leg', getCell: ({index}) => index},
    {title: 'Ledger', getCell: ({leg}) => leg?.ledger},
    {title: 'Payer', getCell: ({leg}) => leg && createParticipantLink(leg.payer)},
    {title: 'Payee', getCell: ({leg}) => leg && createParticipantLink(leg.payee)},
    {title: 'Obligations', getCell: ({leg}) => leg?.allocations.flatMap(({obligationId, amount}, index) =>
      [index > 0 && ', ', createObligationLink(leg.ledger, leg.payer, obligationId),
        ` ${formatAmount(leg.ledger, amount)}`])},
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
async function renderCycle(cycle) {
  const views = listLegViews(cycle);
  const amountText = formatCycleAmount(cycle) ?? '';
  const fields = createFieldList([
    ['Cycle ID', cycle.cycleId && createElement('code', {}, cycle.cycleId)],
    ['Amount of each leg', amountText],
    ['Submitted', formatTime(cycle.submittedAtMs)],
    ['Finished', formatTime(cycle.finishedAtMs)],
    ['Stagger', cycle.staggerMs && formatDuration(cycle.staggerMs)],
    ['Earlier attempts', cycle.supersededCycleIds.length > 0 &&
      createElement('code', {}, cycle.supersededCycleIds.join(' '))],
  ]);
  return [
    createHeading(`Cycle ${cycle.submissionId}`, createStateBadge(cycle.status)),
    createNotice(getTone(getEnumName(cycle.status)), await describeStatus(cycle, views)),
    createElement('div', {class: 'columns'},
      views.length > 0 && createCard('Payments', createMutedText('dashed: set-off, needs no cash'),
        drawRing(views, amountText)),
      createElement('div', {class: 'stack'},
        views.length > 0 && createCard('Timeline', createMutedText('time from submission · bar: claim window'),
          drawTimeline(cycle, views)),
        createCard('Details', null, fields))),
    createCard('Legs', null, createLegTable(views)),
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
