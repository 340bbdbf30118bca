// A member's client for Cervane, for Node.js. It has no dependencies.

export {Client, type ClientOptions, type FollowOptions} from './client.js';
export {CervaneError} from './errors.js';
export {hasPayment} from './records.js';
export type {BusinessDay, Event, Obligation, Position, StatementEntry} from './records.js';
