// The escrows and cycles that wait for an unreachable ledger.

import {callApi, readListPage} from '../api.js';
import {createCard, createHeading, createLink, createMutedText, createNotice, createTable} from '../dom.js';
import {formatCount, formatMoney} from '../format.js';
import {isParticipant} from '../session.js';
import {sumHeldCash} from '../widgets/held-cash.js';
import {
  createCycleTable, createOpenLegTable, createPartialNotice, getEmptyText, isIncomplete,
} from '../widgets/tables.js';

/** @import {Page, Responses} from '../types.js' */

const REQUEST = {limit: 50, allowPartial: true};
/** The largest page of the API. */
const MAX_SUMMED_CYCLE_COUNT = 10_000;

/** @param {Responses['ListCycles'][]} responses */
function createHeldCashCard(responses) {
  const incomplete = responses.find(isIncomplete);
  const isLowerBound = Boolean(incomplete) || responses.some(({nextPageToken}) => nextPageToken);
  // A cycle that is refused between the two reads is in both lists.
  const cycles = new Map(responses.flatMap((response) => response.cycles).map((cycle) => [cycle.submissionId, cycle]));
  return createCard('Cash that may be held on unreachable ledgers',
    isParticipant() && createMutedText('in the legs that you pay or receive'),
    isLowerBound && createNotice('warning', 'Not every cycle could be read, so there may be more.'),
    createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Cash', isNumeric: true, getCell: ({ledger, amount}) => formatMoney(ledger, amount)},
      {title: 'Cycles with cash', isNumeric: true, getCell: ({cashCycleCount}) => formatCount(cashCycleCount)},
      {title: 'Cash legs', isNumeric: true, getCell: ({cashLegCount}) => formatCount(cashLegCount)},
      {title: 'Cycles without cash', isNumeric: true, getCell: (total) => formatCount(total.cashlessCycleCount)},
    ], sumHeldCash([...cycles.values()]), getEmptyText(incomplete ?? responses[0])));
}

/**
 * @param {string} title
 * @param {Responses['ListCycles']} response
 * @param {Record<string, string>} route That of the whole list.
 */
function createCycleCard(title, response, route) {
  const hasMore = response.nextPageToken || response.cycles.length > REQUEST.limit;
  return createCard(title, hasMore ? createLink('cycles', route, 'All of them') : null, createPartialNotice(response),
    createCycleTable({...response, cycles: response.cycles.slice(0, REQUEST.limit)}));
}

async function renderCycles() {
  const request = {...REQUEST, limit: MAX_SUMMED_CYCLE_COUNT};
  // In this order, a cycle that moves from the first list to the second is not missed.
  const inDoubt = await readListPage('ListCycles',
    {...request, selection: 'CYCLE_SELECTION_IN_FLIGHT', status: 'CYCLE_STATUS_IN_DOUBT'});
  const unconfirmed = await readListPage('ListCycles', {...request, selection: 'CYCLE_SELECTION_UNCONFIRMED'});
  return [
    createHeldCashCard([inDoubt, unconfirmed]),
    createCycleCard('IN_DOUBT cycles', inDoubt, {status: 'in-doubt'}),
    createCycleCard('Refused cycles that await a ledger', unconfirmed, {view: 'unconfirmed'}),
  ];
}

/** @returns {Page} */
export function createAttentionPage() {
  return {
    title: 'Overdue and in doubt',
    sections: [
      () => [
        createHeading('Overdue and in doubt'),
        createMutedText('An escrow is OVERDUE 30 s after its cycle’s final timeout. ',
          'An unreachable ledger cannot report its own escrows; the cycles below give the cash that it may hold. ',
          'They end by themselves as soon as that ledger is heard; nobody can force a refund.'),
      ],
      async () => {
        const response = await callApi('ListOpenLegs', {...REQUEST, overdueOnly: true});
        const escrows = {...response, legs: response.legs.filter(({leg}) => !leg.setOff)};
        const setOffs = {...response, legs: response.legs.filter(({leg}) => leg.setOff)};
        return [
          createCard('OVERDUE escrows', null, createPartialNotice(response), createOpenLegTable(escrows)),
          setOffs.legs.length > 0 && createCard('OVERDUE set-off legs', createMutedText('they hold debts, but no funds'),
            createPartialNotice(response), createOpenLegTable(setOffs)),
        ];
      },
      renderCycles,
    ],
  };
}
