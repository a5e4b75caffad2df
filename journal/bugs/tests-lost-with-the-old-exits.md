# Three bugs had lost their tests with the old exits

None showed on [the new exits](../exits-without-daemons.md), and each now has a test that fails without its rule.

| Bug | Test | The rule that was taken out |
|---|---|---|
| W36: after a restart, a border took a rival's flow for the phone's | `ARivalsConnectionIsToldApartAfterItsBorderRestarts` | The next daemon copies each binding's sender. |
| W32: a flow moved if it began as a restarted border's provider came back | `new-flow-leaves-a-restarted-border`, whose twelve calls begin 0.3 s apart. The old one had relied on a phone that waited for an address. 64 variations of 17 calls held too. | A tour visits every listed border. |
| W42: a reset on `--slow` seed 20029709 | `call-begins-as-half-the-links-turn-slow` | The same, of one that only seems to be lost |

W42 had not been traced. 0.5.1 still fails that seed, and shrinks it to one fault: 66 links get 234 ms of delay, 0.4 s after a call begins, and a second later the call leaves by another border.

Since calls wait for an exit that falls silent, that scenario holds with the rule taken out too. The broken router is therefore run on `call-stays-as-a-link-turns-slow`.
