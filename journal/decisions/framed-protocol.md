# A framed protocol for members' calls

## Problem

After [the first work on connected members](connected-members.md), a single post cost a gateway 550 µs, and the target of 20,000 a
second on 8 cores needs under 400. Most of it was net/http's HTTP/2 server, in which a frame passes through three goroutines and a gRPC
response takes three writes. An overload outlasted its cause, and 60,000 posts/s or 100,000 members ended in a collapse.

The roofline of a post with its six events is one read of 15 µs, three writes of 15 to 28 µs on loopback, and 30 µs of rendering and
routing: 90 to 130 µs.

## Options

Only the last one was built. The others' figures are estimates from the profile.

| Option | Verdict |
|---|---|
| One bidirectional gRPC stream for all calls | It passes proxies, but keeps three goroutines and 50 KB for each connection, and four switches for each write |
| A hand-written HTTP/2 server | It would help every client, but is a large parser of anonymous input, with HPACK and two levels of flow control |
| A small multiplexer below `http.Handler` | No second dispatch, but Connect and the HTTP wrappers stay: about 260 µs |
| **A small multiplexer below the methods, selected by ALPN** | No header, request object or connection-level window. A proxy or a 0.4.0 peer selects HTTP/2 in the same handshake, so no fallback is written |

## Design

- A request is one frame of at most 16 KiB. Larger requests, pipelines and the operator's bulk streams stay on HTTP/2, on other connections, so the
  gateway needs no flow control for its input. A response has a window of 4 MiB for each call.
- The token is sent only when it changes. Each call still passes `admitCall` and `resultInterceptor`, which HTTP's calls use too.
- The dispatch table comes from the generated handler, so a new method needs no code. Unary methods are called by reflection.
- A call's goroutine writes its response and its end in one system call. The reader answers probes itself.
- The SDK's side is an `http.RoundTripper` below Connect, so its pool, retries and errors are unchanged.
- A client behind `HTTPS_PROXY` stays on HTTP/2, because net/http does not return the tunnel.
