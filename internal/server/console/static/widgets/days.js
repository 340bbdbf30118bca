// The closed business days, and the download of a member's final statements.

import {callApi} from '../api.js';
import {
  createBadge, createCard, createElement, createForm, createMutedText, createNotice, createTable, getFormInput,
} from '../dom.js';
import {hasErrorCode} from '../errors.js';
import {formatTime} from '../format.js';
import {createDownloadButton, downloadFile} from './statement.js';

/** @import {BusinessDay, Child} from '../types.js' */

const LISTED_DAY_COUNT = 7;
const MAX_PAGE_SIZE = 366;

const FORMATS = {
  csv: {label: 'CSV', format: 'STATEMENT_FORMAT_CSV', type: 'text/csv'},
  xml: {label: 'camt.053', format: 'STATEMENT_FORMAT_CAMT053', type: 'application/xml'},
};

/** @param {BusinessDay} day */
const isClosed = (day) => day.phase === 'DAY_PHASE_CLOSED';

/** @param {string} participant @param {HTMLFormElement} form */
function downloadDays(participant, form) {
  const [from, through] = [getFormInput(form, 'fromDate'), getFormInput(form, 'throughDate')];
  const extension = /** @type {keyof typeof FORMATS} */ (getFormInput(form, 'format').value);
  const {format, type} = FORMATS[extension];
  const period = from.value === through.value ? from.value : `${from.value}-to-${through.value}`;
  return downloadFile(through, `statement-${participant}-${period}.${extension}`, type, async () => {
    const request = {participant, format, fromDate: from.value, throughDate: through.value};
    const pages = [await callApi('GetDayStatement', request)];
    for (let pageToken = pages[0].nextPageToken; pageToken; pageToken = pages[pages.length - 1].nextPageToken) {
      pages.push(await callApi('GetDayStatement', {pageToken}));
    }
    return pages.map(({text}) => text).join('');
  });
}

/** @param {string} participant @param {string} latestDate */
function createDownloadForm(participant, latestDate) {
  /** @param {string} name @param {string} label */
  const createDateInput = (name, label) => createElement('input',
    {type: 'date', name, required: '', value: latestDate, max: latestDate, 'aria-label': label});
  return createForm('days', (form) => downloadDays(participant, form),
    createMutedText('From'), createDateInput('fromDate', 'First business date'),
    createMutedText('through'), createDateInput('throughDate', 'Last business date'),
    createElement('select', {name: 'format', 'aria-label': 'Format'},
      ...Object.entries(FORMATS).map(([value, {label}]) => createElement('option', {value}, label))),
    createDownloadButton('days', 'Download final statement'));
}

/** Returns a section that shows nothing until the first close. @param {string} participant */
export function createDaysSection(participant) {
  /** The latest days, oldest first. @type {BusinessDay[]} */
  let days = [];
  async function readDays() {
    const read = [];
    let fromDate = days[0]?.date ?? '';
    do {
      const page = await callApi('ListDays', {fromDate, limit: MAX_PAGE_SIZE});
      read.push(...page.days);
      fromDate = page.nextFromDate;
    } while (fromDate);
    return read.slice(-LISTED_DAY_COUNT);
  }
  /** @returns {Promise<Child[]>} */
  return async () => {
    let isPartial = false;
    try {
      days = await readDays();
    } catch (error) {
      // The list needs every ledger. A closed day never changes.
      if (!hasErrorCode(error, 'unavailable')) {
        throw error;
      }
      isPartial = true;
    }
    const newestFirst = [...days].reverse();
    const latest = newestFirst.find(isClosed);
    const notice = isPartial && createNotice('warning', 'Incomplete: the list needs an answer from every ledger.');
    return [(days.length > 0 || isPartial) && createCard('Closed days', null, notice, createTable([
      {title: 'Business date', getCell: ({date}) => date},
      {title: 'Cut-off', getCell: ({ledgers}) => (ledgers[0].cutOffAtMs ? formatTime(ledgers[0].cutOffAtMs) : '')},
      {title: 'Statement',
        getCell: (day) => (isClosed(day) ? createBadge('good', 'final') : createBadge('info', 'closing'))},
    ], newestFirst, 'Unknown.'), latest && createDownloadForm(participant, latest.date))];
  };
}
