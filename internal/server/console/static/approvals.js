// Says in words what the write of an approval does.

import {formatEnum, formatMoney} from './format.js';

/** @import {Approval} from './types.js' */
/** @typedef {(approval: Approval, fields: Record<string, string>, money: string) => string} WriteDescriber */

/** Reads Approval.details. A quoted value keeps its escapes. @param {string} details @returns {Record<string, string>} */
export function parseDetails(details) {
  return Object.fromEntries([...details.matchAll(/(\w+)=(?:"((?:[^"\\]|\\.)*)"|(\S*))/g)]
    .map(([, name, quoted, plain]) => [name, quoted ?? plain]));
}

/** @param {Approval} approval */
function describeDebt({writeId, participant, counterparty}) {
  return `debt ${writeId} of ${participant}${counterparty && ` to ${counterparty}`}`;
}

/** @type {WriteDescriber} */
function describeTrade({writeId, participant, counterparty}, fields) {
  const trade = `trade ${writeId} of ${participant} with ${counterparty}`;
  if (fields.cancel) {
    return `${fields.cancel === 'true' ? 'ask' : 'take back the request'} to cancel ${trade}`;
  }
  /** @param {string} side */
  const describeSide = (side) =>
    `${formatMoney(Number(fields[`${side}_ledger`]), fields[`${side}_amount`])} on ledger ${fields[`${side}_ledger`]}`;
  return fields.pay_ledger ? `post ${trade}, paying ${describeSide('pay')} for ${describeSide('receive')}` +
    `${fields.value_date && `, from ${fields.value_date}`}${Number(fields.slice_count) > 1 ? `, in ${fields.slice_count} slices` : ''}`
    : `post ${trade}, whose terms are invalid`;
}

/** By ActionKind. @type {Record<string, WriteDescriber>} */
const DESCRIBERS = {
  'post': (approval, {urgent, value_date: valueDate}, money) =>
    `post ${urgent ? 'the urgent ' : ''}${describeDebt(approval)} for ${money}${valueDate ? `, due on ${valueDate}` : ''}`,
  'amend': (approval, {value_date: valueDate}, money) => `set ${[
    approval.amendedAmount !== '0' && `the total to ${formatMoney(approval.ledger, approval.amendedAmount)}`,
    valueDate && `the value date to ${valueDate}`,
  ].filter(Boolean).join(' and ')} for ${describeDebt(approval)}${approval.amount === approval.amendedAmount ? '' : `, of which ${money} was unpaid`}`,
  'cancel': (approval, _, money) => `cancel ${describeDebt(approval)}, writing off its remainder of at most ${money}`,
  'pay': (approval, fields, money) => `pay ${fields.in_full ? `the remainder, at most ${money},` : money} of ${describeDebt(approval)}`,
  'release': (approval, {party}, money) => `release the hold of ${party} on ${describeDebt(approval)}, so that up to ${money} can be paid`,
  'confirm': (approval, {min_amount: minAmount, latest_value_date: latestDate}, money) =>
    `consent that ${describeDebt(approval)}, of which ${money} was unpaid, is written off down to a total of ` +
    `${formatMoney(approval.ledger, minAmount)}, or cancelled if that much is paid${latestDate && `, and postponed until ${latestDate}`}`,
  'deposit': ({participant, writeId}, _, money) => `deposit ${money} to ${participant}, with ID ${writeId}`,
  'withdraw': ({participant, writeId}, {beneficiary, reference, already_paid: isAlreadyPaid}, money) => `withdraw ${money} from ${participant}` +
    `${beneficiary ? ` to beneficiary ${beneficiary}` : ''}${reference ? `, reference ${reference}` : ''}, with ID ${writeId}` +
    `${isAlreadyPaid ? ', as already paid: the member is debited at once, and nobody pays it out' : ''}`,
  'transfer': ({participant, counterparty, writeId}, _, money) => `transfer ${money} from ${participant} to ${counterparty}, with ID ${writeId}`,
  'void withdrawal': ({participant, writeId, details}, _, money) =>
    `void withdrawal ${writeId}, returning ${money} to ${participant}${details && ` (${details})`}`,
  'configure': ({ledger, participant}, {intraday_payments: isIntraday, cash_reserve: reserve}) => `${[
    isIntraday && 'turn intraday payments on', reserve && `set the cash reserve to ${formatMoney(ledger, reserve)}`,
  ].filter(Boolean).join(' and ')} for ${participant}, whose funds above the reserve then pay its due debts`,
  'trade': describeTrade,
  'bind vault': ({details}) => `bind the ledger to a vault: ${details}`,
  'set approval threshold': ({amount}, _, money) => (amount === '0' ? 'remove the approval threshold' : `raise the approval threshold to ${money}`),
};

/** Appends the fields of details that the describer has not read, so that none is approved unseen. @param {Approval} approval */
export function describeApproval(approval) {
  const {ledger, kind, amount, participant, details} = approval;
  const money = formatMoney(ledger, amount);
  const fields = parseDetails(details);
  const unreadNames = new Set(Object.keys(fields));
  const trackedFields = new Proxy(fields, {
    get(target, name) {
      unreadNames.delete(String(name));
      return target[String(name)];
    },
  });
  const description = DESCRIBERS[formatEnum(kind)]?.(approval, trackedFields, money) ?? `${formatEnum(kind)} ${money} ${participant} ${details}`;
  return unreadNames.size === 0 || description.endsWith(details) || description.endsWith(`(${details})`) ? description
    : `${description} (${[...unreadNames].map((name) => `${name}=${fields[name]}`).join(' ')})`;
}
