// The operator's view of the whole cluster.

import {createCard, createElement, createLink, createMutedText, createNotice, createTable} from '../dom.js';
import {formatCount, formatDuration, formatEnum, formatList} from '../format.js';
import {getClusterStatus, monitor} from '../monitor.js';
import {session} from '../session.js';
import {createChart} from '../widgets/chart.js';
import {createFaultControls} from '../widgets/faults.js';
import {createFinderTable, createLedgerTable, createShardTable, isConserved} from '../widgets/groups.js';
import {createStateBadge} from '../widgets/tables.js';

/** @import {Child, ClusterStatus, OutcomeCount, Page} from '../types.js' */

/**
 * Sums a figure over the groups that answered; undefined if none did.
 * @template Status
 * @param {{status?: Status}[]} groups
 * @param {(status: Status) => number} getValue
 */
function sumStatuses(groups, getValue) {
  const values = groups.flatMap(({status}) => (status ? [getValue(status)] : []));
  return values.length > 0 ? values.reduce((sum, value) => sum + value) : undefined;
}

/** @param {ClusterStatus} cluster */
function listProblems({ledgers, shards, finders}) {
  const unbalanced = ledgers.filter(({status}) => status && !isConserved(status)).map(({description}) => description.ledger);
  const silentLedgers = ledgers.filter(({status}) => !status).map(({description}) => description.ledger);
  const silentShards = shards.filter(({status}) => !status).map(({shard}) => shard);
  return [
    unbalanced.length > 0 && createNotice('bad', `Balances plus escrow differ from the supply on ${formatList('ledger', unbalanced)}. Run cervane audit.`),
    silentLedgers.length > 0 && createNotice('bad',
      `No quorum on ${formatList('ledger', silentLedgers)}. New cycles with a leg there are refused, and the totals below leave it out.`),
    silentShards.length > 0 && createNotice('bad',
      `No quorum on ${formatList('coordinator shard', silentShards)}. The ledgers claim or refund its cycles by themselves.`),
    finders.length > 0 && !finders.some(({status}) => status?.active) && createNotice('warning', 'No finder is active, so no new cycles are found.'),
  ];
}

/** @param {string} label @param {number | undefined} value @param {(value: number) => string} format @param {Child} note @param {string} [tone] */
function createTile(label, value, format, note, tone = '') {
  return createElement('section', {class: 'card'},
    createMutedText(label), createElement('strong', {class: tone}, value === undefined ? '–' : format(value)), createMutedText(note));
}

/** @param {ClusterStatus} cluster */
function createTiles({ledgers, shards}) {
  const latest = monitor.samples.at(-1);
  const overdueCount = sumStatuses(ledgers, (status) => status.overdueLegCount);
  const inDoubtCount = sumStatuses(shards, (status) => status.inDoubtCount);
  return createElement('div', {class: 'tiles'},
    createTile('Cycles settled', latest?.settled, formatCount, 'per second'),
    createTile('Obligations discharged', latest?.discharged, formatCount, 'per second'),
    createTile('Settlement latency', latest?.p99Ms, formatDuration, 'p99, from submission'),
    createTile('Cycles in flight', sumStatuses(shards, (status) => status.inFlightCount), formatCount, createLink('cycles', {view: 'in-flight'}, 'list')),
    createTile('Open obligations', sumStatuses(ledgers, (status) => status.openObligationCount), formatCount, createLink('obligations', {state: 'open'}, 'list')),
    createTile('Overdue escrows', overdueCount, formatCount,
      createLink('attention', {}, inDoubtCount === undefined ? 'list' : `${formatCount(inDoubtCount)} cycles in doubt`), overdueCount ? 'bad' : ''));
}

function createCharts() {
  return createElement('div', {class: 'columns'},
    createChart('Cycles per second', monitor.samples, [
      {name: 'settled', tone: 'good', getValue: (sample) => sample.settled},
      {name: 'refused or refunded', tone: 'warning', getValue: (sample) => sample.unsettled},
    ], formatCount),
    createChart('Obligations per second', monitor.samples, [
      {name: 'discharged', tone: 'good', getValue: (sample) => sample.discharged},
      {name: 'posted', tone: 'info', getValue: (sample) => sample.posted},
    ], formatCount),
    createChart('Settlement latency', monitor.samples, [
      {name: 'p50', tone: 'info', getValue: (sample) => sample.p50Ms},
      {name: 'p99', tone: 'warning', getValue: (sample) => sample.p99Ms},
    ], formatDuration));
}

/** @param {ClusterStatus} cluster */
function createOutcomeTable({shards}) {
  /** @type {Map<string, OutcomeCount>} */
  const totals = new Map();
  for (const outcome of shards.flatMap(({status}) => status?.outcomes ?? [])) {
    const key = outcome.status + outcome.reason;
    totals.set(key, {...outcome, count: outcome.count + (totals.get(key)?.count ?? 0)});
  }
  const outcomes = [...totals.values()].sort((a, b) => b.count - a.count);
  const total = outcomes.reduce((sum, {count}) => sum + count, 0);
  return createTable([
    {title: 'Outcome', getCell: ({status}) => createStateBadge(status)},
    {title: 'Reason', getCell: ({reason}) => formatEnum(reason)},
    {title: 'Cycles', isNumeric: true, getCell: ({count}) => formatCount(count)},
    {title: 'Share', isNumeric: true, getCell: ({count}) => `${(100 * count / total).toFixed(1)}%`},
  ], outcomes, shards.some(({status}) => status) ? 'No cycle has finished yet.' : 'No coordinator shard answers.');
}

async function renderCluster() {
  const cluster = await getClusterStatus();
  return [
    ...listProblems(cluster),
    createTiles(cluster),
    createCharts(),
    createElement('div', {class: 'groups'},
      createCard('Outcomes', createMutedText('since genesis'), createOutcomeTable(cluster)),
      createCard('Coordinators', null, createShardTable(cluster)),
      createCard('Finders', null, createFinderTable(cluster))),
    createCard('Ledgers', null, createLedgerTable(cluster)),
  ];
}

/** @returns {Page} */
export function createOverviewPage() {
  return {title: 'Overview', controls: [session.network.faultInjection && createFaultControls()], sections: [renderCluster]};
}
