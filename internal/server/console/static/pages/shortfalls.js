// What a close would leave unpaid now, and the debtors with the largest shortfalls.

import {callApi} from '../api.js';
import {createBadge, createButton, createCard, createElement, createHeading, createMutedText, createNotice, createTable} from '../dom.js';
import {getErrorMessage} from '../errors.js';
import {formatAmount, formatClock, formatCount, formatMoney} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {createParticipantLink, createPartialNotice, getEmptyText} from '../widgets/tables.js';
import {createTextFilter} from './lists.js';

/** @import {Page, Responses} from '../types.js' */

/** A ledger ends a longer query itself. */
const PREVIEW_TIMEOUT_MS = 60_000;
/** The API's maximum for each ledger. */
const MAX_SHORTFALL_COUNT = 1000;

/** @param {Responses['GetClosePreview']} response */
function createLedgerTable(response) {
  return createTable([
    {title: 'Ledger', getCell: ({ledger, paused}) => [ledger, ' ', paused && createBadge('warning', 'paused')]},
    {title: 'Paid in cash', isNumeric: true, getCell: ({ledger, cashAmount}) => formatMoney(ledger, cashAmount)},
    {title: 'Paid by set-off', isNumeric: true, getCell: ({ledger, setOffAmount}) => formatAmount(ledger, setOffAmount)},
    {title: 'Unpaid', isNumeric: true, getCell: ({ledger, unpaidAmount}) => formatAmount(ledger, unpaidAmount)},
    {title: 'Unpaid debts', isNumeric: true, getCell: ({unpaidCount}) => formatCount(unpaidCount)},
    {title: 'Debtors', isNumeric: true, getCell: ({unpaidDebtorCount}) => formatCount(unpaidDebtorCount)},
    {title: 'Moved', isNumeric: true, getCell: ({ledger, movedAmount, omitsMoves}) => omitsMoves ? createBadge('warning', 'not computed') : formatAmount(ledger, movedAmount)},
    {title: 'As of (UTC)', isNumeric: true, getCell: ({timeMs}) => formatClock(timeMs)},
  ], response.ledgers, getEmptyText(response));
}

/** @param {Responses['GetClosePreview']} response */
function createShortfallTable(response) {
  const rows = response.ledgers.flatMap(({ledger, shortfalls}) => shortfalls.map((shortfall) => ({ledger, ...shortfall})));
  return createTable([
    {title: 'Ledger', getCell: ({ledger}) => ledger},
    {title: 'Debtor', getCell: ({participant}) => createParticipantLink(participant)},
    {title: 'Unpaid', isNumeric: true, getCell: ({ledger, unpaidAmount}) => formatMoney(ledger, unpaidAmount)},
    {title: 'Of which blocked', isNumeric: true, getCell: ({ledger, blockedAmount}) => formatAmount(ledger, blockedAmount)},
    {title: 'Not received', isNumeric: true, getCell: ({ledger, unpaidReceivable}) => formatAmount(ledger, unpaidReceivable)},
    {title: 'Unpaid debts', isNumeric: true, getCell: ({unpaidCount}) => formatCount(unpaidCount)},
  ], rows, getEmptyText(response, 'The close would pay every due debt.'));
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createShortfallsPage(parameters) {
  const request = {withoutParticipant: parameters.get('without') ?? '', limit: MAX_SHORTFALL_COUNT, allowPartial: true};
  return {
    title: 'Shortfalls',
    isSnapshot: true,
    controls: [createElement('section', {},
      createHeading('Shortfalls', createTextFilter('shortfalls', parameters, 'without', 'without the member'),
        createButton('refresh', 'Refresh', requestRefresh)),
      createMutedText('What a close that pays the due debts would do now. No funds pay a blocked debt: it is held, a party is ' +
        'suspended, its debtor has no mandate, or its ledger is paused.'))],
    sections: [async () => {
      // A section that fails is rendered again every 2 s, and each preview reads every due debt.
      const [outcome] = await Promise.allSettled([callApi('GetClosePreview', request, PREVIEW_TIMEOUT_MS)]);
      return outcome.status === 'rejected' ? [createNotice('bad', getErrorMessage(outcome.reason))] : [
        createCard('Largest shortfalls of each ledger', null, createPartialNotice({...outcome.value,
          truncated: outcome.value.ledgers.some(({shortfalls, unpaidDebtorCount}) => shortfalls.length < unpaidDebtorCount)}),
        createShortfallTable(outcome.value)),
        createCard('Ledgers', null, createLedgerTable(outcome.value)),
      ];
    }],
  };
}
