// The list of open trades. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createCard, createElement, createHeading} from '../dom.js';
import {isParticipantWith} from '../session.js';
import {createPagedCard} from '../widgets/paging.js';
import {createPartialNotice, getEmptyText} from '../widgets/tables.js';
import {createTradeButtons, createTradeCard, openTradePanel} from '../widgets/trade-controls.js';
import {createTradeTable, listRecentTradeKeys, readClosedTrades} from '../widgets/trade-table.js';
import {createFilter, createParticipantFilter, getEnumValue, getListRequest, getListTitle} from './lists.js';

/** @import {Page} from '../types.js' */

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
      createFilter('trades', parameters, 'state', [['', 'any state'], ['unmatched', 'unmatched'], ['matched', 'matched']]))), panel && createTradeCard(panel),
    panel && createElement('section', {class: 'pinned'}, panel.element)],
    sections: [async () => {
      const response = await readListPage('ListTrades', request);
      // Read second, so that a trade that closes meanwhile is in at least one table.
      const closed = await readClosedTrades(listRecentTradeKeys());
      return [
        closed.trades.length + closed.unreachableLedgers.length > 0 && createCard('Your latest trades that have closed', null,
          createPartialNotice(closed), createTradeTable(closed.trades, '')),
        createPagedCard(`${response.trades.length} shown`, {page: 'trades', parameters}, response,
          createTradeTable(response.trades, getEmptyText(response), panel ? (trade) => createTradeButtons(panel, trade) : undefined)),
      ];
    }],
  };
}
