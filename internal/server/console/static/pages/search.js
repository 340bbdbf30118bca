// Looks one ID up as a cycle, as an obligation, as a creditor's own ID and as a participant.

import {callApi, ignoreMissing, readListPage} from '../api.js';
import {createCard, createHeading, createLink} from '../dom.js';
import {PAGE_SIZE, createPagedCard, getPageRequest} from '../widgets/paging.js';
import {createAccountTable, createCycleTable, createObligationTable, createPartialNotice} from '../widgets/tables.js';
import {findCycle} from './cycle.js';

/** @import {Page} from '../types.js' */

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
  ];
  return {title: `Search ${id}`, isSnapshot: true, sections: [() => [createHeading(`Search for “${id}”`)], ...lookups]};
}
