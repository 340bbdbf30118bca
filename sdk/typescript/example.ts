// Post two debts, wait for the close of DATE, and reconcile the events with the statement. Usage: example DATE
import {deepStrictEqual, ifError} from 'node:assert';
import {Client, type Event, hasPayment, type StatementEntry} from 'cervane';

const client = Client.fromEnvironment();
const errors = await client.postObligations([
  {id: 'invoice-1', ledger: 1, creditor: 'birch', amount: 7500n, reference: 'timber'},
  {id: 'invoice-2', ledger: 2, creditor: 'birch', amount: 1250n},
]);
errors.forEach((error) => ifError(error));
console.log('posted');

const day = await client.waitForDay(process.argv[2] ?? '');
const describePayment = (payment: Event | StatementEntry) =>
  `${payment.ledger} ${payment.obligationId} ${payment.cycleId || payment.requestId} ${payment.balanceChange}`;
const observed = new Map<string, string>();
for await (const event of client.followEvents({cursors: {}}, {untilDay: day})) {
  console.log(event.id, event.type, event.decimalAmount, event.currency, event.reference);
  if (hasPayment(day, event)) {
    observed.set(event.id, describePayment(event));
  }
}
const stated = [];
for await (const entry of client.iterateStatement(day.date)) {
  stated.push(describePayment(entry));
}
deepStrictEqual([...observed.values()].sort(), stated.sort());
console.log(`${stated.length} entries match the events`);
client.close();
