"""The kernel finds a router by its id, however many ids share a row of its table."""

from functools import partial

from rig import Network, wait_for
from rig.border import add_border, add_internet
from rig.providers import seen_as


def test_the_internet_answers_six_lampposts_whose_ids_share_a_row_of_four(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server, "border", 11)
    lamps = [net.router(f"lamp{number}") for number in range(6)]
    for number, lamp in enumerate(lamps, 1):
        net.link(border, lamp)
        (lamp.folder / "state").mkdir(parents=True, exist_ok=True)
        (lamp.folder / "state/identity").write_text(f"02:cc:00:00:{number}0:0{number}\n")
    net.start(border, *lamps)
    for number, lamp in enumerate(lamps, 1):
        wait_for(f"an answer to {lamp.name}", partial(seen_as, server, lamp))
        assert f"inet 240.0.{16 * number}.{number}/32" in lamp.run("ip address")
