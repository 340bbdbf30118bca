// The controls with which a member posts, matches and cancels its trades.

import {createButton, createCard, createElement, createForm, getFormInput} from '../dom.js';
import {describeInvalidAmount, formatEnum, formatMoney, parseAmount} from '../format.js';
import {isParticipantWith, session} from '../session.js';
import {WritePanel, createInput, createLedgerSelect} from './write-panel.js';

/** @import {Trade} from '../types.js' */
/**
 * @typedef {Record<'id' | 'counterparty' | 'payAmount' | 'receiveAmount' | 'valueDate', string> &
 *   Record<'payLedger' | 'receiveLedger' | 'sliceCount', number>} TradePost
 */

export function openTradePanel() {
  return WritePanel.openPanel('trades',
    (result) => ['good', `the trade is ${formatEnum(/** @type {{trade: Trade}} */ (result).trade.state)}`]);
}

/** The trade's ID makes its post idempotent. @param {WritePanel} panel @param {TradePost} post */
function postTrade(panel, post) {
  const {id, counterparty, payLedger, payAmount, receiveLedger, receiveAmount, valueDate, sliceCount} = post;
  return panel.startWrite('PostTrade', post,
    `Post trade ${id}, paying ${counterparty} ${formatMoney(payLedger, payAmount)} on ledger ${payLedger} ` +
    `for ${formatMoney(receiveLedger, receiveAmount)} on ledger ${receiveLedger}` +
    `${valueDate && `, from ${valueDate}`}${sliceCount > 1 ? `, in ${sliceCount} slices` : ''}`);
}

/** @param {WritePanel} panel @param {HTMLFormElement} form */
function submitTrade(panel, form) {
  const getText = (/** @type {string} */ name) => getFormInput(form, name).value.trim();
  const [pay, receive] = ['pay', 'receive'].map((side) => {
    const [ledger, text] = [Number(getText(`${side}Ledger`)), getText(`${side}Amount`)];
    return {ledger, text, amount: parseAmount(ledger, text)};
  });
  const invalid = [pay, receive].find(({amount}) => amount === undefined);
  if (invalid) {
    panel.showNotice('bad', describeInvalidAmount(invalid.ledger, invalid.text));
  } else if (pay.ledger === receive.ledger) {
    panel.showNotice('bad', 'Select two different ledgers.');
  } else if (postTrade(panel, {
    id: getText('tradeId'), counterparty: getText('counterparty'), valueDate: getText('valueDate'),
    payLedger: pay.ledger, payAmount: String(pay.amount), receiveLedger: receive.ledger,
    receiveAmount: String(receive.amount), sliceCount: Number(getText('sliceCount')),
  })) {
    form.reset();
  }
}

/** @param {WritePanel} panel */
export function createTradeCard(panel) {
  const amountAttributes = {required: '', inputmode: 'decimal'};
  return isParticipantWith('funds') ? createCard('Post a trade', null, createForm('trade', (form) => submitTrade(panel, form),
    createInput('tradeId', 'Trade ID'), createInput('counterparty', 'Counterparty'),
    createLedgerSelect('payLedger', 'Pay on ledger'), createInput('payAmount', 'Amount to pay', amountAttributes),
    createLedgerSelect('receiveLedger', 'Receive on ledger'), createInput('receiveAmount', 'Amount to receive', amountAttributes),
    createInput('valueDate', 'Value date', {type: 'date'}), createInput('sliceCount', 'Slices', {type: 'number', min: '1'}),
    createElement('button', {name: 'post', class: 'primary'}, 'Post')), panel.element) : panel.element;
}

/**
 * A refresh keeps a button's first listener, so its name has all that the listener depends on.
 * @param {WritePanel} panel
 * @param {Trade} trade
 */
export function createTradeButtons(panel, {id, first, second, valueDate, sliceCount}) {
  const [own, other] = first.payer === session.identity.subject ? [first, second] : [second, first];
  const [counterparty, revoke] = [other.payer, own.cancelRequested];
  const subject = JSON.stringify([first.ledger, counterparty, id]);
  const matchTrade = () => postTrade(panel, {id, counterparty, valueDate, sliceCount,
    payLedger: own.ledger, payAmount: own.amount, receiveLedger: other.ledger, receiveAmount: other.amount});
  const cancelTrade = () => panel.startWrite('CancelTrade',
    {key: {ledger: first.ledger, counterparty, id}, revoke, requestId: crypto.randomUUID()},
    `${revoke ? 'Take back your request' : 'Ask'} to cancel trade ${id} with ${counterparty}`);
  return createElement('span', {class: 'row'},
    !own.isPosted && isParticipantWith('funds') && createButton(`Match:${subject}`, 'Match', matchTrade),
    createButton(`${revoke ? 'Keep' : 'Cancel'}:${subject}`, revoke ? 'Keep' : 'Cancel', cancelTrade));
}
