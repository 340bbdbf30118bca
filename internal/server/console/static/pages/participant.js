// One participant: its position, funding advice, accounts, closed days, latest cycles, open obligations and open legs.

import {callApi, readListPage} from '../api.js';
import {createCard, createHeading, createLink, createNotice, createTable} from '../dom.js';
import {formatAmount, formatCount, formatMoney} from '../format.js';
import {createAdviceSection} from '../widgets/advice.js';
import {createDaysSection} from '../widgets/days.js';
import {createStatementForm} from '../widgets/statement.js';
import {createAccountTable, createCycleTable, createObligationTable, createOpenLegTable, createPartialNotice, getEmptyText, isIncomplete} from '../widgets/tables.js';

/** @import {Child, DebtSums, Page, Position} from '../types.js' */

/** @typedef {{participant: string, allowPartial: boolean}} Filter */

const PREVIEW_SIZE = 10;
const OBLIGATION_PREVIEW_SIZE = 25;

/** A position's own sums stop at 2^63 - 1. @param {Position} position */
function getSums(position) {
  return position.exact ?? position;
}

/** The parts of a side, which count each debt once. @type {[string, (sums: DebtSums) => bigint][]} */
const DEBT_PARTS = [
  ['now', ({due, heldDue}) => BigInt(due) - BigInt(heldDue)],
  ['later', ({notDue, held, heldDue}) => BigInt(notDue) - BigInt(held) + BigInt(heldDue)],
  ['on hold', ({held}) => BigInt(held)],
];

/** @param {string} title @param {'payable' | 'receivable'} side */
function listSideColumns(title, side) {
  return DEBT_PARTS.map(([name, getPart]) => ({title: `${title} ${name}`, isNumeric: true,
    getCell: (/** @type {Position} */ row) => formatAmount(row.ledger, getPart(getSums(row)[side]))}));
}

/** @param {Filter} filter */
async function renderPosition(filter) {
  const response = await readListPage('ListPositions', filter);
  return [createCard('Position', null, createPartialNotice(response), createTable([
    {title: 'Ledger', getCell: ({ledger}) => ledger},
    {title: 'Net', isNumeric: true, getCell: (row) => formatMoney(row.ledger, getSums(row).net)},
    ...listSideColumns('Owes', 'payable'),
    ...listSideColumns('Is owed', 'receivable'),
    {title: 'Open debts', isNumeric: true, getCell: ({ledger, payable, receivable}) => createLink('obligations',
      {participant: filter.participant, ledger: String(ledger), state: 'open'},
        formatCount(payable.obligationCount + receivable.obligationCount))},
  ], response.positions, getEmptyText(response, 'No open debts.')))];
}

function createAccountsSection() {
  /** A ledger stays a choice while it is unreachable, so that it stays selected. @type {Set<number>} */
  const ledgers = new Set();
  return async (/** @type {Filter} */ filter) => {
    const response = await readListPage('ListAccounts', filter);
    response.accounts.forEach(({ledger}) => ledgers.add(ledger));
    return [createCard('Accounts', null, createPartialNotice(response), createAccountTable(response),
      ledgers.size > 0 && createStatementForm(filter.participant, [...ledgers].sort((a, b) => a - b)))];
  };
}

/** @param {Filter} filter */
async function renderCycles(filter) {
  const response = await readListPage('ListCycles',
    {...filter, selection: 'CYCLE_SELECTION_NEWEST_FIRST', limit: PREVIEW_SIZE});
  return [createCard('Latest cycles', createLink('cycles', {participant: filter.participant}, 'All cycles'),
    createPartialNotice(response), createCycleTable(response))];
}

/** @param {Filter} filter */
async function renderObligations(filter) {
  const response = await readListPage('ListObligations',
    {...filter, state: 'OBLIGATION_STATE_OPEN', limit: OBLIGATION_PREVIEW_SIZE});
  return [createCard(`Open obligations: ${response.nextPageToken ? 'the first ' : ''}${response.obligations.length}`,
    createLink('obligations', {participant: filter.participant}, 'All obligations'), createPartialNotice(response),
      createObligationTable(response))];
}

/** @param {Filter} filter */
async function renderLegs(filter) {
  const response = await callApi('ListOpenLegs', {...filter, limit: PREVIEW_SIZE});
  return [createCard('Legs in flight', null, createPartialNotice(response), createOpenLegTable(response))];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createParticipantPage(parameters) {
  const filter = {participant: parameters.get('id') ?? '', allowPartial: true};
  let isKnown = false;
  /** Reports whether the participant has an account, or may have one on an unreachable ledger. */
  async function checkAccounts() {
    if (!isKnown && filter.participant !== '') {
      const response = await callApi('ListAccounts', filter);
      isKnown = response.accounts.length > 0 || isIncomplete(response);
    }
    return isKnown;
  }
  /** @param {(filter: Filter) => Promise<Child[]>} render */
  const createSection = (render) => async () => (await checkAccounts() ? render(filter) : []);
  return {
    title: filter.participant,
    sections: [
      async () => [await checkAccounts()
        ? createHeading(`Participant ${filter.participant}`)
        : createNotice('warning', `No ledger has an account or a debt of “${filter.participant}”.`)],
      ...[renderPosition, createAdviceSection(filter.participant), createAccountsSection(),
        createDaysSection(filter.participant), renderCycles, renderObligations, renderLegs].map(createSection),
    ],
  };
}
