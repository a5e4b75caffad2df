"""A split that meets a second fault."""

import time

import pytest

from rig import Network, wait_for
from test_history import ask, moment_with_only_the_cut_in_doubt, phone_beside_a_cut


@pytest.mark.parametrize("keeper_off", [False, True])
def test_a_merge_that_brings_no_news_still_puts_the_cut_in_doubt(net: Network, keeper_off: bool) -> None:
    (keeper, _, _), phone = phone_beside_a_cut(net)
    when = moment_with_only_the_cut_in_doubt(keeper, phone)
    if keeper_off:
        keeper.stop()
    net.links[1].mend()
    if keeper_off:
        time.sleep(2)
        net.start(keeper)
    wait_for("the doubt", lambda: "other news" in (ask(keeper, phone.address, when)["doubt"] or ""))
