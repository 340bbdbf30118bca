// The download of one day's statement as CSV.

import {callApi} from '../api.js';
import {createElement, createForm, createMutedText, getFormInput} from '../dom.js';
import {getErrorMessage} from '../errors.js';
import {formatAmount, formatEnum, formatTime} from '../format.js';
import {session} from '../session.js';

const DAY_MS = 86_400_000;
const PAGE_SIZE = 5000;
const COLUMNS = ['time', 'kind', 'counterparty', 'obligation', 'cycle', 'amount', 'balance_change', 'balance'];

/** Quotes text, and escapes a first character that would start a spreadsheet formula. @param {string} text */
function quoteCsvText(text) {
  return `"${text.replace(/^[=+\-@\t\r]/, '\'$&').replaceAll('"', '""')}"`;
}

/** @param {string} participant @param {number} ledger @param {string} date YYYY-MM-DD, in UTC. */
async function readStatementCsv(participant, ledger, date) {
  const fromMs = Date.parse(date);
  // 0 means now, for a day that has not ended.
  const request = {participant, ledger, fromMs, untilMs: fromMs + DAY_MS > Date.now() ? 0 : fromMs + DAY_MS,
    limit: PAGE_SIZE};
  const pages = [await callApi('GetStatement', request)];
  for (let pageToken = pages[0].nextPageToken; pageToken; pageToken = pages[pages.length - 1].nextPageToken) {
    pages.push(await callApi('GetStatement', {pageToken}));
  }
  /** @param {string} minorUnits */
  const formatCell = (minorUnits) => formatAmount(ledger, minorUnits).replaceAll(',', '');
  /** @param {string} kind @param {string} balance */
  const createBalanceRow = (kind, balance) => ['', kind, '', '', '', '', '', formatCell(balance)];
  return [
    COLUMNS,
    createBalanceRow('opening balance', pages[0].statement.openingBalance),
    ...pages.flatMap(({statement}) => statement.entries).map((entry) => [
      formatTime(entry.timeMs), formatEnum(entry.kind),
      ...[entry.counterparty, entry.obligationId, entry.cycleId].map(quoteCsvText),
      ...[entry.amount, entry.balanceChange, entry.balance].map(formatCell),
    ]),
    createBalanceRow('closing balance', pages[pages.length - 1].statement.closingBalance),
  ].map((row) => `${row.join(',')}\r\n`).join('');
}

/** @param {string} participant @param {HTMLFormElement} form */
async function downloadStatement(participant, form) {
  const [date, ledger] = [getFormInput(form, 'date'), getFormInput(form, 'ledger')];
  const download = `statement-${participant}-ledger-${ledger.value}-${date.value}.csv`;
  try {
    const text = await readStatementCsv(participant, Number(ledger.value), date.value);
    const href = URL.createObjectURL(new Blob([text], {type: 'text/csv'}));
    createElement('a', {href, download}).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    date.setCustomValidity(getErrorMessage(error));
    date.reportValidity();
    for (const eventName of ['input', 'focusout']) {
      form.addEventListener(eventName, () => date.setCustomValidity(''), {once: true});
    }
  }
}

/** @param {string} participant @param {number[]} ledgers */
export function createStatementForm(participant, ledgers) {
  const today = new Date().toISOString().slice(0, 10);
  return createForm('statement', (form) => downloadStatement(participant, form),
    createMutedText('Day (UTC)'),
    createElement('input',
      {type: 'date', name: 'date', required: '', value: today, max: today, 'aria-label': 'Day (UTC)'}),
    createElement('select', {name: 'ledger', 'aria-label': 'Ledger'}, ...ledgers.map((value) =>
      createElement('option', {value}, `ledger ${value} · ${session.network.ledgers[value - 1].currency}`))),
    createElement('button', {name: 'statement'}, 'Download statement'));
}
