"""What a border spends on the flows that it has let out."""

import contextlib
import re
from pathlib import Path

from rig import Network, Router, wait_for
from rig.border import SERVER, add_border, add_internet

WHOLE_SETS = re.compile(r"value_size:\s*960\nmax_entries:\s*65536\n.*?memlock:\s*(\d+)", re.DOTALL)


def bytes_of_whole_sets(border: Router) -> int:
    """With the table's buckets."""
    files = ""
    for path in Path(f"/proc/{border.daemon.pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):  # closed meanwhile
            files += path.read_text()
    [size] = WHOLE_SETS.findall(files)
    return int(size)


def test_a_border_gives_a_phone_a_whole_set_at_its_ninth_flow_and_forgets_none(net: Network) -> None:
    border = add_border(net, add_internet(net), "border", 11)
    net.give_access(border)
    neighbour = net.router("neighbour")
    net.link(border, neighbour)
    net.start(border, neighbour)
    phone = net.phone("phone", border)
    phone.lease(renew=True)
    unused = bytes_of_whole_sets(border)

    def has_let_out(ports: range) -> bool:
        for port in ports:
            phone.send_udp(phone.address, SERVER, b"hello", 10_000 + port)
        return bool((border.ctl("status")["carries"] or {}).get("connections") == ports.stop)

    wait_for("eight flows", lambda: has_let_out(range(8)))
    assert bytes_of_whole_sets(border) == unused
    wait_for("those and four more", lambda: has_let_out(range(8, 12)))
