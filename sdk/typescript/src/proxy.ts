// Tunnels through the proxy of HTTPS_PROXY.

import {request} from 'node:http';
import type {Socket} from 'node:net';

const LOOPBACK_HOST = /^(localhost|127\.[\d.]+|::1)$/;
const TUNNEL_TIMEOUT_MS = 10_000;

/** Applies HTTPS_PROXY and NO_PROXY, which lists domains with or without a port. */
export function findProxy(host: string, port: number): URL | undefined {
  const {HTTPS_PROXY, https_proxy, NO_PROXY, no_proxy} = process.env;
  const url = HTTPS_PROXY || https_proxy;
  const isExcluded = (NO_PROXY || no_proxy || '').toLowerCase().split(',').some((entry) => {
    const suffix = entry.trim().replace(/^\*?\.?/, '.');
    return entry.trim() === '*' || [`.${host}`, `.${host}:${port}`].some((name) => name.endsWith(suffix));
  });
  if (!url || isExcluded || LOOPBACK_HOST.test(host)) {
    return undefined;
  }
  const proxy = new URL(url.includes('://') ? url : `http://${url}`);
  if (proxy.protocol !== 'http:') {
    throw new TypeError(`HTTPS_PROXY has scheme=${proxy.protocol}, expected http://HOST`);
  }
  return proxy;
}

export function openTunnel(proxy: URL, host: string, port: number): Promise<Socket> {
  const path = `${host.includes(':') ? `[${host}]` : host}:${port}`;
  const credentials = Buffer.from(decodeURIComponent(`${proxy.username}:${proxy.password}`)).toString('base64');
  const headers = {Host: path, ...proxy.username && {'Proxy-Authorization': `Basic ${credentials}`}};
  return new Promise((resolve, reject) => {
    const outgoing = request(proxy.origin, {method: 'CONNECT', path, headers, agent: false, timeout: TUNNEL_TIMEOUT_MS});
    outgoing.on('timeout', () => outgoing.destroy(new Error('the proxy is silent'))).on('error', reject);
    outgoing.on('connect', ({statusCode}, socket) => {
      if (statusCode === 200) {
        resolve(socket.setTimeout(0));
      } else {
        socket.destroy();
        reject(new Error(`the proxy has refused the tunnel with HTTP status=${statusCode}`));
      }
    }).end();
  });
}
