"""The selection of a gateway, and the connections to it."""

import base64
import contextlib
import http.client
import random
import re
import ssl
import urllib.parse
import urllib.request
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from cervane.errors import CervaneError

# A gateway answers a call, and reports progress on a stream, well within this.
TIMEOUT_SECONDS = 20
# After this, another gateway is preferred if it answers. An overload can make all of them slower.
_SHORT_TIMEOUT_SECONDS = 1.25
_SILENCE_STEP_SECONDS = 0.25

_LOOPBACK_ADDRESS = re.compile(r"(localhost|127\.[\d.]+|\[::1])(:\d+)?")

_Result = TypeVar("_Result")


def _find_proxy(address: str) -> urllib.parse.SplitResult | None:
    """Apply HTTPS_PROXY and NO_PROXY."""
    url = urllib.request.getproxies().get("https")
    if not url or _LOOPBACK_ADDRESS.fullmatch(address) or urllib.request.proxy_bypass(address):
        return None
    proxy = urllib.parse.urlsplit(url if "://" in url else f"http://{url}")
    if proxy.scheme != "http" or not proxy.hostname:
        raise ValueError(f"HTTPS_PROXY has scheme={proxy.scheme!r} and host={proxy.hostname!r}, expected http://HOST")
    return proxy


class _MonitoredSocket(ssl.SSLSocket):
    """Once check_silence is set, a timeout calls it with the seconds without progress, and the wait continues."""

    check_silence: Callable[[float], None] | None = None

    def _repeat_operation(self, operation: Callable[..., _Result], *arguments: Any) -> _Result:
        # Steps are counted, so that a pause of this process does not pass for one of the gateway.
        silent_seconds = 0.0
        while True:
            try:
                return operation(*arguments)
            except TimeoutError:
                if not self.check_silence:
                    raise
            silent_seconds += _SILENCE_STEP_SECONDS
            self.check_silence(silent_seconds)

    def recv_into(self, *arguments: Any, **_: Any) -> int:
        return self._repeat_operation(super().recv_into, *arguments)

    def send(self, *arguments: Any, **_: Any) -> int:
        return self._repeat_operation(super().send, *arguments)


class Gateways:
    """The addresses, of which calls use that at current_index. It is safe for concurrent use."""

    def __init__(self, addresses: Sequence[str], ca_file: str | None) -> None:
        self.addresses = [address.strip() for address in addresses]
        if not addresses or isinstance(addresses, str) or any(len(address.split()) != 1 for address in self.addresses):
            raise ValueError(f"addresses={addresses!r}, expected a list of at least one HOST:PORT")
        self.current_index = random.randrange(len(addresses))
        self._proxies = [_find_proxy(address) for address in self.addresses]
        self._ca_file = ca_file
        self._load_authorities()

    def _load_authorities(self) -> None:
        context = ssl.create_default_context(cafile=self._ca_file)
        context.sslsocket_class = _MonitoredSocket
        self._tls_context = context

    def leave_gateway(self, index: int) -> None:
        """Select the gateway after that at index. Concurrent failures of one gateway advance current_index once."""
        if self.current_index == index:
            self.current_index = (index + 1) % len(self.addresses)

    def _list_indexes(self, first_index: int) -> list[int]:
        return [(first_index + offset) % len(self.addresses) for offset in range(len(self.addresses))]

    def _dial_gateway(self, index: int, timeout_seconds: float) -> http.client.HTTPSConnection:
        if self._ca_file:
            # While the file is missing or being rewritten, its previous content stays in use.
            with contextlib.suppress(OSError):
                self._load_authorities()
        address, proxy = self.addresses[index], self._proxies[index]
        host, port = (str(proxy.hostname), proxy.port or 80) if proxy else (address, None)
        connection = http.client.HTTPSConnection(host, port, timeout=timeout_seconds, context=self._tls_context)
        if proxy:
            credentials = urllib.parse.unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
            headers = {"Proxy-Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
            connection.set_tunnel(address, headers=headers if proxy.username else None)
        try:
            connection.connect()
        except OSError:
            connection.close()
            raise
        except http.client.HTTPException as error:
            connection.close()
            raise OSError(f"the proxy's response is malformed: {error!r}") from error
        return connection

    def open_connection(self) -> tuple[int, http.client.HTTPSConnection]:
        """Return the index of the first gateway that completes a handshake, and the connection."""
        indexes, errors = self._list_indexes(self.current_index), dict[str, OSError]()
        for timeout_seconds in [_SHORT_TIMEOUT_SECONDS] * (len(indexes) > 1) + [TIMEOUT_SECONDS / 2]:
            for index in indexes:
                try:
                    connection = self._dial_gateway(index, timeout_seconds)
                except OSError as error:
                    errors[self.addresses[index]] = error
                    continue
                self.current_index = index
                return index, connection
            indexes = [index for index in indexes if isinstance(errors[self.addresses[index]], TimeoutError)]
        message = "; ".join(f"address={address}: {error}" for address, error in errors.items())
        if all(isinstance(error, ssl.SSLCertVerificationError) for error in errors.values()):
            raise CervaneError("UNKNOWN", message)
        raise CervaneError("UNAVAILABLE", message, True)

    def _probe_gateway(self, index: int) -> bool:
        """Return whether the gateway at index is ready, and answers at once."""
        try:
            with contextlib.closing(self._dial_gateway(index, _SHORT_TIMEOUT_SECONDS)) as connection:
                connection.request("HEAD", "/readyz")
                return connection.getresponse().status < http.HTTPStatus.BAD_GATEWAY
        except (OSError, http.client.HTTPException):
            return False

    def monitor_call(self, index: int, connection: http.client.HTTPSConnection, probe_delay_seconds: int) -> None:
        """Make the next call on connection fail once its gateway is silent while another one answers."""

        def check_silence(silent_seconds: float) -> None:
            other_indexes = self._list_indexes(index)[1:]
            is_probe_due = bool(other_indexes) and silent_seconds / probe_delay_seconds in (1, 2, 4, 8, 16)
            if is_probe_due and not self._probe_gateway(index):
                for other_index in filter(self._probe_gateway, other_indexes):
                    self.current_index = other_index
                    raise TimeoutError(f"the gateway is silent, while address={self.addresses[other_index]} answers")
            if silent_seconds >= TIMEOUT_SECONDS:
                raise TimeoutError(f"the gateway has been silent for {TIMEOUT_SECONDS} s")

        assert isinstance(connection.sock, _MonitoredSocket)
        connection.sock.check_silence = check_silence
        connection.sock.settimeout(_SILENCE_STEP_SECONDS)
