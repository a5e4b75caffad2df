# Phones are kept apart, and their resolver must be named

**The problem.** With the README's own file, any visitor could reach every other in the district, and none could look up a name. `--check` only warned of the second.

**Isolation** is now on by default. It was off so that phones could call each other directly, but a visitor expects the internet, and not 60,000 neighbours. The lab and the tests turn it off, since they probe between phones.

**The resolver** has no right default, so a file with `access` and no `dns` is refused. `dns = []` still says that there is none.

| Default | Why not |
|---|---|
| A public resolver | Every visitor's names would go to a party that the operator never chose. The example file names one in plain sight. |
| The router's own `resolv.conf` | It differs from router to router, and is often loopback. A phone keeps its resolver as it roams, and every border must have opened it. |
| The gateway | It needs a cache on every lamppost, which the package does not bring. |

**Tests.** `test_isolated_phones_reach_the_gateway_but_not_each_other`, `ARouterThatServesPhonesMustNameTheirResolvers`.
