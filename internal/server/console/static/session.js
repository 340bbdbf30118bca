// Who is signed in, and the network's fixed description.

import {callApi} from './api.js';

/** @import {Identity, Network} from './types.js' */

/** @type {{identity: Identity, network: Network}} */
export const session = {identity: {role: '', subject: ''}, network: {ledgers: [], faultInjection: false}};

export async function loadSession() {
  [session.identity, session.network] = await Promise.all([callApi('GetIdentity'), callApi('GetNetwork')]);
}

/** Reports whether the token is an operator's or an auditor's. */
export function seesEverything() {
  return session.identity.role !== 'TOKEN_ROLE_PARTICIPANT';
}
