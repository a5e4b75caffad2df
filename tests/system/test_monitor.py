import json

from rig import Network
from test_operations import ask, connect


def test_events_that_wait_are_sent_after_any_request(net: Network) -> None:
    router, other = net.line(2)
    net.start(router, other)
    for wait in [b"10001", b"-1", b'"long"']:
        assert "wait_ms" in ask(router, b'{"command":"monitor","wait_ms":%b}\n' % wait)[0]["error"]
    with connect(router) as monitor:
        monitor.sendall(b'{"command":"monitor","kinds":["lease"],"wait_ms":10000}\n')
        assert b"monitoring" in monitor.recv(4096)
        address = net.phone("phone", router).lease()
        # The second is answered only after the turn in which the first sent them.
        for _ in range(2):
            ask(router, b'{"command":"conflicts"}\n')
        monitor.setblocking(False)
        assert json.loads(monitor.recv(4096).splitlines()[0])["address"] == address
