// The machines of a cluster, as its controllers report them.

import {createBadge, createCard, createLink, createNotice, createTable} from '../dom.js';
import {formatCount, formatDuration, formatTime} from '../format.js';

/** @import {ClusterStatus, MachineInfo, MachineReport} from '../types.js' */

/** A controller's report is rewritten at least every 10 s. */
const OUTDATED_REPORT_MS = 60_000;
const RECENT_REPAIR_MS = 24 * 3_600_000;

/** @param {MachineInfo} machine */
function getCondition({condition}) {
  return condition.replace('MACHINE_CONDITION_', '').replace('_', ' ').toLowerCase();
}

/** @param {MachineInfo} machine @param {number} repairDelayMs */
function describeProblem({host, nodeCount, silentMs, blockedReason, failure}, repairDelayMs) {
  if (blockedReason || failure) {
    return `Machine ${host}: ${blockedReason || failure}.`;
  }
  if (silentMs === 0 || nodeCount === 0) {
    return '';
  }
  return `Machine ${host} has been dead for ${formatDuration(silentMs)}. ${repairDelayMs === 0 ? 'Its repair is disabled.'
    : `A spare replaces it after ${formatDuration(repairDelayMs)}.`}`;
}

/** @param {ClusterStatus} cluster */
export function listMachineProblems({timeMs, machines: report}) {
  if (!report) {
    return [];
  }
  if (timeMs - report.timeMs > OUTDATED_REPORT_MS) {
    return [createNotice('warning', `No controller has reported since ${formatTime(report.timeMs)}, so nothing is repaired.`)];
  }
  const repairs = report.changes.flatMap(({actions}) => actions)
    .filter((action) => action.kind === 'ACTION_KIND_REPAIR' && timeMs - action.timeMs < RECENT_REPAIR_MS);
  return [
    ...report.machines.map((machine) => describeProblem(machine, report.repairDelayMs)).filter(Boolean),
    ...repairs.map((action) => `Repaired at ${formatTime(action.timeMs)}: ${action.details}.`),
  ].map((text) => createNotice('warning', text));
}

/** @param {MachineInfo} machine */
function createConditionBadge(machine) {
  const condition = getCondition(machine);
  if (condition === 'running' || condition === 'spare') {
    return createBadge('good', condition);
  }
  return createBadge(condition === 'unreachable' ? 'bad' : 'neutral', condition);
}

/** @param {MachineReport} report */
export function createMachineCard({machines}) {
  return createCard('Machines', createLink('actions', {kind: 'repair'}, 'repairs'), createTable([
    {title: 'Machine', getCell: ({host}) => host},
    {title: 'Site', getCell: ({site}) => site || undefined},
    {title: 'State', getCell: createConditionBadge},
    {title: 'Role', getCell: ({controller, voter}) => (controller && 'controller') || (voter && 'voter') || undefined},
    {title: 'Nodes', isNumeric: true, getCell: ({nodeCount}) => formatCount(nodeCount)},
  ], machines));
}
