// Looks one ID up as a cycle, as an obligation, as a creditor's own ID, as a trade and as a participant.

import {callApi, ignoreMissing, readListPage} from '../api.js';
import {createCard, createElement, createHeading, createLink, createMutedText} from '../dom.js';
import {isParticipant, session} from '../session.js';
import {PAGE_SIZE, createPagedCard, getPageRequest} from '../widgets/paging.js';
import {createAccountTable, createCycleTable, createObligationTable, createPartialNotice} from '../widgets/tables.js';
import {createTradeTable, listRecentTradeKeys, readClosedTrades} from '../widgets/trade-table.js';
import {findCycle} from './cycle.js';
import {createTextFilter} from './lists.js';

/** @import {Page} from '../types.js' */

const MAX_SEARCHED_TRADE_COUNT = 1000;

/** A trade's ID is unique only for its two parties, which the lookup of a closed one needs. @param {string} id @param {URLSearchParams} parameters */
async function renderTrades(id, parameters) {
  const party = isParticipant() ? session.identity.subject : parameters.get('party') ?? '';
  const counterparty = parameters.get('counterparty');
  const open = await ignoreMissing(readListPage('ListTrades', {participant: party, limit: MAX_SEARCHED_TRADE_COUNT, allowPartial: true})) ?? {trades: []};
  const closed = await readClosedTrades(party && counterparty
    ? session.network.ledgers.map(({ledger}) => ({ledger, party, counterparty, id})) : listRecentTradeKeys().filter((key) => key.id === id));
  const unreachableLedgers = [...new Set([...open.unreachableLedgers ?? [], ...closed.unreachableLedgers])];
  return [createCard('Trades', null, createPartialNotice({unreachableLedgers, truncated: Boolean(open.nextPageToken)}),
    createTradeTable([...open.trades.filter((trade) => trade.id === id), ...closed.trades], 'None found.'))];
}

/** @param {URLSearchParams} parameters */
function createTradeFilters(parameters) {
  return createElement('section', {class: 'row'}, createMutedText('To find a closed trade, name its parties:'),
    !isParticipant() && createTextFilter('search', parameters, 'party', 'party'),
    createTextFilter('search', parameters, 'counterparty', 'counterparty'));
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createSearchPage(parameters) {
  const id = parameters.get('id') ?? '';
  // An empty filter would match everything.
  const lookups = id === '' ? [] : [
    async () => {
      const cycle = await findCycle(id);
      return [createCard('Cycles', null, createCycleTable({cycles: cycle ? [cycle] : []}))];
    },
    async () => {
      const response = await ignoreMissing(readListPage('ListObligations',
        {id, ...getPageRequest(parameters)})) ?? {obligations: []};
      return [createPagedCard(`Obligations: ${response.obligations.length} shown`, {page: 'search', parameters},
        response, createObligationTable(response))];
    },
    async () => {
      const response = await ignoreMissing(readListPage('ListObligations',
        {counterpartyId: id, limit: PAGE_SIZE, allowPartial: true})) ?? {obligations: []};
      return [createCard('Obligations with this counterparty ID',
        response.nextPageToken && createLink('obligations', {counterpartyId: id}, 'All of them'),
        createPartialNotice(response), createObligationTable(response))];
    },
    async () => {
      const response = await ignoreMissing(callApi('ListAccounts',
        {participant: id, allowPartial: true})) ?? {accounts: []};
      return [createCard('Participants', null, createPartialNotice(response), createAccountTable(response))];
    },
    () => renderTrades(id, parameters),
    createTradeFilters(parameters),
  ];
  return {title: `Search ${id}`, isSnapshot: true, sections: [() => [createHeading(`Search for “${id}”`)], ...lookups]};
}
