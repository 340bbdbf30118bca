// The closed business days, and the download of a member's final statements.

import {callApi} from '../api.js';
import {
  createBadge, createCard, createElement, createForm, createMutedText, createTable, getFormInput,
} from '../dom.js';
import {formatTime} from '../format.js';
import {createDownloadButton, downloadFile} from './statement.js';
import {createPartialNotice} from './tables.js';

/** @import {BusinessDay, Child} from '../types.js' */

const LISTED_DAY_COUNT = 7;
const MAX_PAGE_SIZE = 366;

const FORMATS = {
  csv: {label: 'CSV', format: 'STATEMENT_FORMAT_CSV', type: 'text/csv'},
  xml: {label: 'camt.053', format: 'STATEMENT_FORMAT_CAMT053', type: 'application/xml'},
};

/** @param {BusinessDay} day */
const isClosed = (day) => day.phase === 'DAY_PHASE_CLOSED';

/** @param {string} participant @param {HTMLFormElement} form @param {boolean} allowPartial */
function downloadDays(participant, form, allowPartial) {
  const [from, through] = [getFormInput(form, 'fromDate'), getFormInput(form, 'throughDate')];
  const extension = /** @type {keyof typeof FORMATS} */ (getFormInput(form, 'format').value);
  const {format, type} = FORMATS[extension];
  const period = from.value === through.value ? from.value : `${from.value}-to-${through.value}`;
  const name = `statement-${participant}-${period}${allowPartial ? '-partial' : ''}.${extension}`;
  return downloadFile(through, name, type, async () => {
    const request = {participant, format, fromDate: from.value, throughDate: through.value, allowPartial};
    const pages = [await callApi('GetDayStatement', request)];
    for (let pageToken = pages[0].nextPageToken; pageToken; pageToken = pages[pages.length - 1].nextPageToken) {
      pages.push(await callApi('GetDayStatement', {pageToken}));
    }
    return pages.map(({text}) => text).join('');
  });
}

/** @param {string} participant @param {string} latestDate @param {boolean} isPartial */
function createDownloadForm(participant, latestDate, isPartial) {
  /** @param {string} name @param {string} label */
  const createDateInput = (name, label) => createElement('input',
    {type: 'date', name, required: '', value: latestDate, max: latestDate, 'aria-label': label});
  return createForm('days', (form) => downloadDays(participant, form, isPartial),
    createMutedText('From'), createDateInput('fromDate', 'First business date'),
    createMutedText('through'), createDateInput('throughDate', 'Last business date'),
    createElement('select', {name: 'format', 'aria-label': 'Format'},
      ...Object.entries(FORMATS).map(([value, {label}]) => createElement('option', {value}, label))),
    createDownloadButton('days', `Download ${isPartial ? 'partial' : 'final'} statement`));
}

/** Returns a section that shows nothing until the first close. @param {string} participant */
export function createDaysSection(participant) {
  /** The latest days, oldest first. @type {BusinessDay[]} */
  let days = [];
  /** @type {number[]} */
  let unreachableLedgers = [];
  async function readDays() {
    const read = [];
    let fromDate = days[0]?.date ?? '';
    do {
      const page = await callApi('ListDays', {fromDate, limit: MAX_PAGE_SIZE, allowPartial: true});
      unreachableLedgers = page.unreachableLedgers;
      read.push(...page.days);
      fromDate = page.nextFromDate;
    } while (fromDate);
    return read.slice(-LISTED_DAY_COUNT);
  }
  /** @returns {Promise<Child[]>} */
  return async () => {
    days = await readDays();
    const isPartial = unreachableLedgers.length > 0;
    const newestFirst = [...days].reverse();
    const latest = newestFirst.find(isClosed);
    const notice = createPartialNotice({unreachableLedgers});
    return [(days.length > 0 || isPartial) && createCard('Closed days', null, notice, createTable([
      {title: 'Business date', getCell: ({date}) => date},
      {title: 'Cut-off', getCell: ({ledgers}) => (ledgers[0].cutOffAtMs ? formatTime(ledgers[0].cutOffAtMs) : '')},
      {title: 'Statement',
        getCell: (day) => (isClosed(day) ? createBadge('good', isPartial ? 'final on the other ledgers' : 'final') : createBadge('info', 'closing'))},
    ], newestFirst, 'Unknown.'), latest && createDownloadForm(participant, latest.date, isPartial))];
  };
}
