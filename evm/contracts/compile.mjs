// Prints artifacts.json: the ABI and the bytecode of each contract.
import {readFileSync} from 'node:fs';
import solc from 'solc';

const names = ['TestToken', 'Vault'];
const output = JSON.parse(solc.compile(JSON.stringify({
  language: 'Solidity',
  sources: Object.fromEntries(names.map((name) => [name, {content: readFileSync(`${name}.sol`, 'utf8')}])),
  settings: {evmVersion: 'cancun', optimizer: {enabled: true}, outputSelection: {'*': {'*': ['abi', 'evm.bytecode.object']}}},
})));
if (output.errors?.length > 0) {
  throw new Error(output.errors.map((error) => error.formattedMessage).join('\n'));
}
console.log(JSON.stringify(Object.fromEntries(names.map((name) => {
  const {abi, evm} = output.contracts[name][name];
  return [name, {abi, bytecode: `0x${evm.bytecode.object}`}];
}))));
