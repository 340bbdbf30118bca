// Answers each line of standard input, which is a command of rules_test.go, with one line.
import process from 'node:process';
import {createInterface} from 'node:readline';
import {Client} from 'cervane';

const {CERVANE_ADDRESS, CERVANE_TOKEN: token, CERVANE_CA_FILE: caFile} = process.env;
const onRenewal = () => {
  throw new Error('the disk is full');
};
const client = new Client({addresses: CERVANE_ADDRESS.split(','), token, caFile, onRenewal});
let storedPosition = JSON.stringify({cursors: {}, startTimeMs: 1});

function storePosition(position) {
  storedPosition = JSON.stringify(position);
}

async function runCommand(command, argument = '1') {
  if (command === 'post') {
    const debts = Array.from({length: Number(argument)}, (_, index) => ({id: String(index), ledger: 1, creditor: 'bob', amount: 1n}));
    const error = (await client.postObligations(debts)).find(Boolean);
    if (error) {
      throw error;
    }
  } else if (command === 'batch') {
    const {results: [result]} = await client.callMethod('WriteBatch', {writes: [{}]});
    return result.error?.code ?? `resent=${result.resent}`;
  } else if (command === 'remove') {
    await client.callMethod('RemoveMember', {});
  } else if (command === 'follow-until') {
    const untilDay = {ledgers: [{ledger: Number(argument), lastCursor: 1n}]};
    await client.followEvents(JSON.parse(storedPosition), {untilDay, onProgress: storePosition}).next();
  } else if (command === 'follow') {
    const position = JSON.parse(storedPosition);
    for await (const event of client.followEvents(position, {onProgress: storePosition})) {
      storePosition(position);
      return event.id;
    }
  }
  return 'OK';
}

for await (const line of createInterface({input: process.stdin})) {
  const answer = await runCommand(...line.split(' ')).catch((error) => `${error.message} is_verdict=${error.isVerdict}`);
  process.stdout.write(`${answer}\n`);
}
