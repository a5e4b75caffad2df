"""Has eleven daemons grant, renew, witness and end leases, kills them, and keeps the first one's file."""

import contextlib
import json
import sys
import tempfile
import time
from pathlib import Path

from rig import Network

from .. import frames
from . import FOLDER, Desk


def write(network: Network) -> bytes:
    desks = first, second, *_ = [Desk(network, f"r{number}") for number in range(11)]
    links = [network.link(a.router, b.router) for a, b in zip(desks, desks[1:])]
    links[0].cut()
    for desk in desks:
        desk.router.start()
    time.sleep(9)
    # Phones 0 to 9 get tentative leases. Two more get the addresses of firm ones, and will lose them.
    for phone in range(10):
        first.ask(phone, frames.DISCOVER)
    for phone in (10, 11):
        first.ask(phone, frames.REQUEST, wish=second.ask(phone + 2, frames.DISCOVER).address)
    links[0].mend()
    time.sleep(12)
    firm = {phone: desks[phone % 2].ask(phone, frames.DISCOVER).address for phone in range(20, 60)}
    for phone in range(20, 30):
        first.ask(phone, frames.REQUEST, own=firm[phone])
    for phone in (30, 32):
        first.radio.send(frames.dhcp(phone, frames.RELEASE, 1, firm[phone], options=frames.SERVER_ID))
    first.radio.send(frames.dhcp(34, frames.DECLINE, 1, wish=firm[34], options=frames.SERVER_ID))
    time.sleep(6)
    first.ask(60, frames.DISCOVER)
    for desk in desks:
        desk.router.kill()
    return first.file.read_bytes()


def main(version: str) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as folder, contextlib.closing(Network(Path(folder))) as net:
        file = write(net)
        reader = Desk(net, "reader")
        reader.open(file)
        (FOLDER / f"{version}.leases").write_bytes(file)
        (FOLDER / f"{version}.json").write_text(json.dumps(reader.table(), indent=0) + "\n")


if __name__ == "__main__":
    main(sys.argv[1])
