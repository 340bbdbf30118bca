// The table of trades, and the lookup of closed ones, which the API does not list.

import {callApi, ignoreMissing} from '../api.js';
import {createBadge, createElement, createIdText, createTable} from '../dom.js';
import {formatMoney, formatTime, getEnumName} from '../format.js';
import {session} from '../session.js';
import {createParticipantLink} from './tables.js';

/** @import {Child, Trade} from '../types.js' */
/** @typedef {{ledger: number, party: string, counterparty: string, id: string}} TradeKey */

const MAX_RECENT_TRADE_COUNT = 10;

function getStorageKey() {
  return JSON.stringify(['cervane.trades', session.identity.subject]);
}

/** Lists the trades on which this tab has acted last, newest first. @returns {TradeKey[]} */
export function listRecentTradeKeys() {
  return JSON.parse(sessionStorage.getItem(getStorageKey()) ?? '[]');
}

/** @param {Trade} trade */
export function rememberTrade({id, first, second}) {
  const key = {ledger: first.ledger, party: session.identity.subject, id,
    counterparty: first.payer === session.identity.subject ? second.payer : first.payer};
  const others = listRecentTradeKeys().filter((other) => JSON.stringify(other) !== JSON.stringify(key));
  sessionStorage.setItem(getStorageKey(), JSON.stringify([key, ...others].slice(0, MAX_RECENT_TRADE_COUNT)));
}

/** Reads those of keys that exist and are closed, and names the ledgers that fail. @param {TradeKey[]} keys */
export async function readClosedTrades(keys) {
  const outcomes = await Promise.allSettled(keys.map((key) => ignoreMissing(callApi('GetTrade', key))));
  return {
    trades: outcomes.flatMap((outcome) => (outcome.status === 'fulfilled' && outcome.value?.closedAtMs ? [outcome.value] : [])),
    unreachableLedgers: [...new Set(keys.filter((_, index) => outcomes[index].status === 'rejected').map(({ledger}) => ledger))],
  };
}

/** @param {string} title @param {'first' | 'second'} side */
function listSideColumns(title, side) {
  return [
    {title, getCell: (/** @type {Trade} */ trade) => [createElement('div', {}, createParticipantLink(trade[side].payer)),
      !trade[side].isPosted && createBadge('neutral', trade.closedAtMs ? 'never posted' : 'has yet to post'),
      !trade.closedAtMs && trade[side].cancelRequested && createBadge('warning', 'asks to cancel')]},
    {title: 'Pays', isNumeric: true, getCell: (/** @type {Trade} */ {[side]: {ledger, amount}}) =>
      `${formatMoney(ledger, amount)} on ledger ${ledger}`},
  ];
}

/** @param {Trade[]} trades @param {string} emptyText @param {(trade: Trade) => Child} [createActions] */
export function createTradeTable(trades, emptyText, createActions) {
  return createElement('div', {class: 'wrapping'}, createTable([
    {title: 'Trade', getCell: ({id}) => createIdText(id)},
    {title: 'State', getCell: ({state}) => createBadge(state === 'TRADE_STATE_CANCELLED' ? 'warning' : 'info', getEnumName(state))},
    ...listSideColumns('First party', 'first'),
    ...listSideColumns('Second party', 'second'),
    {title: 'Settled slices', isNumeric: true, getCell: (trade) => `${trade.settledSliceCount} of ${trade.sliceCount}`},
    {title: 'Value date', getCell: ({valueDate}) => valueDate || undefined},
    {title: 'Posted (UTC)', isNumeric: true, getCell: ({postedAtMs}) => formatTime(postedAtMs).slice(0, 16)},
    ...createActions ? [{title: 'Actions', getCell: createActions}] : [],
  ], trades, emptyText));
}
