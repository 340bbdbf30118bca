// The escrows and cycles that wait for an unreachable ledger.

import {callApi, readListPage} from '../api.js';
import {createCard, createHeading, createLink, createMutedText} from '../dom.js';
import {createCycleTable, createOpenLegTable, createPartialNotice} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

const MAX_ITEM_COUNT = 50;

/** @returns {Page} */
export function createAttentionPage() {
  const request = {limit: MAX_ITEM_COUNT, allowPartial: true};
  return {
    title: 'Overdue and in doubt',
    sections: [
      () => [
        createHeading('Overdue and in doubt'),
        createMutedText('The outcome of these cycles depends on an unreachable ledger. An escrow is OVERDUE 30 s after its cycle’s final timeout. ',
          'An unreachable ledger cannot report its own escrows; the cycles in doubt give their amounts. ',
          'They end by themselves as soon as that ledger is heard; nobody can force a refund.'),
      ],
      async () => {
        const response = await callApi('ListOpenLegs', {...request, overdueOnly: true});
        return [createCard('OVERDUE escrows', null, createPartialNotice(response), createOpenLegTable(response))];
      },
      async () => {
        const response = await readListPage('ListCycles',
          {...request, selection: 'CYCLE_SELECTION_IN_FLIGHT', status: 'CYCLE_STATUS_IN_DOUBT'});
        const link = response.nextPageToken
          ? createLink('cycles', {view: 'in-flight', status: 'in-doubt'}, 'All of them') : null;
        return [createCard('IN_DOUBT cycles', link, createPartialNotice(response), createCycleTable(response))];
      },
    ],
  };
}
