"""Single attempts of the Connect protocol, over HTTP/1.1."""

import contextlib
import http.client
import json
import random
import ssl
import struct
import threading
from collections.abc import Iterator, Sequence

from cervane.errors import CervaneError, Message

# A gateway answers a call, and reports progress on a stream, well within this.
TIMEOUT_SECONDS = 20
_END_OF_STREAM_FLAG = 2
_ENVELOPE = struct.Struct(">BI")


class Transport:
    """Uses one gateway until it fails, and then the next. It is safe for concurrent use."""

    def __init__(self, addresses: Sequence[str], ca_file: str | None) -> None:
        if not addresses or isinstance(addresses, str):
            raise ValueError(f"addresses={addresses!r}, expected a list of at least one HOST:PORT")
        self._addresses = list(addresses)
        self._address_index = random.randrange(len(addresses))
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._local = threading.local()

    @contextlib.contextmanager
    def _send_request(
        self, method: str, token: str, content_type: str, body: bytes
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a successful response, and turn every failure into a CervaneError."""
        index = self._address_index
        idle_index, connection = self._local.__dict__.pop("idle", (None, None))
        if idle_index != index:
            if connection:
                connection.close()
            connection = http.client.HTTPSConnection(
                self._addresses[index], timeout=TIMEOUT_SECONDS, context=self._tls_context
            )
        is_reusable = False
        try:
            headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
            connection.request("POST", f"/cervane.v1.ClearingService/{method}", body, headers)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise _parse_failure(response.status, response.read())
            yield response
            is_reusable = response.isclosed()
        except ssl.SSLCertVerificationError as error:
            raise CervaneError("UNKNOWN", f"address={self._addresses[index]}: {error}") from error
        except (OSError, http.client.HTTPException, struct.error, json.JSONDecodeError, UnicodeDecodeError) as error:
            self._address_index = (index + 1) % len(self._addresses)
            raise CervaneError("UNAVAILABLE", f"address={self._addresses[index]}: {error!r}", True) from error
        except CervaneError as error:
            if error.code == "UNAVAILABLE":
                self._address_index = (index + 1) % len(self._addresses)
            raise
        finally:
            if is_reusable:
                self._local.idle = index, connection
            else:
                connection.close()

    def call_method(self, method: str, token: str, request: Message) -> Message:
        """Return the response of a unary method."""
        with self._send_request(method, token, "application/json", json.dumps(request).encode()) as response:
            message: Message = json.loads(response.read())
        return message

    def read_stream(self, method: str, token: str, request: Message) -> Iterator[Message]:
        """Yield the messages of an endless stream, until it fails."""
        body = json.dumps(request).encode()
        with self._send_request(
            method, token, "application/connect+json", _ENVELOPE.pack(0, len(body)) + body
        ) as response:
            while True:
                flags, size = _ENVELOPE.unpack(response.read(_ENVELOPE.size))
                message = json.loads(response.read(size))
                if flags & _END_OF_STREAM_FLAG:
                    raise CervaneError.from_status(message.get("error", {"code": "unavailable"}))
                yield message


def _parse_failure(http_status: int, body: bytes) -> CervaneError:
    with contextlib.suppress(ValueError):
        if isinstance(status := json.loads(body), dict) and isinstance(status.get("code"), str):
            return CervaneError.from_status(status)
    code = "unavailable" if http_status == 429 or http_status >= 500 else "unimplemented"
    return CervaneError.from_status({"code": code, "message": f"HTTP status={http_status}, body={body[:200]!r}"})
