// Who is signed in, and the network's description.

import {callApi} from './api.js';

/** @import {Identity, Network} from './types.js' */

/** @type {{identity: Identity, network: Network}} */
export const session = {
  identity: {role: '', subject: ''},
  network: {ledgers: [], firstTimeoutMs: 0, retentionMs: 0, faultInjection: false},
};

export async function loadSession() {
  [session.identity, session.network] = await Promise.all([callApi('GetIdentity'), callApi('GetNetwork')]);
}

/** Any other token, an operator's or an auditor's, reads everything. */
export function isParticipant() {
  return session.identity.role === 'TOKEN_ROLE_PARTICIPANT';
}

export function isOperator() {
  return session.identity.role === 'TOKEN_ROLE_OPERATOR';
}

/** @param {string} permission */
export function hasPermission(permission) {
  return session.identity.permissions?.includes(permission) ?? false;
}

/** Reports whether the token is a participant's, with each of permissions. @param {...string} permissions */
export function isParticipantWith(...permissions) {
  return isParticipant() && permissions.every(hasPermission);
}
