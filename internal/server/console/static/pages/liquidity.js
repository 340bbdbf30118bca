// What the liquidity providers offer for moves between ledgers.

import {callApi} from '../api.js';
import {createCard, createHeading, createTable} from '../dom.js';
import {formatAmount, formatMoney} from '../format.js';
import {createPartialNotice, createParticipantLink, getEmptyText} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

async function renderLiquidity() {
  const response = await callApi('GetLiquidity');
  const providers = response.ledgers.flatMap((row) => row.providers.map((provider) => ({ledger: row.ledger, ...provider})));
  return [
    createHeading('Liquidity for moves'),
    createCard('Ledgers', null, createPartialNotice(response), createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Available', isNumeric: true, getCell: ({ledger, available}) => formatMoney(ledger, available)},
      {title: 'Largest move to it', isNumeric: true, getCell: (row) => formatAmount(row.ledger, row.largestAvailable)},
    ], response.ledgers, getEmptyText(response))),
    providers.length > 0 && createCard('Providers', null, createTable([
      {title: 'Provider', getCell: ({participant}) => createParticipantLink(participant)},
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Limit', isNumeric: true, getCell: ({ledger, limit}) => formatMoney(ledger, limit)},
      {title: 'Provided, net', isNumeric: true, getCell: ({ledger, provided}) => formatAmount(ledger, provided)},
      {title: 'In flight', isNumeric: true, getCell: ({ledger, pending}) => formatAmount(ledger, pending)},
      {title: 'Available', isNumeric: true, getCell: ({ledger, available}) => formatAmount(ledger, available)},
    ], providers)),
  ];
}

/** @returns {Page} */
export function createLiquidityPage() {
  return {title: 'Liquidity', sections: [renderLiquidity]};
}
