// The list of open trades. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createBadge, createElement, createHeading, createIdText, createTable} from '../dom.js';
import {formatMoney, formatTime, getEnumName} from '../format.js';
import {isParticipantWith} from '../session.js';
import {createPagedCard} from '../widgets/paging.js';
import {createParticipantLink, getEmptyText} from '../widgets/tables.js';
import {createTradeButtons, createTradeCard, openTradePanel} from '../widgets/trade-controls.js';
import {createFilter, createParticipantFilter, getEnumValue, getListRequest, getListTitle} from './lists.js';

/** @import {Page, Trade} from '../types.js' */

/** @param {string} title @param {'first' | 'second'} side */
function listSideColumns(title, side) {
  return [
    {title, getCell: (/** @type {Trade} */ trade) => [createParticipantLink(trade[side].payer),
      !trade[side].isPosted && createBadge('neutral', 'has yet to post'),
      trade[side].cancelRequested && createBadge('warning', 'asks to cancel')]},
    {title: 'Pays', isNumeric: true, getCell: (/** @type {Trade} */ {[side]: {ledger, amount}}) =>
      `${formatMoney(ledger, amount)} on ledger ${ledger}`},
  ];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createTradesPage(parameters) {
  const title = getListTitle('Open trades', parameters);
  const request = {...getListRequest(parameters), state: getEnumValue('TRADE_STATE_', parameters.get('state'))};
  const panel = isParticipantWith('post') && openTradePanel();
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('trades', parameters),
      createFilter('trades', parameters, 'state', [['', 'any state'], ['unmatched', 'unmatched'], ['matched', 'matched']]))), panel && createTradeCard(panel)],
    sections: [async () => {
      const response = await readListPage('ListTrades', request);
      return [createPagedCard(`${response.trades.length} shown`, {page: 'trades', parameters}, response, createTable([
        {title: 'Trade', getCell: ({id}) => createIdText(id)},
        {title: 'State', getCell: ({state}) => createBadge('info', getEnumName(state))},
        ...listSideColumns('First party', 'first'),
        ...listSideColumns('Second party', 'second'),
        {title: 'Settled slices', isNumeric: true, getCell: (trade) => `${trade.settledSliceCount} of ${trade.sliceCount}`},
        {title: 'Value date', getCell: ({valueDate}) => valueDate || undefined},
        {title: 'Posted (UTC)', isNumeric: true, getCell: ({postedAtMs}) => formatTime(postedAtMs).slice(0, 16)},
        ...panel ? [{title: 'Actions', getCell: (/** @type {Trade} */ trade) => createTradeButtons(panel, trade)}] : [],
      ], response.trades, getEmptyText(response)))];
    }],
  };
}
