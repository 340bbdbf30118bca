// The download of one day's statement as CSV, in the format of "cervane statement --csv".

import {callApi} from '../api.js';
import {createElement, createForm, createMutedText, getFormInput} from '../dom.js';
import {getErrorMessage} from '../errors.js';
import {formatAmount} from '../format.js';
import {session} from '../session.js';

/** @import {StatementEntry} from '../types.js' */

const DAY_MS = 86_400_000;
const PAGE_SIZE = 5000;
const COLUMNS = ['participant', 'ledger', 'currency', 'time', 'kind', 'counterparty', 'amount', 'balance_change',
  'balance', 'obligation_id', 'cycle_id', 'request_id', 'reference', 'counterparty_id', 'operator'];

/** It outlives a form, which each refresh of the page renders anew. */
let isDownloading = false;

/** Escapes a first character that would start a spreadsheet formula, and quotes separators. @param {string} text */
function formatCsvText(text = '') {
  const escaped = /^[+-]\d*$/.test(text) ? text : text.replace(/^[=+\-@\t\r]/, '\'$&');
  return /["\r\n,;\t|]/.test(escaped) ? `"${escaped.replaceAll('"', '""')}"` : escaped;
}

/** @param {string} participant @param {number} ledger @param {Partial<StatementEntry>} entry */
function formatCsvRow(participant, ledger, entry) {
  const {timeMs, kind = '', amount = '0', balanceChange = '0', balance = '0'} = entry;
  return [
    formatCsvText(participant), ledger, session.network.ledgers[ledger - 1].currency,
    timeMs ? new Date(timeMs).toISOString() : '', kind.replace('ENTRY_KIND_', ''), formatCsvText(entry.counterparty),
    ...[amount, balanceChange, balance].map((minorUnits) => formatAmount(ledger, minorUnits).replaceAll(',', '')),
    ...[entry.obligationId, entry.cycleId, entry.requestId, entry.reference, entry.counterpartyId, entry.operator]
      .map((text) => formatCsvText(text)),
  ].join(',');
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
  const entries = [
    {kind: 'OPENING_BALANCE', balance: pages[0].statement.openingBalance},
    ...pages.flatMap(({statement}) => statement.entries),
    {kind: 'CLOSING_BALANCE', balance: pages[pages.length - 1].statement.closingBalance},
  ];
  return `${COLUMNS.join(',')}\n${entries.map((entry) => `${formatCsvRow(participant, ledger, entry)}\n`).join('')}`;
}

/** @param {Element} button */
function showDownloadState(button) {
  button.textContent = isDownloading ? 'Preparing the statement…' : button.getAttribute('data-label');
  button.ariaDisabled = String(isDownloading);
  return button;
}

/** @param {string} name @param {string} label */
export function createDownloadButton(name, label) {
  return showDownloadState(createElement('button', {name, 'data-label': label}));
}

/** @param {boolean} value */
function setDownloading(value) {
  isDownloading = value;
  document.querySelectorAll('button[data-label]').forEach(showDownloadState);
}

/**
 * Saves the result of readText as a file, or shows its error beside input.
 * @param {HTMLInputElement} input
 * @param {string} download The file's name.
 * @param {string} type
 * @param {() => Promise<string>} readText
 */
export async function downloadFile(input, download, type, readText) {
  if (isDownloading) {
    return;
  }
  setDownloading(true);
  try {
    const href = URL.createObjectURL(new Blob([await readText()], {type}));
    createElement('a', {href, download}).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    input.setCustomValidity(getErrorMessage(error));
    input.reportValidity();
    for (const eventName of ['input', 'focusout']) {
      input.form?.addEventListener(eventName, () => input.setCustomValidity(''), {once: true});
    }
  }
  setDownloading(false);
}

/** @param {string} participant @param {HTMLFormElement} form */
function downloadStatement(participant, form) {
  const [date, ledger] = [getFormInput(form, 'date'), getFormInput(form, 'ledger')];
  return downloadFile(date, `statement-${participant}-ledger-${ledger.value}-${date.value}.csv`, 'text/csv',
    () => readStatementCsv(participant, Number(ledger.value), date.value));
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
    createDownloadButton('statement', 'Download statement'));
}
